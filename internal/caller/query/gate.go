package query

import (
	"context"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Attributes and exchanges can lack some while their own ranges have no mark. An accepted loss leaves a doubt in the declarations
// in place of its marks, and a restore holds none of their keys. So every answer that gives them, or selects by them, passes this gate.

// lookAgainAfter is far less than it takes to lose a range, accept that, and lift its marks.
const lookAgainAfter = time.Second

// gate turns such doubts of one space of records into gaps.
type gate struct {
	run     *run
	space   keys.Span
	partial bool
	// facts are the declarations as the answer began. lookedAt is when they were last read.
	facts    declared.Facts
	lookedAt time.Duration
	gaps     []scan.Gap
}

// SignHeld reports whether an unfinished restore holds one of the signs of package restoring. From version 7 on, it asks one range.
func SignHeld(ctx context.Context, host Host, sign keys.Span) (bool, error) {
	held, unread, err := (&run{host: host, ctx: ctx}).readSign(sign)
	if err == nil && unread != nil {
		err = unread.AsError()
	}
	return held, err
}

// readSign takes any mark in the directory for every sign before version 7, since a restore by release 0.6.0 holds none.
func (r *run) readSign(sign keys.Span) (held bool, unread *scan.Gap, err error) {
	held, unread, err = r.readMarks(sign, keys.MinTime, keys.MaxTime) // the reply also tells the version
	if format.Require(r.host.Router(), format.V7{}.Version()) == nil {
		return held, unread, err
	}
	// The directory's entries have time 0, so these reads give none.
	for _, times := range [...][2]int64{{1, keys.MaxTime}, {keys.MinTime, 0}} {
		if !held && unread == nil && err == nil {
			held, unread, err = r.readMarks(keys.Space(keys.SpaceDirectory), times[0], times[1])
		}
	}
	return held, unread, err
}

func (r *run) readMarks(span keys.Span, from, to int64) (held bool, unread *scan.Gap, err error) {
	rows := r.readWhatIsLeft(read.Request{Spans: []keys.Span{span}, From: from, To: to})
	_ = rows.Drain() // its error and its gaps are taken apart
	gaps, err := rows.Outcome()
	for _, gap := range gaps {
		if held = held || gap.Unfilled != nil; !gap.Lost {
			unread = &gap
		}
	}
	return held, unread, err
}

// openGate comes before the first read of the space. It fails for a gap, unless the answer may be partial.
func (r *run) openGate(space keys.Span, partial bool) (*gate, error) {
	g := &gate{run: r, space: space, partial: partial}
	if g.facts = g.lookAtDeclarations(); g.facts.Denial != nil {
		return g, g.facts.Denial
	} else if len(g.gaps) > 0 {
		return g, g.pass()
	}
	switch held, unread, err := r.readSign(restoring.Sign(space)); {
	case err != nil:
		return g, err
	case held:
		g.doubt("a restore that brings some is unfinished; finish it, or give it up with `meterline loss resent --all`")
	case unread != nil:
		g.doubt("it is not known whether a restore has yet to bring some; " + unread.Reason)
	}
	return g, g.pass()
}

func (g *gate) lookAtDeclarations() declared.Facts {
	g.lookedAt = g.run.host.Now()
	facts, spent := g.run.host.Declarations(g.run.ctx)
	if g.run.shared.Add(spent); facts.Unread {
		g.doubt("the declarations cannot be read, which say whether a loss may have taken some; see `meterline status`")
	} else if facts.Unsure {
		g.doubt("an accepted loss may have taken some; give them again, and run `meterline declare confirm`")
	}
	return facts
}

func (g *gate) doubt(reason string) {
	g.gaps = scan.AddGap(g.gaps, scan.Gap{Span: g.space, Lost: true, Reason: reason}, true)
}

// pass follows each read of the space, and takes the gaps that it has met. It fails as openGate does.
func (g *gate) pass(met ...scan.Gap) error {
	for _, gap := range met {
		g.gaps = scan.AddGap(g.gaps, gap, true)
	}
	if len(g.gaps) == 0 && g.run.host.Now() >= g.lookedAt+lookAgainAfter {
		g.lookAtDeclarations()
	}
	if g.partial || len(g.gaps) == 0 {
		return nil
	}
	return g.gaps[0].AsError()
}

// end is pass for the last read of a listing. It returns a *PartialError for the gaps of one that may be partial.
func (g *gate) end(err error, met []scan.Gap) error {
	if err == nil {
		err = g.pass(met...)
	}
	return outcomeOf(err, g.gaps)
}
