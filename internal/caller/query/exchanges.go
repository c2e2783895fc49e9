package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/exchange"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// MaxExchanges bounds those that one call declares or lists. An increase that meets more marks all its figures as estimated.
const MaxExchanges = 1_000_000

// ErrManyExchanges refuses a listing of more.
var ErrManyExchanges = fmt.Errorf("%w: over %d exchanges are selected; choose fewer meters or a shorter window", route.ErrInvalid, MaxExchanges)

// EachExchange gives those that were declared for a request's series and times, by meter.
// If some may be missing it gives none. For a partial request it gives what there is, and ends with a *PartialError.
func EachExchange(ctx context.Context, host Host, of read.Request, moved bool, take func(declared.Exchange) error) error {
	r := &run{host: host, ctx: ctx}
	gate, err := r.openGate(exchange.Space, of.Partial)
	if err != nil {
		return err
	}
	store, feeders := exchange.Store{Reader: r, Moved: moved, Whole: moved && !of.Partial}, keys.Spans(of.Spans).Disjoint()
	var old []exchange.Record
	if !moved {
		if err := store.EachOld(of, declared.IDsUndeclared, func(some []exchange.Record) error {
			old = append(old, some...)
			return nil
		}); err != nil {
			return err
		}
	}
	old = exchange.Merged(old, nil)
	give := func(records []exchange.Record) error {
		for _, r := range records {
			if r.Listed() && (len(feeders) == 0 || len(feeders.Near(keys.Feeders(r.Feeder, r.Feeder))) > 0) {
				if err := take(r.Declared()); err != nil {
					return err
				}
			}
		}
		return nil
	}
	if err := store.Each(exchange.Selection{Meters: of.Meters, Channels: of.Channels, From: of.From, To: of.To}, func(some []exchange.Record) error {
		n, same := slices.BinarySearchFunc(old, some[len(some)-1], exchange.Record.Compare)
		if same {
			n++
		}
		some, old = exchange.Merged(old[:n], some), old[n:]
		return give(some)
	}); err != nil {
		return err
	}
	return gate.end(give(old), store.Gaps)
}

// exchangeSearch finds the exchanges of an increase, and the feeders on which each holds.
type exchangeSearch struct {
	*outageSearch
	newcomers
	// old are those that lie beside their readings, and records those under their meters.
	old, records []exchange.Record
	// unsought are the meters that have been met since the last look.
	unsought []keys.Series
}

// looksOutside reports whether the increase leaves out feeders that may be joined to its own.
func (s *exchangeSearch) looksOutside() bool {
	return s.increase.Digest.Absences && !readsAll(s.increase)
}

// seeksAsItMeets reports whether it reads only the exchanges of the meters that its feeders turn out to have.
func (s *exchangeSearch) seeksAsItMeets() bool {
	return s.run.facts.ExchangesMoved && s.looksOutside() && len(s.increase.Meters) == 0
}

func (s *exchangeSearch) isFull() bool { return len(s.old)+len(s.records) > MaxExchanges }

// take is for what the first read gives of a series.
func (s *exchangeSearch) take(d *read.Digested) {
	for _, row := range d.Rows {
		if !s.isFull() && !s.run.facts.ExchangesMoved {
			s.old = exchange.AppendPoint(s.old, d.Series, row.Start, row.First)
		}
	}
}

// meet takes a series that has points in the margins. One that is Far comes again, once its times are known.
func (s *exchangeSearch) meet(series keys.Series) error {
	if s.looksOutside() {
		s.unsought = append(s.unsought, series)
		s.note(s.run, s.increase, series)
	}
	if len(s.unsought) < MetersPerLook {
		return nil
	}
	return s.seekMet()
}

func (s *exchangeSearch) seekMet() error {
	met := s.unsought
	switch s.unsought = nil; {
	case len(met) > 0 && s.seeksAsItMeets():
		meters := make([]string, len(met))
		for i := range met {
			meters[i] = met[i].Meter
		}
		return s.seek(meters)
	case !s.run.facts.ExchangesMoved:
		return s.seekOld(met)
	}
	return nil
}

