package overload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"meterline/internal/lab/ctxtime"
)

const (
	// requestTimeout is that of most collectors.
	requestTimeout = 5 * time.Second
	// maxOutstanding keeps the driver within its memory and its files. Requests past it are counted as not sent.
	maxOutstanding = 12_000
	// never is the wait of a request that failed.
	never = time.Duration(math.MaxInt64)
)

// waits is safe for concurrent use.
type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) add(wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, wait)
}

func (w *waits) take() (all []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	all, w.all = w.all, nil
	return all
}

func percentile(all []time.Duration, percent int) time.Duration {
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)*percent+99)/100-1]
}

// A stream is one kind of request, and the record of how each fared. Times count from the site's start.
type stream struct {
	site *site
	name string
	do   request
	// outstanding is its own, so that one flood leaves the other streams their room.
	outstanding atomic.Int64

	mu       sync.Mutex
	outcomes []outcome
	// errors counts them by their text, without its numbers.
	errors map[string]int
}

type outcome struct {
	due, ended     time.Duration
	failed, unsent bool
}

func (s *site) stream(name string, do request) *stream {
	return &stream{site: s, name: name, do: do, errors: map[string]int{}}
}

func (s *stream) run(ctx context.Context, due time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := s.do(ctx)
	if errors.Is(err, errWrong) {
		s.site.wrong.CompareAndSwap(nil, &err)
	}
	s.note(outcome{due: due, ended: s.site.now(), failed: err != nil}, err)
}

func (s *stream) note(o outcome, err error) {
	var kind string
	if err != nil {
		kind = fmt.Sprintf("%.260s", strings.Map(dropDigit, err.Error()))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outcomes = append(s.outcomes, o); err != nil {
		s.errors[kind]++
	}
}

func dropDigit(c rune) rune {
	if unicode.IsDigit(c) {
		return -1
	}
	return c
}

// span is the times from <= t < to.
type span struct{ from, to time.Duration }

func (s span) has(t time.Duration) bool { return s.from <= t && t < s.to }

func (s span) rate(count int) float64 { return float64(count) / (s.to - s.from).Seconds() }

// next returns the span of the given length that follows s.
func (s span) next(length time.Duration) span { return span{s.to, s.to + length} }

// offer sends requests at an even rate, however the earlier ones fare. It returns when the last has been sent.
func (s *stream) offer(ctx context.Context, rate float64, during span) {
	site, gap := s.site, time.Duration(float64(time.Second)/rate)
	for due := during.from; due < during.to && ctxtime.Sleep(ctx, due-site.now()) == nil; due += gap {
		// A driver that is this late would only run on into the next phase.
		if s.outstanding.Load() >= maxOutstanding || site.now()-due > time.Second {
			s.note(outcome{due: due, failed: true, unsent: true}, nil)
			continue
		}
		s.outstanding.Add(1)
		site.requests.Go(func() {
			defer s.outstanding.Add(-1)
			s.run(ctx, due)
		})
	}
}

// capacity returns the requests a second that closed loops get.
func (s *site) capacity(ctx context.Context, do request) float64 {
	var peak float64
	// The first round also warms up. Too few loops leave the nodes idle, and too many are an overload.
	for _, loops := range []int{16, 32, 128} {
		var served atomic.Int64
		during, trial := span{s.now(), s.now() + s.Phase/4}, s.stream("", func(ctx context.Context) error {
			err := do(ctx)
			if err == nil {
				served.Add(1)
			}
			return err
		})
		var running sync.WaitGroup
		for range loops {
			running.Go(func() {
				for during.has(s.now()) && ctx.Err() == nil {
					trial.run(ctx, s.now())
				}
			})
		}
		running.Wait()
		peak = max(peak, span{during.from, s.now()}.rate(int(served.Load())))
	}
	s.refusals.take()
	return max(peak, 1)
}

// figures sum up a span of a stream. Requests belong to it by when they were due, but served goes by when they ended.
type figures struct {
	offered, served float64
	failed, unsent  int
	// p50 and p99 are of those that were served. In p99OfAll a failure is the longest of waits.
	p50, p99, p99OfAll time.Duration
}

// in must follow the end of all requests.
func (s *stream) in(during span) (f figures) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var all []time.Duration
	var served int
	for _, o := range s.outcomes {
		if !o.failed && during.has(o.ended) {
			served++
		}
		switch {
		case !during.has(o.due):
		case o.unsent:
			f.unsent++
		case o.failed:
			f.failed++
		default:
			all = append(all, o.ended-o.due)
		}
	}
	f.offered, f.served = during.rate(len(all)+f.failed), during.rate(served)
	f.p50, f.p99 = percentile(all, 50), percentile(all, 99)
	f.p99OfAll = percentile(append(all, slices.Repeat([]time.Duration{never}, f.failed+f.unsent)...), 99)
	return f
}

// normalAfter returns how far into the span the first quarter second begins
// from which none has a failure, or a median wait over the given one.
func (s *stream) normalAfter(during span, usual time.Duration) time.Duration {
	const step = time.Second / 4
	for end := during.to; end > during.from; end -= step {
		if f := s.in(span{end - step, end}); f.failed+f.unsent > 0 || f.p50 > usual {
			if end == during.to {
				return never
			}
			return end - during.from
		}
	}
	return 0
}
