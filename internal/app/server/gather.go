package server

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/caller/gather"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// gatherCall is a scattered write's call for a permit or a ticket, or its offer of points. Neither needs the loop.
type gatherCall struct {
	server *server
	reply  *transport.Reply
}

// Run implements admission.Job.
func (c gatherCall) Run(turn *admission.Turn) {
	item := protocol.ParcelItem{Begun: c.reply.Method == protocol.MethodGather}
	if decodeIfWanted(turn, c.reply, &item.Request) {
		c.server.gather(&item, func(outcome *protocol.GatherReply) { c.reply.End(finish(c.reply, outcome)) })
	}
}

// decodeIfWanted ends the call, unless it reports true.
func decodeIfWanted(turn *admission.Turn, reply *transport.Reply, request msgp.Unmarshaler) bool {
	_, err := request.UnmarshalMsg(reply.Request)
	if transport.Release(reply.Request); err != nil || reply.DropIfExpired() {
		reply.End(err)
		turn.FlushSoon(reply.Flusher())
		return false
	}
	return true
}

func (s *server) gather(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) {
	switch {
	case item.To == "" && len(item.Request.Batch) > 0:
		s.metrics.offers.Inc()
		began, send, carried, waits := time.Now(), answer, item.Carried, s.metrics.offerSeconds
		adds := 0
		if request := &item.Request; keys.DirectorySpace.Covers(request.Span) {
			waits = s.metrics.listingSeconds
		} else if !request.Era.IsZero() {
			adds = batch.Batch(request.Batch).Len()
		}
		answer = func(outcome *protocol.GatherReply) {
			waits.WithLabelValues(outcome.Outcome()).Observe(time.Since(began).Seconds())
			s.countAdds(adds, outcome)
			// A spare ticket would take its holder past the door.
			load := s.gate.Load(flow.Write)
			if outcome.Strained = outcome.Strained || load.Congested; load.Congested && (!carried || load.RetryAfter >= gather.CarriedQueueLimit) {
				outcome.Spare = receipts.Ticket{}
			}
			send(outcome)
		}
	case item.To != "":
		s.metrics.carried.Inc()
	}
	s.gatherer.Take(item, answer)
}

var addFates = [...]string{
	protocol.Saved: "saved", protocol.Expired: "expired", protocol.Again: "late", protocol.Alone: "sent_back", protocol.Doubted: "in_doubt", protocol.Stale: "stale",
}

func (s *server) countAdds(offered int, outcome *protocol.GatherReply) {
	if offered == 0 || outcome.Fault.Code != protocol.OK {
		return
	}
	counts := [len(addFates)]int{protocol.Saved: offered}
	for _, stretch := range outcome.Unsaved {
		counts[stretch.Fate] += int(stretch.To - stretch.From)
		counts[protocol.Saved] -= int(stretch.To - stretch.From)
	}
	for fate, count := range counts {
		if count > 0 {
			s.metrics.adds.WithLabelValues(addFates[fate]).Add(float64(count))
		}
	}
}

// parcelCall is many such requests, for this node to gather or to carry.
type parcelCall struct {
	runner *runner
	reply  *transport.Reply
	// parcel is nil until it has first run.
	parcel *protocol.Parcel
}

// Run implements admission.Job. It runs again if the loop must first say which addresses are those of nodes.
func (c *parcelCall) Run(turn *admission.Turn) {
	r := c.runner
	if c.parcel == nil {
		if c.parcel = new(protocol.Parcel); !decodeIfWanted(turn, c.reply, c.parcel) {
			return
		}
		if strangers := r.gatherer.Strangers(c.parcel); len(strangers) > 0 {
			r.post(func(time.Duration) {
				r.gatherer.Meet(r.node.GatherersAmong(strangers))
				r.followUps.run(flow.Write, c)
			})
			return
		}
	}
	r.metrics.parcels.Inc()
	// The door lets every parcel in, so new writes are turned away here.
	busy := r.gatherer.TurnsAway(r.gate.Load(flow.Write).RetryAfter)
	r.gatherer.Open(c.parcel, func(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) {
		if busy && !item.Begun {
			r.gate.Refuse(flow.Write)
			answer(&protocol.GatherReply{Fault: protocol.Fault{Code: protocol.Overloaded, Message: r.Advertise + " is busy"}})
		} else {
			r.gather(item, answer)
		}
	}, c.send)
	c.parcel.Items = nil
}

func (c *parcelCall) send(frame *protocol.ParcelReply, last bool) {
	encoded, _ := frame.MarshalMsg(nil) // cannot fail: all fields are plain
	if err := c.reply.Queue(last, encoded); err != nil {
		c.reply.End(err)
	}
	c.reply.Flusher().Flush()
}
