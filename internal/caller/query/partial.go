package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
)

// PartialError ends an answer that lacks some keys.
type PartialError struct {
	// Missing has at least one gap.
	Missing []Gap
}

// Gap is an interval of keys that could not be read in full.
type Gap struct {
	// From and To bound the interval, From <= key < To, in words such as `feeder "14" meter "8812"`.
	From string `json:"from"`
	To   string `json:"to"`
	// Directory means that the list of a meter's feeders could not be read, so any of its points may be missing.
	Directory bool `json:"directory"`
	// Lost means that the answer has what the cluster holds of these keys, but that some points
	// may have gone in an accepted loss. See Client.Losses.
	Lost bool `json:"lost"`
	// Reason names the range, the nodes that were asked, and what they said.
	Reason string `json:"reason"`
}

// NewPartialError puts gaps into words.
func NewPartialError(gaps []scan.Gap) *PartialError {
	e := &PartialError{Missing: make([]Gap, len(gaps))}
	for i, gap := range gaps {
		e.Missing[i] = Gap{
			From:      gap.Span.Start.String(),
			To:        gap.Span.End.String(),
			Directory: directory.Contains(gap.Span.Start),
			Lost:      gap.Lost,
			Reason:    gap.Reason,
		}
	}
	return e
}

func (g Gap) String() string { return fmt.Sprintf("[%s, %s): %s", g.From, g.To, g.Reason) }

func (e *PartialError) Error() string {
	const shown = 3
	var text strings.Builder
	text.WriteString("partial answer")
	for _, gap := range e.Missing[:min(len(e.Missing), shown)] {
		fmt.Fprintf(&text, "; missing %s", gap)
	}
	if more := len(e.Missing) - shown; more > 0 {
		fmt.Fprintf(&text, "; and %d more", more)
	}
	return text.String()
}

// LossOnly takes the end of a partial answer, and fails unless every range was read.
func LossOnly(err error) (lossy bool, _ error) {
	if partial, ok := errors.AsType[*PartialError](err); ok {
		if at := slices.IndexFunc(partial.Missing, func(gap Gap) bool { return !gap.Lost }); at >= 0 {
			return false, fmt.Errorf("%w: cannot read %s", route.ErrUnavailable, partial.Missing[at])
		}
		return true, nil
	}
	return false, err
}
