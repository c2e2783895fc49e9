package write

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// twins is the first stage of a write that gives one reading different values under several feeders. If ids are unique, all get the value that was added last.
// That must come before any is sent: they may be saved in any order, and with no word of each other if other writers take their turns for them.
// Such a write, and any other that counts on a rule of ids, asks for the rule again at its end.
type twins struct {
	rounds *Rounds
	// probes are the points whose ranges are asked. asking is nil while no answer is due.
	probes *batch.Builder
	asking *Rounds
	// expected is set by OnlyUnder.
	expected *declared.IDs
	// unconfirmed is the rule from before any point was sent, until it is known to have lasted.
	unconfirmed *turns.Rule
	// ruled says that the ids decide what is saved, and differ that twins have different values.
	ruled, differ bool
	// layers is how many the write is to go in, or zero. fewRounds is set by InFewRounds.
	layers    int32
	fewRounds bool
}

// ErrIDsChange is the cause of a write whose meaning depends on a declaration that is under way.
var ErrIDsChange = fmt.Errorf("%w: what is declared of the ids is changing, and decides what this write means; send it again", route.ErrUnavailable)

// OnlyUnder fails the write unless the ranges of some points go by those ids throughout. It is for before the first Step.
func (w *Write) OnlyUnder(ids declared.IDs, points *batch.Builder) {
	w.twins.expected, w.twins.probes = &ids, points
}

// RuledBy returns the ids that decide what the write saves, or nil if none do. It is for while its points are being sent.
func (w *Write) RuledBy() *declared.IDs {
	if w.twins.unconfirmed == nil {
		return nil
	}
	return &w.twins.unconfirmed.IDs
}

func (t *twins) init(r *Rounds) {
	t.rounds, t.ruled = r, t.expected != nil
	if r.Kind == whereabouts.Points && r.Points.Len() > 1 && keys.PointSpace.Covers(r.SpanOf(0, r.Points.Len())) {
		t.inspect(r.Points)
	}
	if t.probes != nil {
		t.ask()
	}
}

// inspect looks for twins, and for many moves. A restore keeps its twins as they were.
func (t *twins) inspect(points *batch.Builder) {
	values, probe := map[twinKey]uint64{}, -1
	for i, key := range mayBeTwins(points) {
		_, _, value := points.Point(i)
		other, seen := values[key]
		if probe, values[key] = i, math.Float64bits(value); seen && other != values[key] && t.rounds.restore == 0 {
			t.differ = true
			break
		}
	}
	if probe < 0 {
		return
	}
	if _, count, moves := layersOf(points); moves > fewMoves {
		t.layers = count
	}
	switch {
	case t.differ:
		t.ruled, t.probes = true, withTwins(t.probes, points)
	case t.probes == nil && t.layers > 0:
		t.probes = points.Subset(func(i int) bool { return i == probe })
	}
}

// withTwins adds those of some points to any probes. The range of each pays for it by its own rule.
func withTwins(probes, points *batch.Builder) *batch.Builder {
	all := new(batch.Builder)
	for i := 0; probes != nil && i < probes.Len(); i++ {
		all.Add(probes.Point(i))
	}
	for i := range mayBeTwins(points) {
		all.Add(points.Point(i))
	}
	return all
}

func (t *twins) ask() {
	t.asking = NewRepeatable(t.rounds.Job, whereabouts.Amend, t.probes)
	t.asking.onlyAsks = true
}

// confirm is for when all points are saved.
func (t *twins) confirm() {
	if t.unconfirmed != nil && t.rounds.Failure == nil {
		t.ask()
		t.rounds.Job.StepAgain()
	}
}

// complete reports whether the write has been saved by a rule that still held afterwards.
func (t *twins) complete() bool { return t.rounds.Complete() && t.unconfirmed == nil }

// step reports whether the stage is over.
func (t *twins) step(maySend bool) (over bool) {
	asking := t.asking
	if asking == nil {
		return true
	}
	asking.Step(maySend)
	if t.rounds.Fail(asking.Failure); !asking.Complete() {
		return false
	}
	t.close()
	latest := slices.MaxFunc(asking.rules, func(a, b turns.Rule) int { return cmp.Compare(a.Version, b.Version) })
	switch {
	case slices.ContainsFunc(asking.rules, t.unexpected) || t.differ && areChanging(asking.rules) || t.unconfirmed != nil && (latest.Version != t.unconfirmed.Version || latest.IDs != t.unconfirmed.IDs):
		t.rounds.Fail(ErrIDsChange)
	case t.unconfirmed != nil:
		t.unconfirmed = nil
	default:
		t.goBy(latest)
	}
	return t.rounds.Failure == nil
}

