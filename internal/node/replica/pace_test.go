package replica

import (
	"testing"
	"time"

	"meterline/internal/node/replica/rangestate"
)

var narrow = []Write{{}}

func pacedHost(writers int) *Host {
	h := &Host{now: time.Minute}
	for writer := range writers {
		h.writeWave.note(h.now, &Write{Write: rangestate.Write{Writer: uint64(writer)}})
	}
	return h
}

func TestFewWritersNeverWait(t *testing.T) {
	h := pacedHost(minPacedWriters - 1)
	for range 3 {
		h.now, h.needed = h.now+time.Microsecond, h.needed+1
		if !h.mayPropose(&seat{host: h}, narrow) {
			t.Fatal("an entry waits")
		}
		if _, now := h.NeedsSync(); !now {
			t.Fatal("a sync waits")
		}
	}
}

func TestManyWritersWaitNoLongerThanThePace(t *testing.T) {
	h := pacedHost(1000)
	began, s := h.now, &seat{host: h}
	h.mayPropose(s, narrow)
	h.now, h.needed = h.now+time.Microsecond, 1
	if _, now := h.NeedsSync(); now || h.mayPropose(s, narrow) {
		t.Fatal("nothing waits")
	}
	h.now, _ = h.writesWakeAt()
	if _, now := h.NeedsSync(); !now || h.now != began+maxPace/gatherShare {
		t.Fatalf("after %v the sync is due: %v", h.now-began, now)
	}
	h.now, _ = h.writesWakeAt()
	if h.releaseWrites(); h.now != began+maxPace || !s.isDirty || !h.mayPropose(s, narrow) {
		t.Fatalf("the next wave did not go after %v", h.now-began)
	}
	if h.now += 2 * writerMemory; h.writeWave.pace(h.now) != 0 {
		t.Fatal("writers that have gone still set the pace")
	}
}

func TestAPartnersWaveIsJoinedButNotItsAnswer(t *testing.T) {
	for after, want := range map[time.Duration]bool{time.Millisecond: false, maxPace - time.Millisecond: true} {
		h := pacedHost(1000)
		h.openWave(&h.writeWave)
		h.now += after
		h.hearEntries()
		if h.releaseWrites(); h.mayPropose(&seat{host: h}, narrow) != want {
			t.Errorf("entries heard after %v started a wave: %v", after, !want)
		}
	}
}

func TestFullWavesDoNotStarveTheSync(t *testing.T) {
	h := pacedHost(1000)
	began, full := h.now, &Write{Write: rangestate.Write{Batch: make([]byte, fullWaveBytes)}}
	for h.needed = 1; h.now <= began+maxPace/gatherShare; h.now += 100 * time.Microsecond {
		if h.writeWave.note(h.now, full); !h.mayPropose(&seat{host: h}, narrow) {
			t.Fatal("a full wave waits")
		}
		if _, now := h.NeedsSync(); now {
			return
		}
	}
	t.Fatal("the sync was put off again and again")
}

func TestWideWritesHaveASlowerWaveThatOthersDoNotWaitFor(t *testing.T) {
	h, wide := pacedHost(0), []Write{{Nodes: 100}}
	for writer := range uint64(20) {
		write := Write{Nodes: 100, Write: rangestate.Write{Writer: writer}}
		h.waveFor(&write).note(h.now, &write)
	}
	began, s := h.now, &seat{host: h}
	h.mayPropose(s, wide)
	if h.now, h.needed = h.now+maxGather, 1; h.mayPropose(s, wide) {
		t.Fatal("a wide write went between waves")
	}
	if _, now := h.NeedsSync(); !now {
		t.Error("the sync still waits, and so do reads")
	}
	large := []Write{{Nodes: 100, Write: rangestate.Write{Batch: make([]byte, smallPieceBytes)}}}
	if !h.mayPropose(&seat{host: h}, append(wide, narrow...)) || !h.mayPropose(&seat{host: h}, large) {
		t.Error("a narrow write or a large piece waits")
	}
	h.needed = 0
	h.now, _ = h.writesWakeAt()
	if h.releaseWrites(); h.now != began+maxWidePace || !s.isDirty || !h.mayPropose(s, wide) {
		t.Fatalf("the next wave did not go after %v", h.now-began)
	}
}
