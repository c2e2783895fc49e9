package flow

import "testing"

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
