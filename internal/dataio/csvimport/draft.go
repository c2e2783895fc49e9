package csvimport

import (
	"slices"
	"sync/atomic"

	"meterline/internal/points/keys"
)

// A draft's points take up to draftPointBytes each beside their channels, and about maxDraftBytes in all.
const maxDraftBytes, draftPointBytes = 3 << 20, 80

// A draft is a block's rows after its first, as a copy of the reader has read them on another core.
// The copy gives up at anything that calls for a note or an error, and leaves that block to the reader.
type draft struct {
	// It took the reader to have this source and decimal mark after this line.
	line    int
	source  keys.Series
	numbers numberParser

	points crate
	// end is the copy after the last row, or nil if there is no draft.
	end *reader
}

// drafter makes drafts from a copy that may be some blocks old. That is only more doubtful of names.
type drafter struct{ model atomic.Pointer[reader] }

// mayDraft reports whether a row depends on earlier ones only in ways that fits and adopt see to.
// Local times, periods and some side columns are judged by the whole of their series.
func (r *reader) mayDraft() bool {
	return !r.local && !r.slotted && !r.clock.sawLocal && !slices.ContainsFunc(r.sides, sideColumn.remembers) && !r.options.PeriodEdge.chosen() &&
		r.report.Rows > 0 && !r.guard.leadingCopies
}

func (d *drafter) follow(r *reader) {
	var model *reader
	if r.mayDraft() {
		model = new(*r)
	}
	d.model.Store(model)
}

func (d *drafter) prepare(b *block) {
	if model := d.model.Load(); model != nil {
		b.draft.read(new(*model), b)
	}
}

func (d *draft) read(r *reader, b *block) {
	noted, room, options := false, maxDraftBytes, *r.options
	options.Note = func(string) { noted = true }
	r.options, r.readings, r.moments = &options, nil, make([]timedReadings, 1)
	r.clock.sink = func(line int, series *keys.Series, at int64, value float64) error {
		d.points.add(line, series, at, value)
		room -= draftPointBytes + len(series.Channel)
		return nil
	}
	d.points.reset()
	d.line, d.numbers, r.report = 0, r.numbers, Report{Rows: 1}
	for row, err := range b.all {
		switch {
		case row.blank():
		case err != nil || len(row.cells) < r.minWidth:
			return
		case d.line == 0:
			r.source = r.sourceOf(row.cells)
			d.line, d.source = row.line, r.source
		case r.parse(row) != nil || r.moments[0].at.local || r.deliver(row.line) != nil || r.deliverSequels(row) != nil || noted || room < 0:
			return
		}
	}
	d.end = r
}

// fits reports whether the draft goes on from where a reader stands, which has just delivered a line.
func (d *draft) fits(r *reader, line int) bool {
	return d.end != nil && d.line == line && d.source == r.source && d.numbers == r.numbers && r.mayDraft()
}

func (r *reader) adopt(d *draft) error {
	end := d.end
	r.source, r.numbers, r.longest = end.source, end.numbers, r.longest.atLeast(end.longest)
	r.ids.feedersUnmerged = r.ids.feedersUnmerged || end.ids.feedersUnmerged
	r.ids.channelsUnmerged = r.ids.channelsUnmerged || end.ids.channelsUnmerged
	r.report.Rows += end.report.Rows - 1
	r.report.Points += end.report.Points
	r.report.EmptyCells += end.report.EmptyCells
	return r.conveyor.addAll(&d.points)
}
