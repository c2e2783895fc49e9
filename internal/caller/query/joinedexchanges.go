package query

import (
	"hash/fnv"
	"maps"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// An increase of some feeders is held to the meters that it has sought. Each after the first freeSought is charged soughtBytes, which allows for its list's growth.
const freeSought, soughtBytes = 1 << 22, 10

// exchangeSearch finds the exchanges of an increase. Each holds on all the joined feeders of its meter, wherever it is stored.
type exchangeSearch struct {
	*outageSearch
	stored []digest.Exchange
	// unsought are meters whose feeders outside the increase have yet to be read.
	unsought []keys.Series
	// joined covers, by feeder, the meters that were sought and have joined feeders.
	joined map[string]keys.Span
	// sought has the hashes of the meters that have been met, unless the increase is Unsure.
	sought []uint64
}

// looksOutside reports whether the increase leaves out feeders that may be joined to its own.
func (s *exchangeSearch) looksOutside() bool {
	return s.increase.Digest.Absences && !readsAll(s.increase)
}

func (s *exchangeSearch) take(d *read.Digested) {
	if len(s.stored) <= MaxExchanges {
		s.stored = digest.AppendExchanges(s.stored, d.Series, d.Rows)
	}
}

// meet takes a series that has points in the margins.
func (s *exchangeSearch) meet(series keys.Series) error {
	if s.looksOutside() {
		s.unsought = append(s.unsought, series)
		s.noteSought(s.hashOf(series))
	}
	if len(s.unsought) < MetersPerLook {
		return nil
	}
	return s.seekOutside()
}

// noteSought marks the whole increase if there is no memory for that.
func (s *exchangeSearch) noteSought(hash uint64) {
	r, spec, n := s.run, s.increase.Digest, len(s.sought)
	if spec.Unsure || !spec.JoinsFeeders() || n > 0 && s.sought[n-1] == hash {
		return
	}
	if (n-freeSought)*soughtBytes >= r.soughtCharged {
		if spec.Unsure = r.host.Charge(r.ctx, DefaultHeldBytes) != nil; spec.Unsure {
			return
		}
		r.soughtCharged += DefaultHeldBytes
	}
	s.sought = append(s.sought, hash)
}

// hashOf takes no feeder for an increase by meter, which follows each to any.
func (s *exchangeSearch) hashOf(meter keys.Series) uint64 {
	if len(s.increase.Meters) > 0 {
		meter.Feeder = ""
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(keyOfMeter(meter))) // it cannot fail
	return hash.Sum64()
}

// shutOutNewcomers is for the meters that come to the increase's feeders from now on, since their exchanges may lie on others.
// It takes the gaps of the read that met the rest.
func (s *exchangeSearch) shutOutNewcomers(gaps []scan.Gap) {
	if !s.looksOutside() || !s.increase.Digest.JoinsFeeders() || s.increase.Digest.Unsure {
		return
	}
	for _, gap := range gaps {
		if gap.Lost && len(s.increase.Meters) > 0 { // the sum may not read that meter, and so not meet its mark
			s.increase.Doubted = scan.AddGap(slices.Clip(s.increase.Doubted), gap, true)
		}
	}
	slices.Sort(s.sought)
	s.increase.Newcomer = func(meter keys.Series) bool {
		_, met := slices.BinarySearch(s.sought, s.hashOf(meter))
		return !met
	}
}

func (s *exchangeSearch) seekOutside() error {
	meters := s.unsought
	s.unsought = nil
	feeders, err := s.directoryOf(meters)
	var outside []keys.Series
	for _, meter := range meters {
		for _, feeder := range feeders[meter.Meter] {
			if !turns.Joined(s.increase.Digest.IDs, meter.Feeder, feeder) {
				continue
			}
			for _, on := range []string{meter.Feeder, feeder} {
				s.joined[on] = s.joined[on].Hull(keys.Meter(on, meter.Meter))
			}
			if !takesIn(s.increase, feeder) {
				outside = append(outside, keys.Series{Feeder: feeder, Meter: meter.Meter})
			}
		}
	}
	if err != nil || len(outside) == 0 {
		return err
	}
	among := setOfMeters(outside)
	request := read.Request{Spans: read.SpansByFeeder(among.Keys), Channels: s.increase.Channels, Partial: s.increase.Partial}
	request.From, request.To = s.increase.Digest.Margins()
	read := exchangeRead{among: among, list: s.stored}
	err = read.take(s.run.read(settle.ExchangesOf(request)))
	s.stored = read.list
	s.leaveOut(read.gaps)
	return err
}

// seekAgain adds those that a delete or a declaration has moved from a feeder that had yet to be read to one that had been.
func (s *exchangeSearch) seekAgain() error {
	r := s.increase
	again := exchangeRead{run: s.run, of: read.Request{Channels: r.Channels, Partial: r.Partial}, among: digest.SeriesSet{All: true}}
	// With undeclared ids, a delete also hands them on between the increase's own feeders, which are not joined.
	_, one := keys.OneFeeder(keys.Spans(r.Spans).Hull())
	twins := !r.Digest.HasUniqueIDs() && len(r.Meters) == 0 && !one
	switch again.of.From, again.of.To = r.Digest.Margins(); {
	case !s.looksOutside(), twins && len(s.joined) == 0:
		again.of.Meters, again.of.Spans, again.feeders = r.Meters, r.Spans, r.Spans
	case len(s.joined) == 0:
		return nil
	case twins:
		again.of.Spans = keys.Spans(slices.AppendSeq(slices.Clone(r.Spans), maps.Values(s.joined))).Disjoint()
	default:
		again.of.Spans = keys.Spans(slices.Collect(maps.Values(s.joined))).Disjoint()
	}
	err := again.read()
	s.leaveOut(again.gaps)
	known := make(map[keys.Key]bool, len(s.stored))
	for _, e := range s.stored {
		known[keys.Key{Series: e.Series, Time: e.Time}] = true
	}
	s.stored = append(s.stored, slices.DeleteFunc(again.list, func(e digest.Exchange) bool { return known[keys.Key{Series: e.Series, Time: e.Time}] })...)
	return err
}

// finish gives the increase its exchanges.
func (s *exchangeSearch) finish() error {
	spec := s.increase.Digest
	err := s.seekOutside()
	if err == nil && spec.JoinsFeeders() && (s.run.deletions.Heard() || len(withdrawnUnnamed(s.stored)) > 0) {
		err = s.seekAgain()
	}
	if spec.Unsure = spec.Unsure || len(s.stored) > MaxExchanges; err == nil && spec.JoinsFeeders() {
		err = s.spread()
	}
	spec.Exchanges.Set(s.stored)
	return err
}
