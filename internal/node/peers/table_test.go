package peers

import (
	"testing"
	"time"

	"meterline/internal/cluster"
)

const beat = 200 * time.Millisecond

var nodeA, nodeB = cluster.Node{Name: "a", Addr: "a:1"}, cluster.Node{Name: "b", Addr: "b:1"}

// pair is two tables on one clock.
type pair struct {
	now  time.Duration
	a, b *Table
	idle bool
}

func newPair() *pair {
	p := &pair{now: time.Second}
	p.a = New(nodeA, 1, beat, p.now)
	p.a.Watch([]cluster.Node{nodeB})
	p.restartB(2)
	return p
}

func (p *pair) restartB(incarnation Incarnation) {
	p.b = New(nodeB, incarnation, beat, p.now)
	p.b.Watch([]cluster.Node{nodeA})
}

// run exchanges heartbeats for two seconds, in the directions that work.
func (p *pair) run(aToB, bToA bool) {
	carry := func(from, to *Table, works bool) {
		for _, node := range from.Tick(p.now) {
			if header, _ := from.Stamp(p.now, node, false); works {
				to.Receive(p.now, &header)
			}
		}
	}
	for range 40 {
		p.now += beat / 4
		if !p.idle {
			p.a.NoteWork(p.now)
		}
		carry(p.a, p.b, aToB)
		carry(p.b, p.a, bToA)
	}
}

func TestALinkThatWorksOneWayIsSilentAtBothEnds(t *testing.T) {
	p := newPair()
	if p.run(true, true); !p.a.Alive("b") || !p.b.Alive("a") {
		t.Fatal("the nodes did not meet")
	}
	if p.run(true, false); p.a.Alive("b") || p.b.Alive("a") {
		t.Error("a node counts as alive though one direction is cut")
	}
}

func TestADelayedEnvelopeFromADeadStartIsNeverCurrent(t *testing.T) {
	p := newPair()
	p.run(true, true)
	known, _ := p.b.Stamp(p.now, nodeA, false)
	p.restartB(3)
	unseen, _ := p.b.Stamp(p.now, nodeA, false)
	p.restartB(4)
	p.run(true, true)
	for _, delayed := range []Header{known, unseen} {
		if p.a.Receive(p.now, &delayed) || p.a.Incarnation("b") != 4 {
			t.Errorf("start %d was taken for the current one", delayed.Incarnation)
		}
	}
}

func TestOwnPauseIsNotCountedAsAPeersSilence(t *testing.T) {
	p := newPair()
	p.run(false, false)
	p.now += time.Hour
	if p.a.Tick(p.now); p.a.Silence("b") > 5*time.Second {
		t.Errorf("silence is %v", p.a.Silence("b"))
	}
}

func TestASecondProcessOfOneNameIsToldFromARestart(t *testing.T) {
	elsewhere := cluster.Node{Name: nodeB.Name, Addr: "b:2"}
	for name, bothRun := range map[string]bool{"second process": true, "restart": false} {
		p := newPair()
		p.run(true, true)
		second := New(elsewhere, 3, beat, p.now)
		for range 4 {
			header, _ := second.Stamp(p.now, nodeA, false)
			p.a.Receive(p.now, &header)
			p.run(true, bothRun)
		}
		if twins := p.a.Twins(); bothRun != (len(twins) == 1 && twins[0] == Twin{nodeB, elsewhere.Addr}) {
			t.Errorf("%s: %v", name, twins)
		}
	}
}

func TestBulkEnvelopesPutOffNoHeartbeat(t *testing.T) {
	p := newPair()
	p.run(true, true)
	p.now += beat
	if p.a.Stamp(p.now, nodeB, true); len(p.a.Tick(p.now)) == 0 {
		t.Error("no heartbeat is due")
	}
}

func TestOnlyAWatcherRetiresAStart(t *testing.T) {
	for _, watches := range []bool{true, false} {
		p := newPair()
		p.run(true, true)
		if !watches {
			p.a.Watch(nil)
		}
		first := p.b
		p.run(false, false)
		p.b = New(cluster.Node{Name: nodeB.Name, Addr: "b:2"}, 3, beat, p.now)
		p.b.Watch([]cluster.Node{nodeA})
		if p.run(true, true); p.a.Incarnation("b") != 3 {
			t.Fatal("the second process was not taken for a restart")
		}
		p.run(false, false)
		p.b = first
		p.a.Watch([]cluster.Node{nodeB})
		if p.run(true, true); p.a.Alive("b") == watches {
			t.Errorf("watching %v, it has start %d", watches, p.a.Incarnation("b"))
		}
	}
}
