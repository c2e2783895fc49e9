package query

import (
	"errors"
	"slices"

	"meterline/internal/points/digest"
)

// Every answer has one ending, also if its reader stops early. It is not whole until all that its read relied on has been checked again.

// outcome is that of a read that has no more to give.
func (s *source) outcome() error {
	err := s.rows.Query.Err()
	for _, check := range []func() error{s.confirmEnough, s.confirmShared, s.confirmPlaces, s.confirmFiling, s.confirmPasses, s.confirmSpread} {
		if err == nil {
			err = check()
		}
	}
	if errors.Is(err, errRefiled) && s.request.Partial && (s.streaming || s.reads >= s.mostReads()) {
		s.doubted = s.allAsGaps(err)
		return nil
	}
	return err
}

// conclude ends a read whose reader has all the rows that it wants.
func (s *source) conclude() {
	if s.rows == nil || !s.streaming {
		return // what has been given was sure
	}
	if s.rows.conclude(); s.filing != nil {
		s.filing.leaveOutSilent(s.rows.Opened())
	}
	s.endRead(s.outcome())
}

func (s *source) confirmShared() error {
	switch {
	case s.relied == nil || s.fleet != nil:
		return nil
	case s.steps != nil && s.steps.retake != nil:
		return s.steps.retake.finish()
	}
	return s.confirm()
}

// confirmPlaces fails if the read was narrowed to some meters' feeders, and they have come to another.
func (s *source) confirmPlaces() error {
	if s.narrowed == nil {
		return nil
	}
	if now, known := s.run.feedersOf(s.near, s.request.Spans); !known || !slices.Equal(now, *s.narrowed) {
		return errRefiled
	}
	return nil
}

func (s *source) confirmFiling() (err error) {
	if s.filing == nil || !s.rows.SharesIDs() {
		return nil
	}
	s.filing.leaveOut(spansOf(s.rows.Gaps()))
	s.filing.heedsCopies = s.rows.Forgot() && s.rows.HasUniqueIDs()
	// An answer that can still be read again takes no such liberty.
	s.filing.sparesFresh = (s.streaming || s.reads >= maxReads) && !s.rows.HasUniqueIDs() && digest.KindOf(s.request.Digest) != digest.Totals
	s.doubted, err = s.filing.confirm()
	return err
}
