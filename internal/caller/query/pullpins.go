package query

import (
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
)

// A pull that loses its pins reads on as one of a single feeder does, with second answers. Its cursor still goes only as far as the pins.
// What it can then get wrong is a reading that changes feeder meanwhile, so it looks for those at its end.

func (p *Pull) pin() error {
	_, err := p.run.pin(p.within, false, func() footprint { return footprint{spans: p.feeders} })
	if err == nil {
		p.run.pins.Forgoable = true
	}
	return err
}

// isPinned reports whether all points so far have come from pins.
func (p *Pull) isPinned() bool { return p.run.pins != nil && p.run.pins.Forgone() == "" }

func (p *Pull) markAfter(part *pulledPart) changes.Mark {
	if p.isPinned() {
		return part.after
	}
	return part.ifUnpinned
}

// checkForgone lets go of the pins that are left. Deletes of meters with one feeder pass, since the second answers have given those.
func (p *Pull) checkForgone() error {
	pins := p.run.pins
	p.run.unpin()
	_, err := (&filing{run: &p.run, within: p.within, marks: pins.Marks()}).confirm(false)
	if isSuspect(err) {
		return fmt.Errorf("%w: readings may have been filed under another feeder during the pull, which had lost its pins: %s", route.ErrUnavailable, pins.Forgone())
	}
	return err
}
