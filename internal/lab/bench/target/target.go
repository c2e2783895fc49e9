// Package target speaks to the store under test, through each of its interfaces.
package target

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// Reader runs queries. A nil error means that the answer was complete.
type Reader interface {
	Query(ctx context.Context, q workload.Query, sink workload.Sink) error
}

// Readers deals queries among several readers, at random.
type Readers []Reader

// Query implements Reader.
func (r Readers) Query(ctx context.Context, q workload.Query, sink workload.Sink) error {
	return r[rand.IntN(len(r))].Query(ctx, q, sink)
}

// Count is the sink for an answer that is not checked.
type Count int64

// Add implements workload.Sink.
func (c *Count) Add(_ workload.Series, times []int64, _ []float64) { *c += Count(len(times)) }

// Writer makes batches. It is safe for concurrent use; a batch is not.
type Writer interface {
	NewBatch() Batch
}

// Batch gathers points and sends them. It may be sent more than once.
type Batch interface {
	workload.Sink
	Send(ctx context.Context) error
	Reset()
}

var (
	// ErrRefused marks a failed write of which nothing was saved. Any other may have been.
	ErrRefused = errors.New("refused")
	// ErrTryAgain marks a 503.
	ErrTryAgain = errors.New("try again")
	// ErrGarbled marks an answer that arrived whole and makes no sense. It counts as wrong.
	ErrGarbled = errors.New("garbled answer")
)

func garbled(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrGarbled, fmt.Sprintf(format, args...))
}

type text interface{ ~string | ~[]byte }

// parseSeries accepts only names that the workload could have written.
func parseSeries[T text](feeder, meter, channel T) (s workload.Series, err error) {
	var feederOK, meterOK bool
	if s.Feeder, feederOK = parseID(feeder); len(feeder) == 0 {
		s.Feeder, feederOK = workload.NoFeeder, true
	}
	s.Meter, meterOK = parseID(meter)
	for s.Channel = 0; s.Channel < meters.Channels; s.Channel++ {
		if feederOK && meterOK && s.Channel.String() == string(channel) {
			return s, nil
		}
	}
	return s, garbled("feeder %q meter %q channel %q was never written", string(feeder), string(meter), string(channel))
}

func parseID[T text](id T) (n uint32, ok bool) {
	if len(id) == 0 || len(id) > 9 || id[0] == '0' && len(id) > 1 {
		return 0, false
	}
	for i := range len(id) {
		digit := id[i] - '0'
		if digit > 9 {
			return 0, false
		}
		n = n*10 + uint32(digit)
	}
	return n, true
}
