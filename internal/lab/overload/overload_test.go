package overload

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// spoiler answers for one meter, with its points changed on the way.
type spoiler struct {
	spoil func(times []int64, values []float64) ([]int64, []float64)
	sink  workload.Sink
}

func (s spoiler) Query(_ context.Context, q workload.Query, sink workload.Sink) error {
	fill(spoiler{s.spoil, sink}, q.ID, 1, q.From, q.To)
	return nil
}

func (s spoiler) Add(series workload.Series, times []int64, values []float64) {
	times, values = s.spoil(times, values)
	s.sink.Add(series, times, values)
}

func TestEachKindOfWrongAnswerIsCaught(t *testing.T) {
	q := workload.Query{ID: 1234, From: epoch, To: epoch + 9}
	untouched := spoiler{spoil: func(t []int64, v []float64) ([]int64, []float64) { return t, v }}
	if err := ask(t.Context(), untouched, q, always); err != nil {
		t.Fatalf("a right answer: %v", err)
	}
	if err := ask(t.Context(), untouched, q, func(meters.Slot) workload.Duty { return workload.Forbidden }); !errors.Is(err, errWrong) {
		t.Errorf("refused points came back, and the verdict is %v", err)
	}
	for name, spoil := range map[string]func([]int64, []float64) ([]int64, []float64){
		"lost":     func(t []int64, v []float64) ([]int64, []float64) { return t[1:], v[1:] },
		"repeated": func(t []int64, v []float64) ([]int64, []float64) { return append(t, t[8]), append(v, v[8]) },
		"changed":  func(t []int64, v []float64) ([]int64, []float64) { v[4]++; return t, v },
		"moved":    func(t []int64, v []float64) ([]int64, []float64) { t[4]++; return t, v },
		"reversed": func(t []int64, v []float64) ([]int64, []float64) { slices.Reverse(t); slices.Reverse(v); return t, v },
	} {
		if err := ask(t.Context(), spoiler{spoil: spoil}, q, always); !errors.Is(err, errWrong) {
			t.Errorf("points %s: the verdict is %v", name, err)
		}
	}
}

func TestServiceIsNormalAfterItsLastLapse(t *testing.T) {
	s, during := &stream{}, span{0, 4 * time.Second}
	for due := during.from; due < during.to; due += 10 * time.Millisecond {
		s.note(outcome{due: due, ended: due + time.Millisecond, failed: due == 2100*time.Millisecond}, nil)
	}
	if got := s.normalAfter(during, time.Second); got != 2250*time.Millisecond {
		t.Errorf("normal after %v", got)
	}
	if got := s.normalAfter(during, time.Microsecond); got != never {
		t.Errorf("always slow, yet normal after %v", got)
	}
}
