package write

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Registration does all that must come before the first point of a meter under a feeder:
//
//  1. It writes the directory entry.
//  2. It then reads the meter's entries, unless it hears that this was the first.
//     Of two writers with two feeders, at least one finds the other.
//  3. It has those of the feeders that are joined to this one yield their turns. See package turns.
//  4. If the cluster skips the directory, it tells each of them of this one, and this one of them.
//
// A meter that has lost its turn is registered again.
// Each step is safe to repeat, so a writer that dies leaves nothing to mend.
type Registration struct {
	job    *Job
	rounds *Rounds
	Pieces []*Piece
	// Notify and ids are the most that any of their leaders has asked for.
	Notify bool
	IDs    declared.IDs
	// entries are those to look up.
	entries  []string
	listings listings
	// offering comes before the other steps, and leaves them the entries for which gatherers have not done all. It began at BeganAt.
	offering Stage
	BeganAt  time.Duration
	// The steps, of which one is under way. Each write has a writer of its own, as it may share a range with the points.
	Listing   *Rounds
	lookUp    *LookUp
	yielding  *Erase
	alarm     *alarm
	telling   *Rounds
	tookTurns bool
	// rows are what is to be told. trouble is why the last look-up failed.
	rows    *batch.Builder
	trouble string
	failure error
}

// Register lets the pieces whose leaders have asked for it go again, once their meters are registered.
func (r *Rounds) Register() {
	if g := r.Registration; g != nil {
		done := g.step() || r.Registrar != nil && r.Registrar.CutsShort(g)
		if r.Fail(g.failure); !done {
			return
		}
		// Another piece that was asked before these yields would register in vain, and take the turns back. Two would do so for ever.
		for _, p := range r.Pieces {
			if g.tookTurns && p.Unregistered != nil {
				p.Unregistered = nil
				p.retryNow()
			}
		}
		for _, p := range g.Pieces {
			p.listings.add(g.listings)
			if p.Unregistered, p.Registered = nil, p.AskedAt; r.Registrar != nil {
				p.Return()
			}
			if p.retryNow(); r.looksUp(p) {
				p.proviso.lapsed = true
			}
		}
		g.close()
		r.Registration = nil
	}
	var pieces []*Piece
	for _, p := range r.Pieces {
		if p.Unregistered != nil && (p.after == nil || p.after.IsSettled() || p.after.Unregistered != nil) {
			pieces = append(pieces, p)
		}
	}
	if len(pieces) == 0 || r.Registrar != nil && r.Registrar.AwaitsRefusals(len(pieces)) {
		return
	}
	entries := new(batch.Builder)
	for _, p := range pieces {
		addEntries(entries, p.Batch, p.Unregistered)
	}
	g := &Registration{job: r.Job, rounds: r, Pieces: pieces, offering: noStage{}, IDs: declared.IDsPerFeeder, Listing: NewRepeatable(r.Job, whereabouts.Points, entries)}
	for _, p := range pieces {
		g.Notify, g.IDs = g.Notify || p.notify, JoinsMore(g.IDs, p.ids)
	}
	r.Registration, r.tries, g.Listing.OnSaved = g, r.tries+1, g.noteListed
	// The gatherers of version 6 pass no fence on.
	g.listings = listings{made: true, unfenced: r.Registrar != nil || format.Require(r.Job.Router, 7) != nil}
	if g.BeganAt = r.Job.Now; r.Registrar != nil {
		g.offering = cmp.Or(r.Registrar.OfferEntries(g), g.offering)
	} else if r.tries == 1 && r.IsPlain() { // a later one is of meters that have moved, whose entries would all come back
		g.offering = cmp.Or(r.Job.writer.gathering.OfferEntries(r.Job, g), g.offering)
	}
	if g.step() {
		r.Job.StepAgain()
	}
}

// NewRepeatable begins a write that does no harm if it is saved twice.
func NewRepeatable(env *Job, kind whereabouts.Kind, points *batch.Builder) *Rounds {
	r := &Rounds{Repeatable: true, Kind: kind}
	r.Init(env, points)
	return r
}

