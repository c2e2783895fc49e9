package route

import (
	"fmt"
	"maps"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// registration does all that must come before the first point of a meter under a feeder:
//
//  1. It writes the directory entry.
//  2. It then reads the meter's entries, unless it hears that this was the first.
//     Of two writers with two feeders, at least one finds the other.
//  3. It tells each of those feeders of this one, and this one of them.
//
// The last two are only for a cluster that skips the directory.
// Each step is safe to repeat, so a writer that dies leaves nothing to mend.
type registration struct {
	env    *env
	pieces []*piece
	// entries are those to look up.
	entries []string
	// The steps, of which one is under way. Each write has a writer of its own, as it may share a range with the points.
	listing *rounds
	lookUp  *lookUp
	alarm   *alarm
	telling *rounds
	// rows are what is to be told. trouble is why the last look-up failed.
	rows    *batch.Builder
	trouble string
	failure error
}

// register lets the pieces whose leaders have asked for it go again, once their meters are registered.
func (r *rounds) register() {
	if g := r.registration; g != nil {
		done := g.step()
		if r.fail(g.failure); !done {
			return
		}
		for _, p := range g.pieces {
			p.unregistered, p.registered = nil, p.askedAt
			p.tried, p.nextAt, p.relayed = nil, 0, false
		}
		g.close()
		r.registration = nil
	}
	var pieces []*piece
	for _, p := range r.pieces {
		if p.unregistered != nil {
			pieces = append(pieces, p)
		}
	}
	if len(pieces) == 0 {
		return
	}
	entries := new(batch.Builder)
	for _, p := range pieces {
		addEntries(entries, p.batch, p.unregistered)
	}
	g := &registration{env: r.env, pieces: pieces, listing: newRepeatable(r.env, whereabouts.Points, entries)}
	if r.registration = g; slices.ContainsFunc(pieces, func(p *piece) bool { return p.notify }) {
		g.listing.onSaved = g.noteListed
	}
	if g.step() {
		r.env.stepAgain()
	}
}

// newRepeatable begins a write that does no harm if it is saved twice.
func newRepeatable(env *env, kind whereabouts.Kind, points *batch.Builder) *rounds {
	r := &rounds{repeatable: true, kind: kind}
	r.init(env, points)
	return r
}

// addEntries adds the directory entries of the series at the given positions in a batch.
func addEntries(entries *batch.Builder, points batch.Batch, positions []uint32) {
	slices.Sort(positions)
	positions = slices.Compact(positions)
	var entry []byte
	reader := points.Reader()
	for i := uint32(0); len(positions) > 0 && reader.Next(); i++ {
		if i == positions[0] {
			positions, entry = positions[1:], keys.AppendDirectoryEntry(entry[:0], reader.Series())
			entries.Add(entry, 0, 0)
		}
	}
}

// noteListed keeps the entries of a saved piece whose meters may have others.
func (g *registration) noteListed(p *piece, _ *cluster.Route, result *protocol.WriteResult) {
	keep := func(i int) { g.entries = append(g.entries, g.listing.points.Key(i).Series) }
	if !result.Sifted {
		for i := p.from; i < p.to; i++ {
			keep(i)
		}
	}
	for _, at := range result.Familiar {
		if i := p.from + int(at); i < p.to {
			keep(i)
		}
	}
}

func (g *registration) step() (done bool) {
	if g.listing != nil {
		if !g.finish(g.listing) {
			return false
		}
		g.listing.close()
		if len(g.entries) == 0 {
			g.listing = nil
			return true
		}
		slices.Sort(g.entries)
		g.listing, g.lookUp = nil, newLookUp(g.env, g.entries, true)
	}
	if g.lookUp != nil && !g.stepLookUp() {
		return false
	}
	if g.alarm != nil {
		if done, g.failure = g.alarm.step(g.env); !done {
			return false
		}
		g.alarm = nil
	}
	if g.rows.Len() == 0 {
		return true
	}
	if g.telling == nil {
		g.telling = newRepeatable(g.env, whereabouts.Notice, g.rows)
	}
	return g.finish(g.telling)
}

func (g *registration) finish(write *rounds) bool {
	write.step(true)
	g.failure = write.failure
	return write.complete()
}

func (g *registration) stepLookUp() (done bool) {
	l := g.lookUp
	if !l.step(g.env) {
		return false
	}
	l.scan.close()
	if g.failure = l.query.err; g.failure != nil {
		return false
	}
	if gap := l.unread(); gap != nil {
		g.trouble, g.lookUp = gap.Reason, newLookUp(g.env, g.entries, true)
		g.env.due(g.env.now + seatPatience)
		return false
	}
	// Where the directory has lost entries, a meter may be anywhere, and its ranges must stop saying otherwise.
	if len(l.query.losses) > 0 {
		g.alarm = &alarm{losses: slices.Collect(maps.Keys(l.query.losses)), progress: &g.env.router.alarmed}
	}
	for _, gap := range l.query.gaps {
		for _, entry := range g.entries {
			if meter, feeder, _, _ := keys.Cut([]byte(entry)); gap.Span.Overlaps(keys.Under(keys.FirstID(entry))) {
				l.add(feeder, meter, feeder)
			}
		}
	}
	g.lookUp, g.rows = nil, l.rows
	return true
}

func (g *registration) explain(cause error) error {
	switch {
	case g.listing != nil:
		return fmt.Errorf("listing new meters in the directory: %w", g.listing.explain(cause))
	case g.lookUp != nil:
		for _, l := range g.lookUp.scan.legs[:min(1, len(g.lookUp.scan.legs))] {
			if l.giveUp(); len(l.complaints) > 0 || g.trouble == "" {
				g.trouble = l.gap.Reason
			}
		}
		return fmt.Errorf("looking new meters up in the directory: %w: %s", cause, g.trouble)
	case g.alarm != nil && g.alarm.wave != nil:
		return fmt.Errorf("telling every range that the directory has lost entries: %w", g.alarm.wave.explain(cause))
	case g.telling != nil:
		return fmt.Errorf("telling a meter's other feeders of its new one: %w", g.telling.explain(cause))
	}
	return cause
}

func (g *registration) close() {
	if g.lookUp != nil {
		g.lookUp.scan.close()
	}
	if g.alarm != nil {
		g.alarm.close()
	}
	for _, write := range []*rounds{g.listing, g.telling} {
		if write != nil {
			write.close()
		}
	}
}
