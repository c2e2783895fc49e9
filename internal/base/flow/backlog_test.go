package flow

import (
	"testing"
	"time"
)

// Once the door is shut no write can be prompt, so it would stay shut for as long as the stuck writes wait.
func TestAStuckRangeShutsOutNoOtherAfterALull(t *testing.T) {
	var b Backlog
	b.Begin(2 * minBacklog)
	b.Begin(100)
	b.End(time.Second, time.Second-ms, 100, true)
	if b.Load(time.Second+2*Late).RetryAfter > 0 {
		t.Error("a sound range's write is refused, though its last one took a millisecond")
	}
	b.Begin(100)
	b.End(2*time.Second, 2*time.Second-2*Late, 100, true)
	if b.Load(2*time.Second+Late).RetryAfter == 0 {
		t.Error("writes are let in while the last was late and many wait")
	}
	if b.Load(2*time.Second+Memory).RetryAfter > 0 {
		t.Error("one late write shuts the door for as long as the stuck ones wait")
	}
}
