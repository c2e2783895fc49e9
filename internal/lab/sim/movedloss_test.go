package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	operating "meterline/internal/caller/admin"
	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

func afterAMoveAndALoss(t *testing.T, keepsHints bool, story func(o *operator, lost []string)) {
	t.Parallel()
	for seed := uint64(1); seed <= *storySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{reshape: func(w *world) {
				w.shape.machines, w.shape.clients, w.shape.policy.MinSplitBytes = 9, 2, 1000
			}}
			o.run(t, seed, func() {
				o.underLoad(func() { o.runFor(time.Second + o.upTo(4*time.Second)) })
				o.until("some range has left the first five machines", func() bool { return o.survivorOfRoot() != nil })
				o.holdDice(true)
				o.requireHealth()
				story(o, o.moveAllAndLose(o.settled(cluster.RootRange), keepsHints))
			})
		})
	}
}

// survivorOfRoot returns a machine that has a vote in some range, but no seat in the first.
func (w *world) survivorOfRoot() *machine {
	for _, m := range w.running() {
		if extents := m.node.Seats.Extents(); len(extents) > 0 && !slices.Contains(m.node.Seats.Ranges(), cluster.RootRange) {
			return m
		}
	}
	return nil
}

func (o *operator) acceptLossByCommand(names []string) (err error) {
	o.wait(5*time.Minute, func(ctx context.Context) {
		_, err = o.client.ForgetNodes(ctx, operating.ForgetOptions{Names: names, AcceptLoss: true, DisksAreCurrent: true})
	})
	return err
}

// Other ranges may have had the same five, and be younger than the routes that the rest have saved.
func TestTheCommandAcceptsTheLossOfTheFirstRangeAfterAMove(t *testing.T) {
	afterAMoveAndALoss(t, true, func(o *operator, lost []string) { o.complain(o.acceptLossByCommand(lost)) })
}

func TestRangesThatNoNodeRemembersAreFoundedAgain(t *testing.T) {
	afterAMoveAndALoss(t, false, func(o *operator, lost []string) {
		o.complain(o.acceptLossByCommand(lost))
		o.requireHealth()
		o.requireLossMarked()
	})
}

func TestNoRangeThatNoNodeRemembersIsGivenUpWhileANodeIsSilent(t *testing.T) {
	afterAMoveAndALoss(t, false, func(o *operator, lost []string) {
		silent := o.machines[slices.IndexFunc(o.machines, func(m *machine) bool { return m.self.Name == lost[0] })]
		silent.stop(true)
		if err := o.acceptLossByCommand(lost); !says(err, lost[0]+" may still hold it") {
			o.failf("the command ended with %v", err)
		}
	})
}

// moveAllAndLose starts a copy of every folder at a new address, but for those of a range's seats, whose names it returns.
func (o *operator) moveAllAndLose(r *target, keepsHints bool) (lost []string) {
	for _, seat := range r.Seats {
		lost = append(lost, seat.Node.Name)
	}
	o.remote.Close()
	o.blackout()
	o.runFor(time.Second)
	o.lossAccepted = true
	o.changeAddress(o.machines...)
	o.addrs = nil
	for _, m := range o.machines {
		if o.addrs = append(o.addrs, m.self.Addr); slices.Contains(lost, m.self.Name) {
			m.disk, m.lost = vfs.NewMemory(), true
		} else {
			m.disk = m.disk.Copy()
			if o.separate(m); !keepsHints {
				_ = m.disk.Remove("hints") // it may have saved none
			}
		}
	}
	for _, m := range o.machines {
		m.seeds = o.addrs
		o.after(o.upTo(300*time.Millisecond), m.start)
	}
	o.runFor(time.Second + o.upTo(4*time.Second))
	o.remote = o.newRemote()
	o.client = operating.New(o.remote)
	return lost
}
