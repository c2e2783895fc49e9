package store

import (
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Measuring a run that sticks out takes divisions, and a feeder's scan has thousands
// of such runs. So after the first few, one stands for the next several. The stride
// is prime, lest it fall in step with a meter's channels.
const exactCuts, cutStride = 16, 13

// tally estimates how many of a piece's points lie in the selected times.
type tally struct {
	points int
	// cuts counts the runs that stick out, and inside is the selected points of the last one measured.
	cuts, inside int
}

// add takes a run of count points.
func (t *tally) add(r *run.Run, count int, sel *keys.Selection) {
	if sel.From <= r.First && r.Last < sel.To {
		t.points += count
		return
	}
	if t.cuts++; t.cuts <= exactCuts || t.cuts%cutStride == 0 {
		t.inside = r.CountBetween(sel.From, sel.To)
	}
	t.points += min(t.inside, count)
}
