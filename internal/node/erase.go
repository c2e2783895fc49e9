package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/restoring"
)

// Erase checks a call of MethodTicket, MethodDelete, MethodRetain or MethodMark, and gives it to its range. It calls done exactly once.
func (n *Node) Erase(now time.Duration, method protocol.Method, request *protocol.EraseRequest, done func(protocol.WriteResult)) {
	if err := checkErase(method, request); err != nil {
		done(protocol.WriteResult{Fault: n.fault(protocol.Invalid, "refuses a request: "+err.Error())})
		return
	}
	n.Seats.Erase(now, request, done)
}

// Purge hurries the node, and says what may still hold deleted points.
func (n *Node) Purge(now time.Duration) protocol.PurgeReply {
	reply := n.Seats.Purge(now)
	reply.Replaced = slices.Clone(n.index.Silent)
	return reply
}

// maxReplaced bounds the former partners that a node remembers as silent.
const maxReplaced = 32

// rememberSilent keeps track of the partners that do not answer. One may run on a
// failed disk that holds deleted points, and nothing else names it once it has been replaced.
func (n *Node) rememberSilent() {
	silent := slices.DeleteFunc(n.index.Silent, func(node cluster.Node) bool { return n.peers.Alive(node.Name) || n.peers.Watched(node.Name) })
	n.index.Silent = append(silent[max(0, len(silent)-maxReplaced):], n.peers.Absent()...)
}

func checkErase(method protocol.Method, request *protocol.EraseRequest) (err error) {
	switch {
	case len(request.Spans) == 0 || len(request.Spans) > protocol.MaxEraseSpans:
		return fmt.Errorf("it must have 1 to %d spans", protocol.MaxEraseSpans)
	case request.Method() != method:
		return errors.New("it is not of the kind that the call names")
	case request.Retention != nil && request.Retention.Period < 0:
		return errors.New("the retention is negative")
	case request.Mark != nil && (request.Mark.Run == 0 || request.Mark.Step > restoring.Lift):
		return errors.New("it is no step of a restore")
	case len(request.Channels) > protocol.MaxEraseChannels:
		return fmt.Errorf("it lists more than %d channels", protocol.MaxEraseChannels)
	}
	for i, span := range request.Spans {
		if i > 0 && span.Start.Less(request.Spans[i-1].End) {
			return errors.New("the spans overlap, or are out of order")
		}
		if span.Empty() || !pointSpace.Covers(span) && (method != protocol.MethodMark || !directorySpace.Covers(span)) {
			return errors.New("a span is empty, or reaches beyond the points")
		}
	}
	for _, channel := range request.Channels {
		err = cmp.Or(err, keys.CheckName("channel", channel, keys.MaxChannelLength))
	}
	return err
}