// seek reads the exchanges of some meters, or of all. Like any declaration that cannot be read, those leave every figure estimated.
func (s *exchangeSearch) seek(meters []string) error {
	spec := s.increase.Digest
	if s.run.facts.Unread || s.isFull() {
		return nil
	}
	defer s.run.heedsOwnGaps()()
	store, of := exchange.Store{Reader: s.run, Moved: s.run.facts.ExchangesMoved}, exchange.Selection{Meters: meters, Channels: s.increase.Channels}
	times := s.increase.Far.Times(spec)
	of.From, of.To = times.From, times.To
	err := store.Each(of, func(some []exchange.Record) error {
		if s.records = append(s.records, slices.DeleteFunc(some, func(r exchange.Record) bool {
			return r.Scope == exchange.Confined && !r.MayTravel(spec.IDs) && !s.isAsked(r.Feeder)
		})...); s.isFull() {
			return ErrManyExchanges
		}
		return nil
	})
	spec.Unsure = spec.Unsure || len(store.Gaps) > 0
	if _, unread := errors.AsType[exchange.Unread](err); unread || errors.Is(err, ErrManyExchanges) {
		return nil
	}
	return err
}

// seekOld reads the feeders of some meters that the increase leaves out. Those that may be a namesake's are not owed, so if one is down it only marks the figures.
func (s *exchangeSearch) seekOld(meters []keys.Series) error {
	feeders, err := s.directoryOf(meters)
	if err != nil {
		return err
	}
	var joined, others []string
	for _, meter := range meters {
		for _, feeder := range feeders[meter.Meter] {
			switch key := (keys.Series{Feeder: feeder, Meter: meter.Meter}).Key(); {
			case takesIn(s.increase, feeder):
			case turns.Joined(s.increase.Digest.IDs, meter.Feeder, feeder):
				joined = append(joined, key)
			case len(feeders[meter.Meter]) <= read.MaxOtherFeeders:
				others = append(others, key)
			}
		}
	}
	gaps, err := s.readOld(joined)
	if err == nil && len(gaps) > 0 && !s.increase.Partial {
		err = exchange.Unread(gaps[0])
	}
	if err == nil {
		defer s.run.heedsOwnGaps()()
		gaps, err = s.readOld(others)
		s.increase.Digest.Unsure = s.increase.Digest.Unsure || len(gaps) > 0
	}
	return err
}

// seekOldOfFar is for those that lie beyond the first read.
func (s *exchangeSearch) seekOldOfFar() error {
	var meters []string
	for _, series := range s.increase.Far.Series {
		if s.isAsked(series.Feeder) {
			meters = append(meters, keyOfMeter(series))
		}
	}
	gaps, err := s.readOld(meters)
	s.increase.Digest.Unsure = s.increase.Digest.Unsure || len(gaps) > 0
	return err
}

// readOld takes the starts of some meters' keys.
func (s *exchangeSearch) readOld(meters []string) (gaps []scan.Gap, err error) {
	if len(meters) == 0 {
		return nil, nil
	}
	slices.Sort(meters)
	among, store := digest.SeriesSet{Keys: slices.Compact(meters)}, exchange.Store{Reader: s.run}
	request := read.Request{Spans: read.SpansByFeeder(among.Keys), Channels: s.increase.Channels}
	times := s.increase.Far.Times(s.increase.Digest)
	request.From, request.To = times.From, times.To
	err = store.EachOld(request, s.increase.Digest.IDs, func(some []exchange.Record) error {
		s.old = append(s.old, slices.DeleteFunc(some, func(r exchange.Record) bool {
			return s.isFull() || !among.Has(keys.Series{Feeder: r.Feeder, Meter: r.Meter}.Key())
		})...)
		return nil
	})
	if _, unread := errors.AsType[exchange.Unread](err); unread {
		err = nil
	}
	return store.Gaps, err
}

func (s *exchangeSearch) isAsked(feeder string) bool {
	return len(s.increase.Spans) == 0 || takesIn(s.increase, feeder)
}

// mergesSeveral reports whether an id's readings on several of the feeders that are asked for make one series.
func (s *exchangeSearch) mergesSeveral() bool {
	return merges(s.increase) && (len(s.increase.Meters) > 0 || s.increase.ManyFeeders)
}

// finish gives the increase its exchanges.
func (s *exchangeSearch) finish() error {
	spec := s.increase.Digest
	err := s.seekMet()
	if err == nil && !s.seeksAsItMeets() {
		err = s.seek(s.increase.Meters)
	}
	if err == nil && !s.run.facts.ExchangesMoved {
		err = s.seekOldOfFar()
	}
	if spec.Unsure = spec.Unsure || s.isFull(); err != nil {
		return err
	}
	for i := range s.old {
		s.old[i].Scope = exchange.ScopeUnder(spec.IDs)
	}
	placed := &placing{ids: spec.IDs, meters: map[string]*exchange.Meter{}}
	var all []digest.Exchange
	for some := range slices.Chunk(exchange.ByMeter(exchange.Merged(s.old, s.records)), MetersPerLook) {
		if all, err = s.place(all, some, placed); err != nil {
			return err
		}
		if len(all) > 2*MaxExchanges {
			spec.Unsure = true
			break
		}
	}
	if spec.Exchanges.Set(all); len(placed.meters) > 0 {
		placed.all, s.increase.Spread = spec.Exchanges, placed.reach
	}
	return nil
}

