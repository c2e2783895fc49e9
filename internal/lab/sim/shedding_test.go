package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/route"
)

// sheddingBugs are in what a client that follows feeders does when it is short of CPU.
var sheddingBugs = []plantedBug{
	{
		name: "overlook the wait for a core", file: "caller/read/followed.go", old: "if f.blocked {",
		new: "if f.blocked && !BUG {", story: "TestAFollowingClientShedsWhatItCannotDecode",
	},
	{
		name: "send a shed query the plain way", file: "caller/read/followed.go", old: "if f.waiter.Refused() {",
		new: "if f.waiter.Refused() && !BUG {", story: "TestAFollowingClientShedsWhatItCannotDecode",
	},
	{
		name: "go on shedding in a calm", file: "caller/follow/strain.go", old: "wait := min(mean, s.last)",
		new: "wait := min(mean, s.last); if BUG && s.share > 0 && wait < strainScale/2 { return }", story: "TestAFollowingClientShedsWhatItCannotDecode",
	},
	{
		name: "shed a brief burst", file: "caller/follow/strain.go", old: "wait > strainedAt ||",
		new: "wait > strainedAt || BUG && wait > calmAt ||", story: "TestAFollowingClientShedsWhatItCannotDecode",
	},
}

// decodeTime is what each answer costs a oneCore.
const decodeTime = 4 * time.Millisecond

// oneCore is a following client whose woken queries run one after another.
type oneCore struct {
	*watcher
	freeAt time.Duration
}

type fared struct {
	asked, shed int
	slowest     time.Duration
}

// offer asks at a multiple of what the core can do. The result is whole once all have ended.
func (o *oneCore) offer(times float64, length time.Duration) *fared {
	w, f := o.driver.w, new(fared)
	ask := func() {
		began, runnable, c := w.now, false, &client{w: w, router: o.driver.router}
		c.within = func(step func()) {
			if w.now == began || !c.busy {
				step()
			} else if !runnable {
				runnable, o.freeAt = true, max(o.freeAt, w.now)+decodeTime
				w.after(o.freeAt-w.now, func() { runnable = false; step() })
			}
		}
		f.asked++
		c.query(feederRequest(w.rand.IntN(feeders)), func(err error) {
			if f.slowest = max(f.slowest, w.now-began); errors.Is(err, route.ErrUnavailable) && strings.Contains(err.Error(), "behind with its copies") {
				f.shed++
			} else {
				w.complain(err)
			}
		})
	}
	for at := time.Duration(0); at < length; at += time.Duration(float64(decodeTime) / times) {
		w.after(at, ask)
	}
	w.runFor(length)
	return f
}

func TestAFollowingClientShedsWhatItCannotDecode(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.store.PieceBytes = 4096 }, func(w *world) {
		o := &oneCore{watcher: w.quietWatcher()}
		brief, lull := o.offer(1.25, time.Second), o.offer(0.5, time.Second)
		o.offer(2, 6*time.Second)
		w.clients[0].write(w.spread(), w.complain) // the ledger requires it of the answers that follow
		strained := o.offer(2, 3*time.Second)
		o.offer(0.5, 2*time.Second)
		after := o.offer(0.5, time.Second)
		if w.runFor(20 * time.Second); brief.shed+lull.shed+after.shed > 0 {
			w.failf("%d queries were shed for a brief burst, and %d after a long one", brief.shed+lull.shed, after.shed)
		}
		if strained.shed < strained.asked*4/10 || strained.shed > strained.asked*6/10 || strained.slowest > time.Second/2 {
			w.failf("at twice capacity %d of %d queries were shed, and one took %v", strained.shed, strained.asked, strained.slowest)
		}
	})
}
