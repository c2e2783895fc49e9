package query

import (
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

// A read with no pins meets each range at another moment. It stands only if nothing that it relied on has changed by its end, also if its reader stops early.
// The check does not ask whether a change has done harm. Any suspect has the answer made again, from pins.

// errSuspect ends a read that may have missed a refiled reading, or had it twice.
var errSuspect = fmt.Errorf("%w: readings were deleted or filed under another feeder during the query, so it cannot be sure of giving each once; ask again", route.ErrUnavailable)

// premises are what a read takes to stay as it was.
type premises struct {
	// filing is set if readings could be refiled among the keys that are read. passes is for a total whose keys were not all known beforehand.
	filing *filing
	passes *passes
	// relied, if set, is all the meters that are on several feeders, and narrowed all the feeders of the plan's Near.
	relied   *sharedMeters
	narrowed *keys.Spans
	// owed is how many rows the read has, if it has been cut to enough.
	owed int
}

// mayBeSuspect reports whether the read that is under way can end so.
func (s *source) mayBeSuspect() bool {
	// Rows that a keeper has made of a meter cannot be taken back if it comes to another feeder.
	metersRows := len(s.request.Meters) > 0 && s.rows.buckets != nil
	return s.run.pins == nil && (metersRows || s.filing != nil && s.rows.MayMove() || s.passes != nil || s.relied != nil || s.narrowed != nil)
}

// outcome is that of a read that has no more to give.
func (s *source) outcome() error {
	_, err := s.rows.Outcome() // endRead takes the gaps
	if err == nil && s.run.pins == nil {
		err = s.check()
	} else if err == nil && s.run.pins.Forgone() != "" {
		err = s.checkForgone()
	}
	if isSuspect(err) && s.request.Partial && !s.mayStartOver() {
		s.doubted = s.allAsGaps(err)
		return nil
	}
	return err
}

func isSuspect(err error) bool { return errors.Is(err, errSuspect) || errors.Is(err, read.ErrMoved) }

func (s *source) check() (err error) {
	if s.fallsShort() || s.relied != nil && s.hasNewSharedMeters() || s.narrowed != nil && s.hasNewFeeders() {
		return errSuspect
	}
	if f := s.filing; f != nil && s.rows.MayMove() {
		f.leaveOut(spansOf(s.rows.Gaps()))
		// A read that could not remember all its meters is upset by a copy, even if nothing is deleted.
		s.doubted, err = f.confirm(s.rows.Forgot() && s.rows.HasUniqueIDs())
	}
	if f := s.passes.filing(s); f != nil && err == nil {
		var down []scan.Gap
		down, err = f.confirm(false)
		s.doubted = append(s.doubted, down...)
	}
	return err
}

// hasNewSharedMeters reports whether keepers may have judged a meter by one feeder, while it had rows on another too.
// A meter's entry is saved before its first point there, and is never removed. Its readings can be, so what they are now excuses nothing.
func (s *source) hasNewSharedMeters() bool {
	now := s.run.sharedMeters(s.request.Spans, &s.listsCharged[1])
	return now.All || slices.ContainsFunc(now.Keys, func(key string) bool { return !s.relied.Has(key) })
}

func (s *source) hasNewFeeders() bool {
	now, known := s.run.feedersOf(s.near, s.request.Spans)
	return !known || !slices.Equal(now, *s.narrowed)
}

// conclude ends a read whose reader has all the rows that it wants.
func (s *source) conclude() {
	if s.rows == nil || !s.streaming || s.lacksCopies() {
		return // what has been given was sure
	}
	if s.rows.Close(); s.filing != nil {
		s.filing.leaveOutSilent(s.rows.Opened())
	}
	s.endRead(s.outcome())
}
