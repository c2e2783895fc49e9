package sim

import (
	"fmt"
	"math"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
)

// moment orders the beginnings and ends of calls. Zero is never.
type moment int64

func (l *ledger) tick() moment {
	l.clock++
	return l.clock
}

// erasure is a delete, or a retention for as long as it is in force. Until it has
// ended, the points that it selects may go at any moment, so none of them is owed.
type erasure struct {
	read.Request
	// givenUp is when its caller stopped waiting. It spares every write that begins after that.
	ended, givenUp moment
}

func (x *erasure) selects(e *entry) bool {
	return selects(&x.Request, e) && (len(x.Channels) == 0 || slices.Contains(x.Channels, e.Channel))
}

func (l *ledger) beginErasure(request read.Request) *erasure {
	x := &erasure{Request: request, ended: math.MaxInt64}
	l.erasures = append(l.erasures, x)
	return x
}

// endErasure says that it will remove nothing more.
func (l *ledger) endErasure(x *erasure) {
	x.ended = l.tick()
	for _, e := range l.ordered {
		if x.selects(e) {
			e.settled = -1
		}
	}
}

// condemn says that no later query may see a selected value whose write was over by a given moment, whatever its outcome.
func (l *ledger) condemn(x *erasure, before moment) {
	now := l.tick()
	for i := range l.values {
		if f := &l.values[i]; f.gone == 0 && f.ended != 0 && f.ended < before && x.selects(f.entry) {
			f.gone = now
		}
	}
}

// disturbed reports whether a value may have been erased since a moment.
func (l *ledger) disturbed(value float64, since moment) bool {
	f := &l.values[int(value)]
	return slices.ContainsFunc(l.erasures, func(x *erasure) bool {
		return x.ended > since && (x.givenUp == 0 || x.givenUp > f.began) && x.selects(f.entry)
	})
}

// undisturbed leaves out what a query no longer owes, for an erasure that ran beside it.
func (l *ledger) undisturbed(owed []reading, began moment) []reading {
	return slices.DeleteFunc(owed, func(r reading) bool { return l.disturbed(r.value, began) })
}

// expire checks the points that a saved write was refused for their age. None may be as
// new as the true time allows, and all must be that are older than the ranges' horizons.
func (l *ledger) expire(a attempt, refused *write.ExpiredError, limits horizons) error {
	for i, p := range a.points {
		switch named := refused != nil && slices.Contains(refused.Points, p.key()); {
		case named && p.time >= limits.highest:
			return fmt.Errorf("a write of %v was refused for its age too early", p)
		case named:
			l.values[int(a.values[i])].gone = l.tick()
		case p.time < limits.lowest && a.began > limits.since:
			return fmt.Errorf("a write of %v was acknowledged, though it is older than the retention", p)
		}
	}
	return nil
}