func (t *twins) goBy(rule turns.Rule) {
	if t.ruled {
		t.unconfirmed = &rule
	}
	switch {
	case rule.IDs != declared.IDsUnique:
		t.layers = 0
	case t.fewRounds && t.layers > fewLayers:
		t.rounds.Fail(ErrManyFeeders)
	case t.ruled:
		t.rounds.SetPoints(withLastValues(t.rounds.Points))
	}
}

// unexpected also holds of unique ids while payers pass no values on.
func (t *twins) unexpected(rule turns.Rule) bool {
	return t.expected != nil && (rule.IDs != *t.expected || rule.IDs == declared.IDsUnique && !rule.Everywhere)
}

// areChanging reports whether ids are unique in some ranges, while the payers of some pass no values on.
func areChanging(rules []turns.Rule) bool {
	return slices.ContainsFunc(rules, func(rule turns.Rule) bool { return rule.IDs == declared.IDsUnique }) &&
		slices.ContainsFunc(rules, func(rule turns.Rule) bool { return !rule.Everywhere })
}

func (t *twins) explain(cause error) error {
	if t.asking == nil {
		return cause
	}
	return fmt.Errorf("asking whether ids are unique: %w", t.asking.Explain(cause))
}

func (t *twins) close() {
	if t.asking != nil {
		t.asking.Close()
		t.asking = nil
	}
}

// withLastValues leaves the caller's points as they are, since they may be written again under another rule.
func withLastValues(given *batch.Builder) *batch.Builder {
	points, last := given.Subset(func(int) bool { return true }), map[twinKey]int{}
	for i, key := range mayBeTwins(points) {
		if other, seen := last[key]; !seen || points.AddedAfter(i, other) {
			last[key] = i
		}
	}
	for i, key := range mayBeTwins(points) {
		_, _, value := points.Point(last[key])
		points.SetValue(i, value)
	}
	return points
}

// twinKey is a point's key without its feeder.
type twinKey struct {
	series string
	time   int64
}

// mayBeTwins yields those of some sorted points whose meters may be under several feeders.
func mayBeTwins(points *batch.Builder) iter.Seq2[int, twinKey] {
	return func(yield func(int, twinKey) bool) {
		repeated := repeatedMeters(points)
		var pair []byte
		for i, isRepeated := 0, false; len(repeated) > 0 && i < points.Len(); i++ {
			series, time, _ := points.Point(i)
			if i == 0 || !bytes.HasPrefix(series, pair) {
				var hash uint32
				pair, hash = hashMeter(series)
				isRepeated = repeated[hash]
			}
			if isRepeated && !yield(i, twinKey{string(series[len(keys.FirstID(series)):]), time}) {
				return
			}
		}
	}
}

// repeatedMeters returns the hashes of the meters that are under several feeders. Nearly every write comes here, and a map would take longer.
func repeatedMeters(points *batch.Builder) map[uint32]bool {
	first, _, _ := points.Point(0)
	if last, _, _ := points.Point(points.Len() - 1); bytes.HasPrefix(last, keys.FirstID(first)) {
		return nil
	}
	room := meterTables.Get().(*[]uint32)
	defer meterTables.Put(room)
	*room = append((*room)[:0], make([]uint32, 2<<bits.Len(uint(points.Len())))...)
	repeated, table := map[uint32]bool{}, *room
	var lastPair []byte
	var lastHash uint32
	for i := range points.Len() {
		series, _, _ := points.Point(i)
		if i > 0 && &series[0] == &lastPair[0] {
			continue
		}
		pair, hash := hashMeter(series)
		same := hash == lastHash && bytes.Equal(pair, lastPair)
		if lastPair, lastHash = pair, hash; same {
			continue
		}
		at := int(hash>>1) & (len(table) - 1)
		for table[at] != 0 && table[at] != hash {
			at = (at + 1) & (len(table) - 1)
		}
		if table[at] == hash {
			repeated[hash] = true
		}
		table[at] = hash
	}
	return repeated
}

var (
	meterTables = sync.Pool{New: func() any { return new([]uint32) }}
	meterSeed   = maphash.MakeSeed()
)

// hashMeter returns a series' key without its channel, and a hash of its meter that is never zero.
func hashMeter(series []byte) (pair []byte, hash uint32) {
	_, meter, channel, _ := keys.Cut(series)
	return series[:len(series)-len(channel)], uint32(maphash.Bytes(meterSeed, meter)) | 1
}