// place adds the exchanges of some meters, on each feeder where they hold.
func (s *exchangeSearch) place(all []digest.Exchange, meters []*exchange.Meter, placed *placing) ([]digest.Exchange, error) {
	spec := s.increase.Digest
	var travellers []keys.Series
	for _, m := range meters {
		if slices.ContainsFunc(m.Records, func(r exchange.Record) bool { return r.Live() && r.MayTravel(spec.IDs) }) {
			name := keys.Series{Meter: m.ID}
			travellers, placed.meters[meterOf(name.Key())] = append(travellers, name), m
		}
	}
	feeders, err := s.directoryOf(travellers)
	if errors.Is(err, route.ErrUnavailable) && !spec.Absences {
		spec.Unsure, err = true, nil // it needs the directory for nothing else
	}
	for _, name := range travellers {
		spec.Unsure = spec.Unsure || !spec.Absences && s.lost.Overlaps(keys.Directory(name.Meter))
	}
	defer s.run.heedsOwnGaps()() // a step is marked if its verdict needs readings that are unseen
	store := exchange.Store{Reader: s.run, Declared: s.run.facts.Channels}
	var disputed map[exchange.Place]bool
	if err == nil && s.mergesSeveral() && !spec.HasUniqueIDs() {
		disputed, err = store.Disputes(meters, s.isAsked)
	}
	for _, m := range meters {
		for _, feeder := range feeders[m.ID] {
			m.AddFeeder(feeder)
		}
		for _, feeder := range m.Feeders {
			for _, r := range m.Joined(feeder, spec.IDs) {
				if disputed[exchange.Place{Event: r.Event, Feeder: feeder}] {
					r = r.Marked()
				}
				all = append(all, r.On(feeder))
			}
		}
	}
	if err != nil {
		return nil, err
	}
	fits, err := store.Fits(meters, spec.IDs, func(_ *exchange.Meter, feeder string) bool { return s.isAsked(feeder) })
	return s.appendFits(all, fits), err
}

// appendFits marks a step unless its exchange is sure to be that meter's.
func (s *exchangeSearch) appendFits(all []digest.Exchange, fits []exchange.Fit) []digest.Exchange {
	first := map[exchange.Place]int{}
	for _, f := range fits {
		// Where feeders are merged, the same readings on two count once. Readings may yet come to a feeder that has no step there.
		together := merges(s.increase) && s.isAsked(f.Feeder)
		switch {
		case f.LacksStep() && s.mergesSeveral():
			continue
		case f.Verdict != exchange.Inherited && (f.Verdict != exchange.Twin || !together):
			f.Record = f.Marked()
		}
		e, place := f.Record.On(f.On), exchange.Place{Event: f.Event, Feeder: f.On}
		switch at, rival := first[place]; {
		case !rival:
			first[place], all = len(all), append(all, e)
		case all[at] != e:
			all[at] = f.Marked().On(f.On)
		}
	}
	return all
}

// placing has the meters whose exchanges may hold on other feeders. One can get another feeder at any time, so the sum names each that it is about to read.
type placing struct {
	ids declared.IDs
	// meters go by their encoded ids.
	meters map[string]*exchange.Meter
	all    digest.Exchanges
}

// reach is a read.Request.Spread.
func (p *placing) reach(meters []string) digest.Exchanges {
	var more []digest.Exchange
	for _, key := range meters {
		m := p.meters[meterOf(key)]
		if m == nil {
			continue
		}
		name, _ := keys.ParseSeries(key) // it was made by Series.Key
		if !m.AddFeeder(strings.Clone(name.Feeder)) {
			continue
		}
		for _, r := range m.Joined(name.Feeder, p.ids) {
			more = append(more, r.On(name.Feeder))
		}
		for _, r := range m.Foreign(name.Feeder, p.ids) { // it is too late to see whether they fit
			more = append(more, r.Marked().On(name.Feeder))
		}
	}
	p.all = p.all.With(more)
	return p.all
}

func keyOfMeter(series keys.Series) string {
	return keys.Series{Feeder: series.Feeder, Meter: series.Meter}.Key()
}
