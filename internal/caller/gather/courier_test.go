package gather

import (
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// idleGatherer returns one whose tasks never run.
func idleGatherer() *Gatherer {
	router := route.New(route.Config{Rand: rand.New(rand.NewPCG(1, 1))})
	sender := NewSender(router, 0, nil)
	g := NewGatherer(sender, write.NewWriter(router, sender), func() time.Duration { return time.Second }, 0, func(Task) {})
	g.Former = noStock{}
	return g
}

type noStock struct{ FormerGatherer }

func (noStock) FromStock(time.Duration, string, *protocol.ParcelItem) *protocol.GatherReply {
	return nil
}
func (noStock) Stock(string, keys.Span, *protocol.GatherReply) {}

func refusalOf(g *Gatherer, item protocol.ParcelItem) (code protocol.Code) {
	g.Take(&item, func(reply *protocol.GatherReply) { code = reply.Fault.Code })
	return code
}

func TestACourierCallsOnlyNodes(t *testing.T) {
	g := idleGatherer()
	g.Meet([]string{"node"})
	if stranger, node := refusalOf(g, protocol.ParcelItem{To: "stranger"}), refusalOf(g, protocol.ParcelItem{To: "node"}); stranger != protocol.Unavailable || node != protocol.OK || g.tasks != 1 {
		t.Errorf("codes %d and %d, and %d trips", stranger, node, g.tasks)
	}
}

func TestAFullCourierRefusesNewWritesBeforeBegunOnes(t *testing.T) {
	g := idleGatherer()
	g.Meet([]string{"node"})
	item := protocol.ParcelItem{To: "node", Request: protocol.GatherRequest{Batch: make([]byte, 100<<10)}}
	for _, limit := range []int{g.maxBytes / 2, g.maxBytes} {
		for refusalOf(g, item) == protocol.OK {
			if g.bytes > 2*limit {
				break
			}
		}
		if item.Begun = true; g.bytes < limit-1<<20 || g.bytes > limit+1<<20 {
			t.Errorf("it holds %d bytes, and not about %d", g.bytes, limit)
		}
	}
}

func TestTheThrottleLeavesRoomForTheCalmRate(t *testing.T) {
	var th throttle
	now := time.Second
	write := func(failed bool) {
		now += 100 * time.Millisecond
		th.enter(now)
		th.leave(now, Passage{EnteredAt: now, Failed: failed})
	}
	for range 200 {
		write(false)
	}
	for range 10 {
		write(true)
	}
	if th.width < 15 || th.width > 25 {
		t.Errorf("after ten writes a second, it lets %.1f in at once", th.width)
	}
}

func TestABacklogIsLetInOnlyAsItIsSaved(t *testing.T) {
	for timedOut, want := range map[bool]int{false: 8 * firstOfBacklog, true: firstOfBacklog} {
		var th throttle
		now, out := time.Second, 0
		th.expectBacklog(now)
		for range 4 {
			for out = 0; out < 1000 && th.enter(now); {
				out++
			}
			entered := now
			now += 3 * time.Second
			for range out {
				th.leave(now, Passage{EnteredAt: entered, TimedOut: timedOut})
			}
		}
		if out != want {
			t.Errorf("after three rounds that timed out %v, it lets %d in", timedOut, out)
		}
	}
}

func TestABusyNodeTurnsWritesAwayOnlyWhileAnOfferIsLate(t *testing.T) {
	g := idleGatherer()
	now := time.Second
	var tasks []Task
	g.clock, g.run = func() time.Duration { return now }, func(task Task) { tasks = append(tasks, task) }
	g.Meet([]string{"node"})
	expect := func(when string, wait time.Duration, want bool) {
		t.Helper()
		if got := g.TurnsAway(wait); got != want {
			t.Errorf("%s: got %v", when, got)
		}
	}
	refusalOf(g, protocol.ParcelItem{To: "node"})
	now += lateOffer
	expect("with a late request for a ticket", time.Second, false)
	refusalOf(g, protocol.ParcelItem{To: "node", Request: protocol.GatherRequest{Batch: []byte{1}}})
	expect("with a fresh offer", time.Second, false)
	now += lateOffer
	expect("with a late offer", time.Second, true)
	expect("with a free core", 0, false)
	tasks[0].Close(nil)
	expect("once it has ended", time.Second, false)
}
