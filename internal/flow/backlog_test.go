package flow

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/knownbug"
)

// Once the door is shut no write can be prompt, so it stays shut for as long as the stuck writes wait.
func TestAStuckRangeShutsOutNoOtherAfterALull(t *testing.T) {
	var b Backlog
	b.Begin(2 * minBacklog)
	b.Begin(100)
	b.End(time.Second, time.Second-ms, 100, true)
	var symptom error
	if b.Load(time.Second+2*Late).RetryAfter > 0 {
		symptom = errors.New("a sound range's write is refused, though its last one took a millisecond")
	}
	knownbug.Shows(t, symptom)
}