// NewSampling begins to show a sample to its ranges. It is for a cluster that has asked for one.
func NewSampling(env *Job, sample presplit.Sample) *Rounds {
	r := NewRepeatable(env, whereabouts.Sample, sample.Keys)
	format.Put(&r.sampleWeight, protocol.Weight(sample.Weight))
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
func (g *Registration) noteListed(p *Piece, _ *cluster.Route, result *protocol.WriteResult) {
	g.NoteFence(result.Listed)
	var familiar []int
	if g.Notify || g.IDs != declared.IDsPerFeeder {
		familiar = FamiliarIn(p, result)
	}
	for _, i := range familiar {
		g.entries = append(g.entries, g.Listing.Points.Key(i).Series)
	}
	if proxy := g.rounds.Registrar; proxy != nil {
		var alone []string
		slices.Sort(familiar)
		for i := p.From; i < p.To; i++ {
			if _, found := slices.BinarySearch(familiar, i); !found {
				alone = append(alone, g.Listing.Points.Key(i).Series)
			}
		}
		proxy.NoteListed(g, alone)
	}
}

func (g *Registration) step() (done bool) {
	if !g.offering.Step(true) {
		g.failure = g.Listing.Failure
		return false
	}
	if g.Listing != nil {
		if !g.finish(g.Listing) {
			return false
		}
		g.Listing.Close()
		if len(g.entries) == 0 {
			g.Listing = nil
			return true
		}
		g.keepToStride()
		g.listings.familiar = g.IDs != declared.IDsPerFeeder
		slices.Sort(g.entries)
		g.Listing, g.lookUp = nil, g.newLookUp()
	}
	if g.lookUp != nil && !g.stepLookUp() {
		return false
	}
	if y := g.yielding; y != nil {
		y.Step(g.job.Now)
		if g.job.WakeAt, g.failure = min(g.job.WakeAt, y.WakeAt), y.Err(); !y.Done() || g.failure != nil {
			return false
		}
		g.yielding, g.tookTurns = nil, true
	}
	if g.alarm != nil {
		if done, g.failure = g.alarm.step(g.job); !done {
			return false
		}
		g.alarm = nil
	}
	if g.rows.Len() == 0 {
		return true
	}
	if g.telling == nil {
		g.telling = NewRepeatable(g.job, whereabouts.Notice, g.rows)
	}
	return g.finish(g.telling)
}

func (g *Registration) newLookUp() *LookUp {
	return (&LookUp{entries: g.entries, ids: g.IDs, tells: g.Notify, mutual: true}).begin(&g.job.Env)
}

func (g *Registration) finish(write *Rounds) bool {
	write.Step(true)
	g.failure = write.Failure
	return write.Complete()
}

func (g *Registration) stepLookUp() (done bool) {
	l := g.lookUp
	if !l.Step(&g.job.Env) {
		return false
	}
	l.Close()
	if g.failure = l.aside.Failure; g.failure != nil {
		return false
	}
	if gap := l.aside.Unread(); gap != nil {
		g.trouble, g.lookUp = gap.Reason, g.newLookUp()
		g.job.Due(g.job.Now + route.SeatPatience)
		return false
	}
	if l.findsOthers && !slices.ContainsFunc(g.entries, func(entry string) bool { return !l.IsAlone(entry) }) {
		g.listings.familiar = false // the directory's leader could not tell, or the entry was a repeat
	}
	// Where the directory has lost entries, a meter may be anywhere, and its ranges must stop saying otherwise.
	if len(l.aside.Losses) > 0 && g.Notify {
		g.alarm = &alarm{losses: slices.Collect(maps.Keys(l.aside.Losses)), progress: &g.job.writer.alarmed}
	}
	if proxy := g.rounds.Registrar; proxy != nil && len(l.aside.Gaps) > 0 {
		proxy.Bar(0, g.rounds.Points.Search(keys.EmptyFeeder.End)) // only their senders know whether they were looked up
	} else if proxy != nil {
		proxy.NoteListed(g, slices.DeleteFunc(slices.Clone(g.entries), func(entry string) bool { return !l.IsAlone(entry) }))
	}
	for _, gap := range l.aside.Gaps {
		for _, entry := range g.entries {
			if meter, feeder, _, _ := keys.Cut([]byte(entry)); gap.Span.Overlaps(keys.Under(keys.FirstID(entry))) {
				if l.add(feeder, meter, feeder); gap.WrittenOff() {
					l.join(feeder, meter, emptyID)
				}
			}
		}
	}
	if spans, from := g.planTurns(l.joins); len(spans) > 0 {
		request := protocol.EraseRequest{Spans: spans, Yield: &protocol.Claimant{Tries: g.rounds.tries, Writer: g.rounds.Identity.ID}}
		g.yielding = g.job.writer.Erase(g.job.Net, request, g.job.Deadline-g.job.Now+2*verdictTime)
		g.yielding.onsets = from
	}
	g.lookUp, g.rows = nil, l.rows
	return true
}

func (g *Registration) explain(cause error) error {
	switch {
	case g.Listing != nil:
		return fmt.Errorf("listing new meters in the directory: %w", g.Listing.Explain(g.offering.Explain(cause)))
	case g.lookUp != nil:
		if why, failed := g.lookUp.aside.Scan.GiveUp(); failed || g.trouble == "" {
			g.trouble = why
		}
		return fmt.Errorf("looking new meters up in the directory: %w: %s", cause, g.trouble)
	case g.yielding != nil && !g.yielding.Done():
		return fmt.Errorf("asking a meter's other feeders for the turn to write it: %w: %s", cause, g.yielding.parts[0].describe())
	case g.alarm != nil && g.alarm.telling != nil:
		return fmt.Errorf("telling every range that the directory has lost entries: %w", g.alarm.telling.Explain(cause))
	case g.telling != nil:
		return fmt.Errorf("telling a meter's other feeders of its new one: %w", g.telling.Explain(cause))
	}
	return cause
}

func (g *Registration) close() {
	g.offering.Close()
	if g.lookUp != nil {
		g.lookUp.Close()
	}
	if g.yielding != nil {
		g.yielding.Close(nil)
	}
	if g.alarm != nil {
		g.alarm.close()
	}
	for _, write := range []*Rounds{g.Listing, g.telling} {
		if write != nil {
			write.Close()
		}
	}
}

// JoinsMore returns the rule under which more feeders are joined.
func JoinsMore(a, b declared.IDs) declared.IDs {
	if a.JoinsLess(b) {
		return b
	}
	return a
}

// FamiliarIn returns the indexes of those of a saved piece's entries whose meters may have others.
func FamiliarIn(p *Piece, result *protocol.WriteResult) (indexes []int) {
	for i := p.From; i < p.To && !result.Sifted; i++ {
		indexes = append(indexes, i)
	}
	for _, at := range result.Familiar {
		if i := p.From + int(at); i < p.To && result.Sifted {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
