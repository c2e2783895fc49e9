package route

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// registration does all that must come before the first point of a meter under a feeder:
//
//  1. It writes the directory entry.
//  2. It then reads the meter's entries, unless it hears that this was the first.
//     Of two writers with two feeders, at least one finds the other.
//  3. It has those of the feeders that are joined to this one yield their turns. See package turns.
//  4. If the cluster skips the directory, it tells each of them of this one, and this one of them.
//
// A meter that has lost its turn is registered again.
// Each step is safe to repeat, so a writer that dies leaves nothing to mend.
type registration struct {
	env    *env
	rounds *rounds
	pieces []*piece
	// notify and ids are the most that any of their leaders has asked for.
	notify bool
	ids    declared.IDs
	// entries are those to look up.
	entries []string
	// offering comes before the steps of a wave's, and leaves them the entries for which gatherers have not done all. It began at beganAt.
	offering scatter
	beganAt  time.Duration
	// The steps, of which one is under way. Each write has a writer of its own, as it may share a range with the points.
	listing   *rounds
	lookUp    *lookUp
	yielding  *Erase
	alarm     *alarm
	telling   *rounds
	tookTurns bool
	// rows are what is to be told. trouble is why the last look-up failed.
	rows    *batch.Builder
	trouble string
	failure error
}

// register lets the pieces whose leaders have asked for it go again, once their meters are registered.
func (r *rounds) register() {
	if g := r.registration; g != nil {
		done := g.step() || r.wave != nil && r.wave.cutsShort(g)
		if r.fail(g.failure); !done {
			return
		}
		// Another piece that was asked before these yields would register in vain, and take the turns back. Two would do so for ever.
		for _, p := range r.pieces {
			if g.tookTurns && p.unregistered != nil {
				p.unregistered, p.tried, p.nextAt, p.relayed = nil, nil, 0, false
			}
		}
		for _, p := range g.pieces {
			p.unregistered, p.registered, p.returning = nil, p.askedAt, r.wave != nil
			if p.tried, p.nextAt, p.relayed = nil, 0, false; r.looksUp(p) {
				p.proviso.lapsed = true
			}
		}
		g.close()
		r.registration = nil
	}
	var pieces []*piece
	for _, p := range r.pieces {
		if p.unregistered != nil && (p.after == nil || p.after.settled || p.after.unregistered != nil) {
			pieces = append(pieces, p)
		}
	}
	if len(pieces) == 0 || r.wave != nil && r.wave.awaitsRefusals(len(pieces)) {
		return
	}
	entries := new(batch.Builder)
	for _, p := range pieces {
		addEntries(entries, p.batch, p.unregistered)
	}
	g := &registration{env: r.env, rounds: r, pieces: pieces, ids: declared.IDsPerFeeder, listing: newRepeatable(r.env, whereabouts.Points, entries)}
	for _, p := range pieces {
		g.notify, g.ids = g.notify || p.notify, joinsMore(g.ids, p.ids)
	}
	if r.registration, r.tries = g, r.tries+1; g.notify || g.ids != declared.IDsPerFeeder {
		g.listing.onSaved = g.noteListed
	}
	if g.beganAt = r.env.now; r.wave != nil && r.wave.gathersEntries() {
		g.offering = scatter{env: r.env, rounds: g.listing, timeout: longestWave, undecided: true, begun: true, listing: g}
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
	for _, i := range familiarIn(p, result) {
		g.entries = append(g.entries, g.listing.points.Key(i).Series)
	}
}

func (g *registration) step() (done bool) {
	if !g.offering.step(true) {
		g.failure = g.listing.failure
		return false
	}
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
		g.listing, g.lookUp = nil, g.newLookUp()
	}
	if g.lookUp != nil && !g.stepLookUp() {
		return false
	}
	if y := g.yielding; y != nil {
		y.Step(g.env.now)
		if g.env.wake, g.failure = min(g.env.wake, y.wake), y.Err(); !y.Done() || g.failure != nil {
			return false
		}
		g.yielding, g.tookTurns = nil, true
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

func (g *registration) newLookUp() *lookUp {
	return (&lookUp{entries: g.entries, ids: g.ids, tells: g.notify, mutual: true}).begin(g.env)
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
		g.trouble, g.lookUp = gap.Reason, g.newLookUp()
		g.env.due(g.env.now + seatPatience)
		return false
	}
	// Where the directory has lost entries, a meter may be anywhere, and its ranges must stop saying otherwise.
	if len(l.query.losses) > 0 && g.notify {
		g.alarm = &alarm{losses: slices.Collect(maps.Keys(l.query.losses)), progress: &g.env.router.alarmed}
	}
	if wave := g.rounds.wave; wave != nil && len(l.query.gaps) > 0 {
		wave.bar(0, g.rounds.points.Search(keys.EmptyFeeder.End)) // only their senders know whether they were looked up
	}
	for _, gap := range l.query.gaps {
		for _, entry := range g.entries {
			if meter, feeder, _, _ := keys.Cut([]byte(entry)); gap.Span.Overlaps(keys.Under(keys.FirstID(entry))) {
				if l.add(feeder, meter, feeder); gap.WrittenOff() {
					l.join(feeder, meter, emptyID)
				}
			}
		}
	}
	if spans := g.planTurns(l.joins); len(spans) > 0 {
		request := protocol.EraseRequest{Spans: spans, Yield: &protocol.Claimant{Tries: g.rounds.tries, Writer: g.rounds.writer.id}}
		g.yielding = g.env.router.Erase(g.env.net, request, g.env.deadline-g.env.now+2*verdictTime)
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
	case g.yielding != nil && !g.yielding.Done():
		return fmt.Errorf("asking a meter's other feeders for the turn to write it: %w: %s", cause, g.yielding.parts[0].describe())
	case g.alarm != nil && g.alarm.wave != nil:
		return fmt.Errorf("telling every range that the directory has lost entries: %w", g.alarm.wave.explain(cause))
	case g.telling != nil:
		return fmt.Errorf("telling a meter's other feeders of its new one: %w", g.telling.explain(cause))
	}
	return cause
}

func (g *registration) close() {
	g.offering.close()
	if g.lookUp != nil {
		g.lookUp.scan.close()
	}
	if g.yielding != nil {
		g.yielding.Close(nil)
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
