package pacing

import (
	"testing"
	"time"
)

const never = time.Hour

// machine is a Pacer with a clock.
type machine struct {
	Pacer
	now time.Duration
}

func machineWith(writers, nodes int) *machine {
	m := &machine{now: time.Minute}
	for writer := range uint64(writers) {
		m.NoteWrite(m.now, Write{Writer: writer, Nodes: nodes})
	}
	return m
}

func (m *machine) maySync() bool { return m.now >= m.SyncAt() }

// leader is a range with some writes in its queue.
type leader struct {
	Waiter
	machine *machine
	queued  []Write
	woken   bool
}

func (m *machine) leaderOf(queued ...Write) *leader {
	l := &leader{machine: m, queued: queued}
	l.Wake = func() { l.woken = true }
	return l
}

func (l *leader) mayPropose() bool {
	return l.machine.MayPropose(l.machine.now, &l.Waiter, len(l.queued), func(i int) Write { return l.queued[i] })
}

func TestFewWritersNeverWait(t *testing.T) {
	m := machineWith(minPacedWriters-1, 0)
	for range 3 {
		m.now += time.Microsecond
		if !m.leaderOf(Write{}).mayPropose() {
			t.Fatal("an entry waits")
		}
		if !m.maySync() {
			t.Fatal("a sync waits")
		}
	}
}

func TestManyWritersWaitNoLongerThanThePace(t *testing.T) {
	m := machineWith(1000, 0)
	began, l := m.now, m.leaderOf(Write{})
	l.mayPropose()
	if m.now += time.Microsecond; m.maySync() || l.mayPropose() {
		t.Fatal("nothing waits")
	}
	if at := m.SyncAt(); at != began+maxPace/gatherShare {
		t.Fatalf("the sync is due after %v", at-began)
	}
	m.now = m.WakeAt(never)
	if m.Release(m.now); m.now != began+maxPace || !l.woken || !l.mayPropose() {
		t.Fatalf("the next wave did not go after %v", m.now-began)
	}
	if m.now += 2 * writerMemory; m.narrow.pace(m.now) != 0 {
		t.Fatal("writers that have gone still set the pace")
	}
}

func TestAPartnersWaveIsJoinedButNotItsAnswer(t *testing.T) {
	for after, want := range map[time.Duration]bool{time.Millisecond: false, maxPace - time.Millisecond: true} {
		m := machineWith(1000, 0)
		m.open(m.now, &m.narrow)
		m.now += after
		m.HearEntries(m.now)
		if m.Release(m.now); m.leaderOf(Write{}).mayPropose() != want {
			t.Errorf("entries heard after %v started a wave: %v", after, !want)
		}
	}
}

func TestFullWavesDoNotStarveTheSync(t *testing.T) {
	m := machineWith(1000, 0)
	for began := m.now; m.now <= began+maxPace/gatherShare; m.now += 100 * time.Microsecond {
		if m.NoteWrite(m.now, Write{Bytes: fullWaveBytes}); !m.leaderOf(Write{}).mayPropose() {
			t.Fatal("a full wave waits")
		}
		if m.maySync() {
			return
		}
	}
	t.Fatal("the sync was put off again and again")
}

func TestWideWritesHaveASlowerWaveThatOthersDoNotWaitFor(t *testing.T) {
	m, wide := machineWith(20, 100), Write{Nodes: 100}
	began, l := m.now, m.leaderOf(wide)
	l.mayPropose()
	if m.now += maxGather; l.mayPropose() {
		t.Fatal("a wide write went between waves")
	}
	if !m.maySync() {
		t.Error("the sync still waits, and so do reads")
	}
	if !m.leaderOf(wide, Write{}).mayPropose() || !m.leaderOf(Write{Nodes: 100, Bytes: smallPieceBytes}).mayPropose() {
		t.Error("a narrow write or a large piece waits")
	}
	m.now = m.WakeAt(never)
	if m.Release(m.now); m.now != began+maxWidePace || !l.woken || !l.mayPropose() {
		t.Fatalf("the next wave did not go after %v", m.now-began)
	}
}

func TestGatheredPiecesOfOneBeatAreProposedTogether(t *testing.T) {
	const start, hold = time.Second, 30 * holdPerPartner
	m := &machine{now: start}
	m.SetPartners(fewPartners + 30)
	piece := func() Write { return Write{Gathered: true, QueuedAt: m.now} }
	first := m.leaderOf(piece())
	if first.mayPropose() {
		t.Fatal("the first piece was not held")
	}
	m.now += hold / 2
	second := m.leaderOf(piece())
	if second.mayPropose() {
		t.Fatal("the second piece was not held")
	}
	if !m.leaderOf(piece(), Write{QueuedAt: m.now}).mayPropose() {
		t.Error("a direct write was held")
	}
	if m.now = m.WakeAt(never); m.now != start+hold {
		t.Fatalf("they are held until %v", m.now)
	}
	if m.Release(m.now); !first.woken || !second.woken || !first.mayPropose() || !second.mayPropose() {
		t.Error("they did not go when the first had had its wait")
	}
	m.now = 2 * start
	if m.SetPartners(fewPartners); !m.leaderOf(piece()).mayPropose() {
		t.Error("a machine with few partners held a piece")
	}
}

func TestOnlyAQuietMachineWithSlowDisksLetsEntriesFollowEachOther(t *testing.T) {
	const now, gap = time.Minute, slowSync / entriesPerSync
	for name, c := range map[string]struct {
		busy              float64
		first, last, sync time.Duration
		want              bool
	}{
		"quiet and slow":     {0, gap, gap, slowSync, true},
		"busy":               {1, gap, gap, slowSync, false},
		"fast disks":         {0, gap, gap, slowSync - 1, false},
		"just after another": {0, gap, gap - 1, slowSync, false},
		"behind a stuck one": {0, 3 * slowSync, gap, slowSync, false},
	} {
		var p Pacer
		p.SetBusy(c.busy)
		p.SetBusy(c.busy)
		if got := p.MayFollow(now, now-c.first, now-c.last, c.sync); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
