package httpapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
)

type turn struct {
	points   int
	deadline time.Time
}

// turnsOf sends a line for each of 12,000 meters. The outcome is given the turn's number.
func turnsOf(t *testing.T, tags string, outcome func(int) error) (r reply, turns []turn) {
	var body strings.Builder
	for meter := range 12_000 {
		fmt.Fprintf(&body, "p,%smeter=%d w=1 5\n", tags, meter)
	}
	l, saved := defaultLimits, make(chan turn, 100)
	l.patience = time.Hour
	g := newGateway(t, l, func(a *API) {
		a.save = func(ctx context.Context, b *client.Batch) error {
			deadline, _ := ctx.Deadline()
			saved <- turn{b.Len(), deadline}
			return outcome(len(saved))
		}
	})
	r = g.do("POST", "/write", "", body.String())
	for len(saved) > 0 {
		turns = append(turns, <-saved)
	}
	return r, turns
}

func sizesOf(turns []turn) (sizes []int) {
	for _, turn := range turns {
		sizes = append(sizes, turn.points)
	}
	return sizes
}

func TestPointsWithNoFeederGoInSmallTurnsThatEachHaveTheirOwnTime(t *testing.T) {
	r, turns := turnsOf(t, "", func(int) error { return nil })
	if r.status != 204 || !slices.Equal(sizesOf(turns), []int{5000, 5000, 2000}) {
		t.Fatalf("got %d %s, after turns of %v", r.status, r.body, sizesOf(turns))
	}
	if !turns[2].deadline.After(turns[0].deadline) {
		t.Errorf("the turns share a deadline: %v", turns)
	}
	if _, turns = turnsOf(t, "feeder=1,", func(int) error { return nil }); len(turns) != 1 {
		t.Errorf("points with a feeder went in turns of %v", sizesOf(turns))
	}
}

func TestTurnsWithNoFeederGrowWhileTheyAreQuick(t *testing.T) {
	l, turns := defaultLimits, atomic.Int64{}
	l.patience = time.Hour
	g := newGateway(t, l, func(a *API) {
		a.save = func(context.Context, *client.Batch) error {
			turns.Add(1)
			return nil
		}
	})
	if r := g.do("POST", "/write", "", strings.Repeat(goodLine, 200_000)); r.status != 204 || turns.Load() != 15 {
		t.Errorf("got %d %s, after %d turns", r.status, r.body, turns.Load())
	}
}

func TestATurnThatGoesAgainForAnAmbiguousLineTakesInNoOthers(t *testing.T) {
	r, turns := turnsOf(t, "", func(turn int) error {
		if turn > 1 {
			return nil
		}
		return &client.AmbiguousError{Feeders: map[client.Reading][]string{{Meter: "7", Channel: "p.w", Time: 5}: {"1", "2"}}}
	})
	if r.status != 400 || !strings.Contains(r.body, "line 8:") || !slices.Equal(sizesOf(turns), []int{5000, 4999, 5000, 2000}) {
		t.Errorf("got %d %s, after turns of %v", r.status, r.body, sizesOf(turns))
	}
}

func TestATurnThatIsSavedButForAnAmbiguousLineDoesNotGoAgain(t *testing.T) {
	r, turns := turnsOf(t, "", func(turn int) error {
		if turn > 1 {
			return nil
		}
		return savedAnyway{&client.AmbiguousError{Feeders: map[client.Reading][]string{{Meter: "7", Channel: "p.w", Time: 5}: {"1", "2"}}}}
	})
	if r.status != 400 || !strings.Contains(r.body, "line 8:") || !strings.Contains(r.body, "points saved: 11999") || !slices.Equal(sizesOf(turns), []int{5000, 5000, 2000}) {
		t.Errorf("got %d %s, after turns of %v", r.status, r.body, sizesOf(turns))
	}
}

// savedAnyway stands for the error of a write that has turned ambiguous half-way.
type savedAnyway struct{ *client.AmbiguousError }

func (s savedAnyway) Unwrap() []error { return []error{client.ErrUnknown, s.AmbiguousError} }

// The saver stands for a cluster that has time for 10,000 look-ups in a turn. The first 6,000 ids are new, and the rest have been on many feeders.
func TestPointsWithNoFeederThatAreDearToLookUpAreSaved(t *testing.T) {
	const cheap, all = 6000, 11_000
	for _, feeders := range []int{20, 20_000} {
		var saved atomic.Int64
		g := newGateway(t, defaultLimits, func(a *API) {
			a.save = func(_ context.Context, b *client.Batch) error {
				switch lookUps := feeders * min(b.Len(), int(saved.Load())+b.Len()-cheap); {
				case b.MaxLookUps > 0 && lookUps > b.MaxLookUps:
					return fmt.Errorf("%w: %w", client.ErrRefused, client.ErrManyLookUps)
				case lookUps > 10_000 && b.Len() > 1:
					return fmt.Errorf("%w: %w", client.ErrRefused, context.DeadlineExceeded)
				}
				saved.Add(int64(b.Len()))
				return nil
			}
		})
		var body strings.Builder
		for meter := range all {
			fmt.Fprintf(&body, "p,meter=%d w=1 5\n", meter)
		}
		r := g.do("POST", "/write", "", body.String()+"bad\n")
		if r.status != 400 || !strings.Contains(r.body, "line 11001:") || !strings.Contains(r.body, "points saved: 11000") || saved.Load() != all {
			t.Errorf("%d feeders: %d points are saved, with %d %s", feeders, saved.Load(), r.status, r.body)
		}
	}
}
