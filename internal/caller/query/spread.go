package query

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// spread puts an increase's exchanges on all the feeders where they hold. Those are at first the directory's.
// A meter can get another at any time, so the sum names each that it is about to read.
type spread struct {
	ids declared.IDs
	// meters are those that have exchanges, by their encoded ids.
	meters map[string]*exchangedMeter
	all    digest.Exchanges
	// lacking covers, for each of the increase's feeders, the meters with an exchange that does not hold there.
	lacking map[string]keys.Span
}

type exchangedMeter struct {
	// feeders ascend.
	feeders   []string
	exchanges []*exchangeCopies
}

// exchangeCopies is one exchange as it is stored.
type exchangeCopies struct {
	settle.Reading
	copies []settle.StoredExchange
}

// spread gives the increase its exchanges, where feeders are joined.
func (s *exchangeSearch) spread() error {
	spec := s.increase.Digest
	made, names := newSpread(spec.IDs, s.stored)
	var all []digest.Exchange
	for some := range slices.Chunk(names, MetersPerLook) {
		feeders, err := s.directoryOf(some)
		if errors.Is(err, route.ErrUnavailable) && !spec.Absences {
			spec.Unsure = true // a total of all needs the directory for nothing else
			return nil
		} else if err != nil {
			return err
		}
		for _, name := range some {
			spec.Unsure = spec.Unsure || !spec.Absences && s.lost.Overlaps(keys.Directory(name.Meter))
			m := made.meters[meterOf(keyOfMeter(name))]
			m.feeders = union(m.feeders, feeders[name.Meter])
			for _, feeder := range m.feeders {
				before := len(all)
				if all = m.appendOn(all, feeder, spec.IDs); len(all)-before < len(m.exchanges) && takesIn(s.increase, feeder) {
					made.lacking[feeder] = made.lacking[feeder].Hull(keys.Meter(feeder, name.Meter))
				}
			}
		}
		if len(all) > 2*MaxExchanges {
			spec.Unsure = true
			return nil
		}
	}
	made.all.Set(all)
	s.stored, s.increase.Spread, s.run.passes.spread = made.all.List, made.reach, made
	return nil
}

// newSpread also returns a series of each meter.
func newSpread(ids declared.IDs, stored []digest.Exchange) (s *spread, names []keys.Series) {
	s = &spread{ids: ids, meters: map[string]*exchangedMeter{}, lacking: map[string]keys.Span{}}
	known := map[settle.Reading]*exchangeCopies{}
	for _, e := range stored {
		name, _ := keys.ParseSeries(e.Series) // it was made by Series.Key
		id, event := meterOf(keyOfMeter(name)), settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: e.Time}
		if s.meters[id] == nil {
			s.meters[id], names = new(exchangedMeter), append(names, name)
		}
		m := s.meters[id]
		if m.feeders = append(m.feeders, name.Feeder); known[event] == nil {
			known[event] = &exchangeCopies{Reading: event}
			m.exchanges = append(m.exchanges, known[event])
		}
		known[event].copies = append(known[event].copies, settle.StoredExchange{Feeder: name.Feeder, Exchange: e})
	}
	return s, names
}

func (m *exchangedMeter) appendOn(list []digest.Exchange, feeder string, ids declared.IDs) []digest.Exchange {
	for _, each := range m.exchanges {
		if e, holds := settle.ExchangeOn(feeder, m.feeders, ids, each.copies); holds {
			e.Series = keys.Series{Feeder: feeder, Meter: each.Meter, Channel: each.Channel}.Key()
			list = append(list, e)
		}
	}
	return list
}

// reach is a read.Request.Spread.
func (s *spread) reach(meters []string) digest.Exchanges {
	var more []digest.Exchange
	for _, key := range meters {
		m := s.meters[meterOf(key)]
		if m == nil {
			continue
		}
		name, _ := keys.ParseSeries(key) // it was made by Series.Key
		if at, known := slices.BinarySearch(m.feeders, name.Feeder); !known {
			m.feeders = slices.Insert(m.feeders, at, strings.Clone(name.Feeder))
			more = m.appendOn(more, name.Feeder, s.ids)
		}
	}
	s.all = s.all.With(more)
	return s.all
}

// lacks reports whether a stored exchange was found only on feeders that are not joined to its own.
func (s *spread) lacks(e digest.Exchange) bool {
	name, _ := keys.ParseSeries(e.Series) // it was made by Series.Key
	m := s.meters[meterOf(keyOfMeter(name))]
	return m != nil && !e.Withdrawn() && slices.ContainsFunc(m.exchanges, func(each *exchangeCopies) bool {
		if each.Channel != name.Channel || each.Time != e.Time {
			return false
		}
		_, holds := settle.ExchangeOn(name.Feeder, m.feeders, s.ids, each.copies)
		return !holds
	})
}

// confirmSpread fails if a delete has handed an exchange to such a feeder since the search. Its readings were there before, so no filing tells of that.
func (s *source) confirmSpread() error {
	r := s.run
	if s.search == nil || len(s.request.Meters) > 0 || r.passes.spread == nil || len(r.passes.spread.lacking) == 0 || !r.deletions.Stirred() {
		return nil
	}
	of := read.Request{Spans: slices.Collect(maps.Values(r.passes.spread.lacking)), Channels: s.request.Channels, Partial: s.request.Partial}
	of.From, of.To = s.request.Digest.Margins()
	now := exchangeRead{among: digest.SeriesSet{All: true}}
	if err := now.take(r.read(settle.ExchangesOf(of))); err != nil {
		return err
	}
	if len(now.list) > MaxExchanges || slices.ContainsFunc(now.list, r.passes.spread.lacks) {
		return errHandedOn
	}
	s.doubted = append(s.doubted, slices.DeleteFunc(now.gaps, func(gap scan.Gap) bool { return gap.Lost })...)
	return nil
}
