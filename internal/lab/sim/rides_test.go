package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meterline/internal/node"
	"meterline/internal/node/replica"
)

func TestSpareAcknowledgementsAndNoticesNeedNoEnvelopes(t *testing.T) {
	steady := func(w *world) {
		calm(w)
		w.shape.slowDisk, w.shape.leastSync, w.shape.tuning.CheckpointAge, w.shape.clockRates = 0, time.Millisecond, time.Hour, []float64{1}
	}
	tellShaped(t, steady, func(w *world) {
		r := w.rest()
		const writes, gap = 20, 700 * time.Millisecond
		for i := range writes {
			w.after(time.Duration(i)*gap, func() { w.clients[0].write(w.spread(), w.complain) })
		}
		// An envelope is extra if it has only the range's notices or acknowledgements, and no heartbeat was due.
		witness, sentAt, extra := r.witnesses[0], map[*machine]time.Duration{}, 0
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			if onLink := from == witness && to == r.leader || from == r.leader && to == witness; e.Header.Bulk || !onLink {
				return false
			}
			needed := func(m replica.Message) bool {
				raft := new(pb.Message)
				if m.Range != r.ID || m.Kind != replica.KindRaft || proto.Unmarshal(m.Data, raft) != nil {
					return true
				}
				return raft.GetType() != pb.MsgApp && raft.GetType() != pb.MsgAppResp
			}
			if e.Header.Sent-sentAt[from] < node.DefaultHeartbeat*7/8 && len(e.Seats) > 0 && len(e.Tree) == 0 && !slices.ContainsFunc(e.Seats, needed) {
				extra++
			}
			sentAt[from] = e.Header.Sent
			return false
		}
		w.runFor(writes * gap)
		// A write would otherwise cost two. Entries other than writes still do.
		last := r.leader.node.Log.Group(r.ID).Last().Index
		if commit := witness.node.Log.Group(r.ID).HardState().Commit; extra > writes*3/4 || commit != last {
			w.failf("%d writes cost a witness's link %d extra envelopes, and it knows of commit %d of %d", writes, extra, commit, last)
		}
	})
}

func TestANodeThatHasLeftARangeIsSeldomAskedWhileItsLogWaits(t *testing.T) {
	script(t, func(w *world) {
		spare := w.spare()
		r := w.rest()
		w.replace(pointsRange, r.witnesses[0], spare, false)
		w.runFor(5 * time.Second)
		asks := func(m replica.Message) bool { return m.Range == r.ID && m.Kind == replica.KindCleanAsk }
		if asked := w.count(20*time.Second, func(e *node.Envelope) bool { return slices.ContainsFunc(e.Seats, asks) }); asked == 0 || asked > 12 {
			w.failf("it was asked %d times in 20 s", asked)
		}
	})
}
