package query

import (
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
)

// Nothing on a feeder shows that a meter is also on another. A read may rely on the directory's list of such meters, so that keepers can
// finish all others by themselves. Its answer is then held back until a second list confirms the first.

// ReliedBytes of an answer are held back for that, unless it cannot be made in any other way. Only tests change it.
var ReliedBytes = 32 << 20

var (
	errMeterMoved  = fmt.Errorf("%w: a meter came to another feeder", read.ErrMoved)
	errUnconfirmed = fmt.Errorf("%w: the directory cannot tell which meters are on several feeders", read.ErrMoved)
	errHoldsMuch   = fmt.Errorf("%w: the answer is too long to hold back", read.ErrMoved)
)

// rely returns the meters that are on several of a request's feeders, or all if the read is not to rely on the directory.
func (s *source) rely(request *read.Request) sharedMeters {
	if s.relied == nil && !s.untrusted && s.reads < maxReads {
		shared := s.run.sharedMeters(request.Spans, &s.listsCharged[0])
		if s.untrusted = shared.All; !shared.All {
			s.relied = &shared
		}
	}
	if s.relied == nil {
		return sharedMeters{SeriesSet: digest.SeriesSet{All: true}}
	}
	return *s.relied
}

// spareListing has a total look into only the meters that are on several feeders, so that the others' names never leave the keepers.
// That is for a census that has been too large, and for an increase of every feeder. It is not for rows of each meter, which stream and bring their names anyway.
func (s *source) spareListing(request *read.Request) {
	switch spec := request.Digest; {
	case request.Partial:
		return
	case request.TakesCensus() && !spec.Absences:
		if request.YieldsCensus = s.reads == 1; !s.manyMeters {
			return
		}
	case !spec.Absences || !readsAll(request) || s.steps == nil && spec.Group == digest.EachMeter:
		return
	}
	if shared := s.rely(request); !shared.All && (!shared.crowded || s.manyMeters) {
		request.Known, s.fleet = &read.Known{Meters: shared.Keys}, &fleet{source: s, ledger: newLedger()}
	} else if !s.judgesMeters() {
		s.relied = nil
	}
}

// judgesMeters reports whether a read that does not rely on the directory would hold a row of every meter.
func (s *source) judgesMeters() bool { return s.steps != nil && s.steps.steps.JudgesMeters() }

// giveUpRelying begins the read again in a way that can stream.
func (s *source) giveUpRelying() {
	s.rows.Close()
	if s.endRead(errHoldsMuch) {
		s.read()
	}
}

// confirm fails if keepers may have judged a meter by one feeder, while it had rows on another too.
// A meter's entry is saved before its first point there, and is never removed. Its readings can be, so what they are now excuses nothing.
func (s *source) confirm() error {
	now := s.run.sharedMeters(s.request.Spans, &s.listsCharged[1])
	if now.All {
		return errUnconfirmed
	}
	if slices.ContainsFunc(now.Keys, func(key string) bool { return !s.relied.Has(key) }) {
		return errMeterMoved
	}
	return nil
}

// distrusts reports whether a read's error leaves the next no reason to rely on the directory.
func (s *source) distrusts(err error) bool {
	return errors.Is(err, errHoldsMuch) || errors.Is(err, errUnconfirmed) || errors.Is(err, errMeterMoved) && !s.judgesMeters()
}
