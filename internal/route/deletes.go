package route

import (
	"meterline/internal/keys"
	"meterline/internal/protocol"
)

// maxErased bounds the deleted meters that are named one by one.
const maxErased = 1024

// Deletes learns from a listing whether its keys and times have had a delete, or a step of retention, since an earlier one.
// The zero value is for the first listing.
type Deletes struct {
	// Meters are the single meters that have had one. Others says that any other may have.
	Meters map[string]bool
	Others bool
	// eras ascend, and are those in which the keys were listed. wasIn is those of the earlier listing.
	eras, wasIn []era
}

type era struct {
	span keys.Span
	protocol.Era
}

// Later returns the Deletes for another listing of the same keys, or of some of them.
func (d *Deletes) Later() Deletes { return Deletes{Meters: map[string]bool{}, wasIn: d.eras} }

// None reports whether there has surely been no delete.
func (d *Deletes) None() bool { return !d.Others && len(d.Meters) == 0 }

func (d *Deletes) note(f *frame) {
	span := f.selection.Span
	if n := len(d.eras); n > 0 && d.eras[n-1].Era == f.at.Era {
		d.eras[n-1].span.End = span.End
	} else {
		d.eras = append(d.eras, era{span, f.at.Era})
	}
	for len(d.wasIn) > 0 && !span.Start.Less(d.wasIn[0].span.End) {
		d.wasIn = d.wasIn[1:]
	}
	for i := 0; i < len(d.wasIn) && d.wasIn[i].span.Overlaps(span); i++ {
		d.noteErasures(d.wasIn[i].Era, f)
	}
}

func (d *Deletes) noteErasures(was protocol.Era, f *frame) {
	if now := f.at.Era; now.Epoch != was.Epoch || now.Branch != was.Branch || now.Deletion < was.Deletion {
		d.Others = true
	}
	for _, e := range f.erasures {
		switch {
		case e.Index <= was.Deletion:
		case e.Meter == "" || len(d.Meters) == maxErased:
			d.Others = true
		default:
			d.Meters[e.Meter] = true
		}
	}
}
