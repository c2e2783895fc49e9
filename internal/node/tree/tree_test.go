package tree

import (
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// moved returns a later version of r with its seats from node first on.
func moved(r *cluster.Route, first int) *cluster.Route {
	next := routeAt(int(r.ID-1), r.Level, first)
	next.Changed.Index = r.Generation() + 1
	return next
}

func runFor(t *Tree, d time.Duration) (sent []Outgoing) {
	for end := t.now + d; t.now < end; {
		t.Tick(t.now + 50*time.Millisecond)
		sent = append(sent, t.Drain()...)
	}
	return sent
}

func TestForwardingNoteOutlastsSweepsThenExpires(t *testing.T) {
	tr := newTree(0, nil)
	tr.Hold(Local{Route: *routeAt(0, cluster.RootLevel, 0), Leading: true})
	for i := 1; i < 4; i++ {
		tr.Learn(*routeAt(i, 1, 5))
	}
	held := routeAt(9, 0, 0)
	tr.Hold(Local{Route: *held})
	if reply := tr.Locate(held.Span.Start); !reply.Owner || reply.Routes[0].ID != held.ID {
		t.Fatalf("before the release: %+v", reply)
	}
	tr.Release(held.ID, *moved(held, 20))
	runFor(tr, time.Minute)
	if reply := tr.Locate(held.Span.Start); reply.Owner || reply.Routes[0].Seats[0].Node != node(20) {
		t.Fatalf("after the release: %+v", reply)
	}
	runFor(tr, forwardLife)
	if tr.RouteAt(held.Span.Start) != nil {
		t.Error("the note is kept for good")
	}
}

func TestOldSeatDoesNotClaimWhatIsKnownToHaveGone(t *testing.T) {
	wide := routeAt(1, 0, 0)
	wide.Span.End = keys.Everything.End
	for name, news := range map[string]*cluster.Route{"split": routeAt(2, 0, 10), "moved": moved(wide, 10)} {
		tr := newTree(0, nil)
		tr.Hold(Local{Route: *wide})
		tr.Learn(*news)
		if reply := tr.Locate(news.Span.Start); reply.Owner || reply.Routes[0].Seats[0].Node != node(10) {
			t.Errorf("%s: %+v", name, reply)
		}
	}
}

func TestLocatePrefersASureAncestorToANearerLeaf(t *testing.T) {
	tr := newTree(0, nil)
	high, leaf := routeAt(10, 2, 10), routeAt(20, 0, 20)
	tr.Learn(*high)
	tr.Learn(*leaf)
	tr.setTop([]TopEntry{{Route: high, Reach: startAt(500), Weight: 490}})
	if routes := tr.Locate(startAt(400)).Routes; routes[0].ID != high.ID || routes[1].ID != leaf.ID {
		t.Errorf("got %s, then %s", routes[0].ID, routes[1].ID)
	}
}

func TestFindPassesOverItsOwnSeatAndAStaleFellow(t *testing.T) {
	old := routeAt(1, 0, 0)
	current := moved(old, 2)
	tr := newTree(0, nil)
	tr.Hold(Local{Route: *old})
	others := map[string]*Tree{}
	for i := 1; i < 7; i++ {
		other := newTree(i, nil)
		others[node(i).Addr] = other
		if i == 1 {
			other.Hold(Local{Route: *old})
		} else {
			other.Hold(Local{Route: *current, Leading: i == 2})
		}
	}
	tr.Find(0, old.Span.Start)
	for out := tr.Drain(); len(out) > 0; out = tr.Drain() {
		for _, o := range out {
			other := others[o.To.Addr]
			other.Step(0, node(0), o.Message)
			tr.Step(0, other.self, other.Drain()[0].Message)
		}
	}
	if found := tr.Found(); len(found) != 1 || found[0].Route.Generation() != current.Generation() {
		t.Errorf("found %+v", found)
	}
}

func TestUnfoundedMachineOnlyAsksItsSeeds(t *testing.T) {
	tr := newTree(0, nil)
	tr.contacts = []string{node(0).Addr, node(1).Addr}
	sent := runFor(tr, 10*time.Second)
	for _, o := range sent {
		if o.To.Addr != node(1).Addr || o.Message.Query == nil {
			t.Fatalf("sent %+v to %v", o.Message, o.To)
		}
	}
	if _, ok := tr.Status(); ok || tr.Ready() || len(sent) < 5 || len(sent) > 20 {
		t.Errorf("status %v, ready %v, %d messages in 10 s", ok, tr.Ready(), len(sent))
	}
}

func TestPausedSummitDoesNotCallTheOthersDead(t *testing.T) {
	tr, _ := busyTree()
	for range 20 {
		tr.Step(tr.now, node(1), &Message{Report: &Report{Summary: &Summary{Totals: Totals{Nodes: 9}}}})
		runFor(tr, minBeat)
	}
	tr.Tick(tr.now + 30*time.Second)
	runFor(tr, 2*minBeat)
	if status, _ := tr.Status(); status.Nodes != 10 {
		t.Errorf("%d nodes just after the pause, want 10", status.Nodes)
	}
	runFor(tr, 3*time.Second)
	if status, _ := tr.Status(); status.Nodes != 1 {
		t.Errorf("%d nodes after 3 s alone, want 1", status.Nodes)
	}
}

// busyTree leads the root and a leaf, and has lost touch with everyone.
func busyTree() (*Tree, []Outgoing) {
	tr := newTree(0, nil)
	tr.Hold(Local{Route: *routeAt(0, cluster.RootLevel, 0), Leading: true})
	tr.Hold(Local{Route: *routeAt(1, 0, 0)})
	tr.Learn(*routeAt(2, 1, 5))
	return tr, runFor(tr, 2*time.Second)
}

func FuzzStep(f *testing.F) {
	tr, sent := busyTree()
	nominee := []TopEntry{{Route: routeAt(3, 1, 0)}, {}}
	sent = append(sent,
		Outgoing{Message: &Message{Report: &Report{Summary: &Summary{Nominees: nominee}, Light: tr.lightBelow(), TopHeld: make([]uint32, topBuckets)}}},
		Outgoing{Message: &Message{Reply: &Reply{Rank: Rank{Level: 99}, Welcome: true, Wave: true, Overview: tr.audit.overview, Top: []TopBucket{{Entries: nominee}}}}},
		Outgoing{Message: &Message{Answer: tr.locate(startAt(2)), Offer: &cluster.Machine{}}})
	for _, o := range sent[max(0, len(sent)-40):] {
		b, err := o.Message.MarshalMsg(nil)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var m Message
		if _, err := m.UnmarshalMsg(b); err != nil {
			return
		}
		tr, _ := busyTree()
		tr.Find(tr.now, startAt(2))
		for range 3 {
			tr.Step(tr.now, node(1), &m)
			runFor(tr, 300*time.Millisecond)
		}
		tr.Status()
		tr.Candidates()
		for _, r := range tr.Locate(startAt(5)).Routes {
			if !usable(&r) {
				t.Fatalf("hands out %+v", r)
			}
		}
		if err := newTree(0, tr.Hints()).HintsError(); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkIdleTick(b *testing.B) {
	tr := loadedTree()
	for b.Loop() {
		runFor(tr, 50*time.Millisecond)
	}
}

func BenchmarkLocate(b *testing.B) {
	tr := loadedTree()
	var targets []keys.Key
	for i := range 1000 {
		targets = append(targets, startAt(60*i+7))
	}
	for i := 0; b.Loop(); i++ {
		tr.Locate(targets[i%len(targets)])
	}
}

// loadedTree follows in 100 of 60,000 ranges, with links and a full top.
func loadedTree() *Tree {
	tr := newTree(1, nil)
	tr.SetPartners([]cluster.Node{node(0)})
	var top []TopEntry
	for i := range DefaultTopSize {
		top = append(top, TopEntry{Route: routeAt(234*i, 2, 10), Reach: startAt(234*i + 234), Weight: 234})
	}
	tr.electTop(top)
	for i := 301; i < 60_000; i += 600 {
		tr.Hold(Local{Route: *routeAt(i, 0, 0)})
		tr.seats[len(tr.seats)-1].synced = true
		tr.Learn(*routeAt(i-8, 1, 10))
		for j := i - Neighbours; j <= i+Neighbours; j++ {
			tr.Learn(*routeAt(j, 0, 10))
		}
	}
	for _, s := range tr.seats {
		s.refreshed = never / 2 // no one is there to answer
	}
	tr.started = true
	return tr
}

func TestTheTopIsNominatedAgainToAnUplinkThatHasNone(t *testing.T) {
	tr := newTree(1, nil)
	entry := TopEntry{Route: routeAt(0, 2, 10), Reach: startAt(234), Weight: 234}
	tr.electTop([]TopEntry{entry})
	for _, digest := range []uint32{0, tr.top.digest} {
		if tr.copyTop(&Reply{TopDigest: digest}); tr.top.wants(entry) != (digest == 0) || len(tr.top.entries) != 1 {
			t.Errorf("with the digest %d above it, it has %d entries, and wants is %v", digest, len(tr.top.entries), tr.top.wants(entry))
		}
	}
}
