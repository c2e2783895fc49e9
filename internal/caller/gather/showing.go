package gather

import (
	"strings"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/presplit"
	"meterline/internal/wire/protocol"
)

// All samples go to the few machines that have seats, and those must also carry out the plan. In a large cluster every node may have writes waiting,
// and more with each repeat. So the calls that they get may grow neither with the writes nor with the nodes: a client's writes take turns,
// the turns are further apart in a larger cluster, and a sample is not sent again.

// Each node adds turnGapPerNode to the time between one client's turns, so that all together take about a hundred a second.
const turnGapPerNode, longestTurnGap = 10 * time.Millisecond, 5 * time.Second

// refusal is what the leaders have made of a sample.
type refusal uint8

const (
	notRefused refusal = iota
	// wantsMore: the write is to wait, and other writes' samples are of use. A range wants only so many.
	wantsMore
	hasEnough
)

// sampleTurns is a client's.
type sampleTurns struct {
	mu sync.Mutex
	// Writes need no turn before openUntil, since a sample has just been let by. Otherwise the next is at nextAt.
	openUntil, nextAt time.Duration
}

func turnGap(chance float64, nodes int) time.Duration {
	return time.Duration((0.5 + chance) * float64(min(time.Duration(nodes)*turnGapPerNode, longestTurnGap)))
}

// take reports whether a write may show a sample now.
func (t *sampleTurns) take(now time.Duration, chance func() float64, nodes int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now < t.openUntil || now < t.nextAt {
		return now < t.openUntil
	}
	t.nextAt = now + turnGap(chance(), nodes)
	return true
}

// open hears of a sample that is let by.
func (t *sampleTurns) open(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.openUntil, t.nextAt = now+flow.Silence, 0
}

// close hears of one that is not.
func (t *sampleTurns) close(now time.Duration, why refusal, chance float64, nodes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.openUntil, t.nextAt = 0, 0; why != wantsMore {
		t.nextAt = now + turnGap(chance, nodes)
	}
}

// showing takes a sample to its ranges.
type showing struct {
	*write.Rounds
	// sparing means that it ends with a refusal, and tries a silent range's other seats only once in flow.Memory.
	sparing bool
	refusal refusal
	// It follows redirections at once until promptUntil, and makes other calls at nextAt.
	promptUntil, nextAt time.Duration
}

func newShowing(job *write.Job, sample presplit.Sample, sparing bool) *showing {
	s := &showing{Rounds: write.NewSampling(job, sample), sparing: sparing, promptUntil: job.Now + flow.Memory}
	if sparing {
		s.OnEnded = s.noteEnded
	}
	return s
}

func (s *showing) noteEnded(_ *write.Piece, result *protocol.WriteResult, _ bool) {
	switch {
	case result == nil || result.Fault.Code != protocol.Overloaded:
	case strings.HasSuffix(result.Fault.Message, protocol.Sampling):
		s.refusal = max(s.refusal, wantsMore)
	default:
		s.refusal = hasEnough
	}
}

func (s *showing) step(maySend bool) {
	if job := s.Job; s.sparing {
		s.Collect(maySend)
		if prompt := job.Now < s.promptUntil && !s.AwaitsOutcome(); s.refusal != notRefused || s.Complete() || !prompt && !job.Due(s.nextAt) {
			return
		}
		s.nextAt = job.Now + flow.Memory
	}
	s.Step(maySend)
}
