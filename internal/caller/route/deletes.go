package route

import (
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// maxErased bounds the deleted meters that are named one by one.
const maxErased = 1024

// Deletes learns from a listing whether its keys and times have had a delete, or a step of retention, since an earlier one.
// Only keys of the empty feeder name those. The zero value is for the first listing.
type Deletes struct {
	// Meters are the single meters that have had one. Others says that any other may have.
	Meters map[string]bool
	Others bool
	// Horizon, unless zero, is the time before which retention has taken points. That is not among the two above.
	Horizon int64
	// Backdated says that a point before the end of the listing's times may have been written since.
	Backdated bool
	// eras ascend, and are those in which the keys were listed. wasIn is those of the earlier listing.
	eras, wasIn []era
}

type era struct {
	span keys.Span
	protocol.Bookmark
}

// Later returns the Deletes for another listing of the same keys, or of some of them.
func (d *Deletes) Later() Deletes { return Deletes{Meters: map[string]bool{}, wasIn: d.eras} }

func (d *Deletes) note(f *frame) {
	span := f.selection.Span
	if n := len(d.eras); n > 0 && d.eras[n-1].Bookmark == f.at && d.eras[n-1].span.End == span.Start {
		d.eras[n-1].span.End = span.End
	} else {
		d.eras = append(d.eras, era{span, f.at})
	}
	for len(d.wasIn) > 0 && !span.Start.Less(d.wasIn[0].span.End) {
		d.wasIn = d.wasIn[1:]
	}
	listed := span.Start
	for i := 0; i < len(d.wasIn) && d.wasIn[i].span.Overlaps(span); i++ {
		was := &d.wasIn[i]
		d.noteErasures(was.Era, f)
		d.Backdated = d.Backdated || f.lastWrite > was.Index || listed.Less(was.span.Start)
		listed = was.span.End
	}
	d.Backdated = d.Backdated || listed.Less(span.End)
}

func (d *Deletes) noteErasures(was protocol.Era, f *frame) {
	if now := f.at.Era; now.Epoch != was.Epoch || now.Branch != was.Branch || now.Deletion < was.Deletion {
		d.Others, d.Backdated = true, true
	}
	for _, e := range f.erasures {
		switch {
		case e.Index <= was.Deletion:
		case e.Horizon > 0:
			d.Horizon = max(d.Horizon, e.Horizon)
		case e.Meter == "" || len(d.Meters) == maxErased:
			d.Others = true
		default:
			d.Meters[e.Meter] = true
		}
	}
}
