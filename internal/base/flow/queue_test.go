package flow

import (
	"testing"
	"time"
)

func TestAFewWritesAreNotRefusedForAWaitThatReadsShare(t *testing.T) {
	var q Queue[int]
	refused := func() bool { return q.Load(MaxPause, Write).RetryAfter > 0 }
	if q.Push(0, Write, 0); !refused() {
		t.Error("writes that are late by themselves are let in")
	}
	if q.Push(0, Scan, 0); refused() || !q.Load(MaxPause, Write).Congested {
		t.Errorf("beside late reads: %+v", q.Load(MaxPause, Write))
	}
	for range Few {
		q.Push(0, Write, 0)
	}
	if !refused() {
		t.Error("a crowd of writes is let in")
	}
}

func TestWritesGoFirstAndLeaveReadsAShare(t *testing.T) {
	var q Queue[int]
	for _, c := range []Class{Write, Small, Scan, Bulk} {
		q.Push(0, c, 0)
	}
	writes := 0
	for range 1000 {
		_, c, _ := q.Pop()
		q.Charge(c, time.Millisecond)
		if q.Push(0, c, 0); c == Write {
			writes++
		}
	}
	if writes < 800 || writes > 920 {
		t.Errorf("writes had %d of 1,000 turns", writes)
	}
}

func TestACheckThatGivesWayGoesOnBeforeLaterOnes(t *testing.T) {
	for class, want := range map[Class]string{Check: "begun", Scan: "later"} {
		var q Queue[string]
		q.Push(0, class, "later")
		q.Resume(time.Second, class, "begun")
		if !q.Load(time.Second, class).Congested {
			t.Errorf("%s: the wait of the later one is forgotten", class)
		}
		if got, _, _ := q.Pop(); got != want {
			t.Errorf("%s: the %s one went first", class, got)
		}
	}
}
