package read

import (
	"cmp"
	"slices"

	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

const (
	// MaxOtherFeeders bounds those that are read beside a meter's own. An id that is on more belongs to many meters.
	MaxOtherFeeders = 16
	// maxCrowded bounds the ids that a survey remembers to be on more.
	maxCrowded = 1 << 16
	// batchBytes bounds the names in a batch of meters that are known.
	batchBytes = 1 << 20
	// maxSifted bounds a batch's meters, each counted on all its feeders.
	maxSifted = scan.MetersPerLookUp * (MaxOtherFeeders + 1)
	// firstMoved meters' stays fit a shared scan, though a tenth of them fall and so are sent whole. One that does not fit is wasted.
	firstMoved = 256
)

// knownPerBatch bounds their number. A batch of a listing is shorter, so that the first rows come soon.
var knownPerBatch = 1 << 15

// Known names the meters that a survey is to look up, or a census to list.
type Known struct {
	// Meters are the ascending starts of their keys. They were listed after the query began, and any other is left out.
	Meters []string
	// Within, if set, has disjoint spans that have them all. No other keys are read.
	Within *keys.Spans
	// counted says that a census found each on just one of the feeders that are read.
	counted bool
}

func (k *Known) has(meter string) bool {
	_, found := slices.BinarySearch(k.Meters, meter)
	return found
}

// narrow returns the parts of ascending spans that may have its meters. It may be nil.
func (k *Known) narrow(spans []keys.Span) []keys.Span {
	if k != nil && k.Within != nil {
		spans, _ = k.Within.Divide(spans)
	}
	return spans
}

// survey reads the increase of some spans. Nothing on a feeder shows that a meter was also on another, so it lists the meters,
// some at a time, and looks them up in the directory. Keepers add up those that are on no other, or on none that a sifting leaves.
// The rest are set aside, and read with their other feeders. One that was not listed is left out, as it came during the query and has not been looked up.
type survey struct {
	query *Query
	// rest is the keys that are in no read yet.
	rest []keys.Span
	// The meters come from listing or, if that is nil, from known, which loses them once they are planned. all keeps them.
	listing *cursor
	known   Known
	all     *Known
	listed  bool
	// promised are the keys of meters that later batches must have, whatever the listing says.
	promised []string
	// batch is in key order, and names has its keys. While entries is set, the directory is adding to feeders. Then sifting is set.
	batch   []keys.Series
	names   []string
	entries *cursor
	sifting *sifting
	feeders map[string][]string
	// unnamed has the batch's meters that have been on the empty feeder.
	unnamed   map[string]bool
	crowded   map[string]bool
	sightings sightings
	looks     firstLooks
	// reads are in key order of their starts, and only the first few have begun.
	reads []*surveyRead
	// sharing fetches those of meters.
	sharing *sharing
	// ahead is the next part of the first read, if holds is set. It waits for the meters before it that were set aside.
	ahead Part
	holds bool
}

// surveyRead is of spans that keepers add up by spec, or else of one meter of a feeder.
type surveyRead struct {
	spans []keys.Span
	spec  *digest.Spec
	// asides counts the reads after it whose meters lie among its spans.
	asides int
	meter  keys.Series
	others []string
	// billed are those of others whose steps have been given out with no regard to this feeder.
	billed   []string
	sighting *sighting
	// follows says that an earlier read adds this feeder to the sighting, which has so many before this one.
	follows bool
	earlier int
	// owed is false if this feeder had no step in the window when an earlier one was given its own. It is then not read.
	owed bool
	// forgotten is digest.Spec.Forgotten for one meter.
	forgotten bool
	reader    partReader
}

type partReader interface {
	step()
	nextPart(*Part) scan.Progress
	close()
}

func newSurvey(q *Query, spans []keys.Span, known *Known) *survey {
	s := &survey{query: q, rest: slices.Clone(spans), crowded: map[string]bool{}, sightings: sightings{of: map[string]*sighting{}, heeded: map[keys.Series][]string{}}}
	s.sharing = newSharing(q, false)
	if s.sharing.room = firstMoved; known != nil {
		s.known, s.all = *known, known
	} else {
		s.listing = &cursor{scan: q.newFarScan(&digest.Spec{Kind: digest.Meters}, spans)}
	}
	return s
}

func (s *survey) step() {
	if s.entries == nil && s.sifting == nil && len(s.rest) > 0 && len(s.reads) < scansAhead {
		s.list()
	}
	if s.entries != nil {
		s.lookUp()
	}
	if s.sifting != nil && s.sifting.read() {
		s.sifting.close()
		s.plan()
		s.batch, s.names, s.sifting, s.feeders = s.batch[:0], nil, nil, nil
		s.query.StepAgain()
	}
	s.sharing.step()
	for i, scans := 0, 0; i < len(s.reads) && scans < scansAhead && s.query.Failure == nil; i++ {
		r := s.reads[i]
		if r.reader == nil && !s.begin(r) {
			return
		}
		r.reader.step()
		scans += 2 + len(r.others)
	}
}

// begin takes the reads in their order. It reports false if one has yet to be fetched.
func (s *survey) begin(r *surveyRead) bool {
	if r.spec != nil {
		r.reader = &cursor{scan: s.query.newFarScan(r.spec, r.spans)}
		return true
	}
	s.sharing.step()
	fetched := s.sharing.take()
	if fetched == nil {
		return false
	}
	if r.reader = fetched.read; r.sighting != nil {
		r.reader = newSightedRead(fetched.read, r.sighting)
	}
	return true
}

func (r *surveyRead) share(q *Query) *share {
	begin := func() *meterRead {
		m := &meterRead{query: q, meter: r.meter.Meter, only: &r.meter.Feeder, told: true, others: r.others, billed: r.billed, asPoints: true}
		m.settle([]string{r.meter.Feeder})
		return m
	}
	// Any sooner, it might lack readings that an earlier read has. One whose own keys are a gap reads no other feeder either.
	due := func() bool {
		return !r.follows || slices.Contains(r.sighting.seen, r.meter.Feeder) || len(r.sighting.given) >= r.earlier
	}
	return &share{meter: r.meter.Meter, begin: begin, due: due, sighting: r.sighting}
}

// list fills the batch, and then begins its look-up.
func (s *survey) list() {
	if s.listing == nil {
		s.fillFromKnown()
	} else if !s.fillFromListing() {
		return
	}
	s.addPromised()
	s.query.spreadTo(s.names...)
	wanted := make([]string, 0, len(s.batch))
	for i, name := range s.batch {
		if !s.crowded[name.Meter] {
			wanted = append(wanted, keys.DirectorySpace.Start.Series+meterOf(s.names[i]))
		}
	}
	slices.Sort(wanted)
	s.entries, s.feeders, s.unnamed = &cursor{scan: s.query.NewEntriesScan(slices.Compact(wanted))}, make(map[string][]string, len(wanted)), map[string]bool{}
}

// fillFromListing reports whether the batch is ready.
func (s *survey) fillFromListing() bool {
	s.listing.step()
	for p := new(Part); len(s.batch) < scan.MetersPerLookUp && !s.listed; {
		switch s.listing.nextPart(p) {
		case scan.Waiting:
			return false
		case scan.Finished:
			s.listed = true
		default:
			// A name comes again if it lies in several frames.
			name := keys.Series{Feeder: p.Feeder, Meter: p.Meter}
			if n := len(s.batch); n == 0 || s.batch[n-1] != name {
				if key := name.Key(); s.isLeft(key) && !s.query.isNewcomer(name) {
					s.batch, s.names = append(s.batch, name), append(s.names, key)
				}
			}
		}
	}
	return true
}

func (s *survey) fillFromKnown() {
	left := s.known.Meters
	for len(left) > 0 && !s.isLeft(left[0]) {
		left = left[1:]
	}
	n := 0
	for bytes := 0; n < min(len(left), knownPerBatch) && bytes < batchBytes; n++ {
		s.batch, bytes = append(s.batch, nameOf(left[n])), bytes+len(left[n])
	}
	s.known.Meters, s.names, s.listed = left, left[:n:n], n == len(left)
}

// isLeft reports whether some of a meter's keys come after those that are in reads already.
func (s *survey) isLeft(meter string) bool {
	start := s.rest[0].Start
	return start.Series < meter || start.Less(keys.Under(meter).End)
}

func (s *survey) lookUp() {
	s.entries.step()
	var p Part
	state := s.entries.nextPart(&p)
	for ; state == scan.Ready; state = s.entries.nextPart(&p) {
		// An entry has its two ids the other way round.
		if meter, feeder := p.Feeder, p.Meter; !s.query.canClaim(feeder) {
			s.unnamed[meter] = true
		} else if len(s.feeders[meter]) <= MaxOtherFeeders+1 {
			s.feeders[meter] = append(s.feeders[meter], feeder)
		}
	}
	if state != scan.Finished {
		return
	}
	s.entries.close()
	var meters []keys.Series
	for i, name := range s.batch {
		others, _ := s.othersOf(name)
		if len(meters)+len(others) >= maxSifted && s.listing == nil {
			s.batch, s.names, s.listed = s.batch[:i], s.names[:i], false
			break
		}
		for _, feeder := range others {
			meters = append(meters, keys.Series{Feeder: feeder, Meter: name.Meter})
		}
		// A unique id's own readings rule out no other feeder, and matter only to its reads there.
		isRead := func(feeder string) bool { return s.query.admits(keys.Meter(feeder, name.Meter)) }
		if len(others) > 0 && (!s.query.digest.HasUniqueIDs() || slices.ContainsFunc(others, isRead)) {
			meters = append(meters, name)
		}
	}
	s.entries, s.sifting = nil, newSifting(s.query, meters)
}

// canClaim reports whether a meter's readings on a feeder can take steps from its others. Those with no feeder are no stay, unless ids are unique.
func (q *Query) canClaim(feeder string) bool { return feeder != "" || q.digest.HasUniqueIDs() }

// comesAgain reports whether the answer may already have a meter under an earlier feeder.
func (s *survey) comesAgain(name keys.Series) bool {
	isEarlier := func(feeder string) bool {
		return keys.CompareIDs(feeder, name.Feeder) < 0 && s.query.admits(keys.Meter(feeder, name.Meter))
	}
	return !s.known.counted && (s.unnamed[name.Meter] && isEarlier("") || slices.ContainsFunc(s.feeders[name.Meter], isEarlier))
}

// othersOf returns none of a meter's other feeders if they are too many to read.
func (s *survey) othersOf(name keys.Series) (others []string, crowded bool) {
	all := s.feeders[name.Meter]
	if len(all) == 1 && all[0] == name.Feeder {
		return nil, s.crowded[name.Meter]
	}
	others = slices.DeleteFunc(slices.Clone(all), func(feeder string) bool { return feeder == name.Feeder })
	if len(all) > MaxOtherFeeders+1 && len(s.crowded) < maxCrowded {
		s.crowded[name.Meter] = true
	}
	if len(others) > MaxOtherFeeders || s.crowded[name.Meter] {
		return nil, true
	}
	if s.known.counted {
		// The census saw none of its readings on the total's other feeders. Any that have come since are not owed, and must claim no step.
		others = slices.DeleteFunc(others, func(feeder string) bool { return s.query.admits(keys.Meter(feeder, name.Meter)) })
	}
	return others, false
}

// inDirectory is false if a loss has taken the meter's entry for a named feeder, so that its earlier feeders could not know of that one.
func (s *survey) inDirectory(name keys.Series) bool {
	return name.Feeder == "" || slices.Contains(s.feeders[name.Meter], name.Feeder)
}

// plan turns the keys up to the batch's end into reads.
func (s *survey) plan() {
	passed := keys.Span{Start: s.rest[0].Start, End: keys.Everything.End}
	if !s.listed {
		passed.End = keys.Under(s.names[len(s.names)-1]).End
	}
	surveyed, unsurveyed := onlyOf(s.query.digest, s.names), onlyOf(s.query.unsurveyed, s.names)
	// A feeder that has only been given the meter since it was listed is not read, and so must claim no step.
	unlisted := func(name keys.Series) bool {
		_, found := slices.BinarySearch(s.names, name.Key())
		span := keys.Meter(name.Feeder, name.Meter)
		return !found && (passed.Covers(span) || s.all != nil && len(s.query.gaps) == 0 && !s.all.has(name.Key())) && s.query.admits(span)
	}
	spec := surveyed
	var asides []*surveyRead
	changeTo := func(next *digest.Spec, at keys.Key) {
		if spans := s.known.narrow(s.take(at)); len(spans) > 0 {
			s.reads = append(s.reads, &surveyRead{spans: spans, spec: spec, asides: len(asides)})
		}
		s.reads, asides, spec = append(s.reads, asides...), nil, next
	}
	for i, name := range s.batch {
		key, next := s.names[i], surveyed
		others, crowded := s.othersOf(name)
		if crowded {
			next = unsurveyed
		}
		if next != spec {
			changeTo(next, keys.First(key))
		}
		r := surveyRead{meter: name}
		if s.decide(&r, key, others, crowded, unlisted); r.forgotten {
			spec.Forgotten = append(spec.Forgotten, key)
		}
		if len(r.others) > 0 || r.sighting != nil || !r.owed {
			if spec.Aside = append(spec.Aside, key); r.owed {
				asides = append(asides, new(r))
				s.sharing.add(asides[len(asides)-1].share(s.query))
			}
		}
	}
	changeTo(nil, passed.End)
	s.known.Meters = s.known.Meters[min(len(s.names), len(s.known.Meters)):]
}

// decide sets which of a meter's other feeders are read with its own, and what that read goes by.
func (s *survey) decide(r *surveyRead, key string, others []string, crowded bool, unlisted func(keys.Series) bool) {
	name, unsure := r.meter, false
	others = slices.DeleteFunc(others, func(feeder string) bool { return unlisted(keys.Series{Feeder: feeder, Meter: name.Meter}) })
	if r.owed = true; !crowded && !s.known.counted && s.inDirectory(name) {
		others, r.owed, unsure = s.looks.recall(name, key, others, s.query, s.sifting)
	}
	r.others = slices.DeleteFunc(others, func(feeder string) bool { return s.sifting.rulesOut(name, feeder) })
	if s.promise(r); !crowded {
		s.sightings.join(r, s.query, s.sifting)
	}
	s.query.forgot = s.query.forgot || unsure && len(s.query.gaps) == 0 || s.sightings.full
	r.forgotten = (unsure || s.sightings.full && !r.follows) && s.comesAgain(name)
}

// promise notes the later feeders to which a read may leave steps. The listing may have passed them before the meter came.
func (s *survey) promise(r *surveyRead) {
	if s.listing == nil || s.listed || !s.query.digest.HasUniqueIDs() {
		return
	}
	for _, feeder := range r.others {
		key := keys.Series{Feeder: feeder, Meter: r.meter.Meter}.Key()
		if key > s.names[len(s.names)-1] && s.query.admits(keys.Under(key)) && len(s.promised) < maxSighted {
			s.promised = append(s.promised, key)
		}
	}
}

func (s *survey) addPromised() {
	s.promised = slices.DeleteFunc(s.promised, func(key string) bool {
		at, found := slices.BinarySearch(s.names, key)
		due := at < len(s.names) || s.listed
		if due && !found {
			s.batch, s.names = slices.Insert(s.batch, at, nameOf(key)), slices.Insert(s.names, at, key)
		}
		return due
	})
}

// take removes the keys before end from the rest, and returns them.
func (s *survey) take(end keys.Key) (spans []keys.Span) {
	for len(s.rest) > 0 && s.rest[0].Start.Less(end) {
		if first := s.rest[0]; end.Less(first.End) {
			s.rest[0].Start = end
			return append(spans, keys.Span{Start: first.Start, End: end})
		}
		spans, s.rest = append(spans, s.rest[0]), s.rest[1:]
	}
	return spans
}

func (s *survey) nextPart(out *Part) scan.Progress {
	for len(s.reads) > 0 && s.reads[0].reader != nil {
		r, at := s.reads[0], 0
		if r.asides > 0 && !s.holds {
			switch r.nextPart(&s.ahead) {
			case scan.Waiting:
				return scan.Waiting
			case scan.Finished:
				s.drop(0)
				continue
			}
			s.holds = true
		}
		if s.holds {
			if r.asides == 0 || !s.reads[1].precedes(s.ahead.Series) {
				*out, s.ahead, s.holds = s.ahead, *out, false
				return scan.Ready
			}
			if at = 1; s.reads[at].reader == nil {
				return scan.Waiting
			}
		}
		if state := s.reads[at].nextPart(out); state != scan.Finished {
			return state
		}
		r.asides -= at
		s.drop(at)
	}
	if len(s.reads)+len(s.rest) > 0 {
		return scan.Waiting
	}
	out.Forgotten = false
	return scan.Finished
}

func (r *surveyRead) nextPart(out *Part) scan.Progress {
	state := r.reader.nextPart(out)
	out.Forgotten = state == scan.Ready && (r.forgotten || r.spec != nil && out.Form == KeptForm && r.spec.HasForgotten(out.Key()))
	return state
}

// precedes reports whether its meter comes before a series, or before a total's group.
func (r *surveyRead) precedes(name keys.Series) bool {
	return cmp.Or(keys.CompareIDs(r.meter.Feeder, name.Feeder), keys.CompareIDs(r.meter.Meter, name.Meter)) < 0
}

// drop ends the first read, or the second.
func (s *survey) drop(at int) {
	s.reads[at].reader.close()
	s.reads[at] = s.reads[0]
	s.reads[0], s.reads = nil, s.reads[1:]
	s.query.StepAgain()
}

func (s *survey) close() {
	s.sharing.close()
	if s.listing != nil {
		s.listing.close()
	}
	if s.entries != nil {
		s.entries.close()
	}
	if s.sifting != nil {
		s.sifting.close()
	}
	for _, r := range s.reads {
		if r.reader != nil {
			r.reader.close()
		}
	}
}
