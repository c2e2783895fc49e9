package exchange

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Versions before 6 keep an exchange beside its readings, on each feeder that it was declared for or copied to.
// No range takes more of those. Move stores each under its meter before it deletes it, so read the old ones first.

// EachOld gives those among a request's series and times, in its order, and some at a time.
func (s *Store) EachOld(of read.Request, ids declared.IDs, take func([]Record) error) error {
	request := read.Request{
		Meters: of.Meters, Spans: of.Spans, Channels: keys.ExchangeChannels(of.Channels), From: wholeRecords(of.From), To: wholeRecords(of.To),
		Digest: &digest.Spec{Kind: digest.ExchangePoints}, Partial: true,
	}
	return s.scan(request, func(name keys.Series) keys.Series { return name }, func(some []Record) error {
		for i := range some {
			some[i].Scope = ScopeUnder(ids)
		}
		return take(some)
	})
}

// Merged returns old records and those under meters, in order. Of two with one key, the old is left out.
func Merged(old, records []Record) []Record {
	all := slices.Concat(records, old)
	slices.SortStableFunc(all, Record.Compare)
	return slices.CompactFunc(all, func(a, b Record) bool { return a.Compare(b) == 0 })
}

var allPoints = read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: keys.MaxTime}

// Move takes every old exchange under its meter. It may be given up anywhere, and any number may run at once.
func (s *Store) Move(ids declared.IDs) error {
	return s.EachOld(allPoints, ids, func(some []Record) error {
		// A span that it erases must have none that it has passed over.
		if err := s.requireReached(); err != nil {
			return err
		}
		if err := s.copyOld(some, ids); err != nil {
			return err
		}
		return s.eraseOld(some)
	})
}

// copyOld takes old records in the order of their keys. Those that a delete has taken meanwhile stay deleted, and none replaces a record under its meter.
func (s *Store) copyOld(some []Record, ids declared.IDs) error {
	for part := range slices.Chunk(some, recordsPerWrite) {
		of, place := selectionOf(part), read.Request{Spans: []keys.Span{{Start: part[0].oldSpan().Start, End: part[len(part)-1].oldSpan().End}}}
		place.From, place.To = of.From, of.To
		var old []Record
		reread := func() (changed bool, err error) {
			var now []Record
			err = s.EachOld(place, ids, func(some []Record) error {
				now = append(now, some...)
				return nil
			})
			changed, old = !slices.EqualFunc(now, old, Record.Equal), now
			return changed, err
		}
		if err := s.amend(of, func() error {
			changed, err := reread()
			if err == nil && changed {
				return errChanged
			}
			return err
		}, func(stored []Record) ([]Record, error) {
			if _, err := reread(); err != nil {
				return nil, err
			}
			due := slices.DeleteFunc(slices.Clone(old), func(r Record) bool {
				_, taken := slices.BinarySearchFunc(stored, r, Record.Compare)
				return taken
			})
			return due, s.takePrints(due)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r Record) oldSpan() keys.Span {
	series := keys.Series{Feeder: r.Feeder, Meter: r.Meter, Channel: keys.ExchangeChannel(r.Channel)}.Key()
	return keys.Span{Start: keys.Key{Series: series, Time: r.Time}, End: keys.Key{Series: series, Time: r.Time + pointsPerRecord}}
}

// eraseOld deletes only channels of exchanges, so one span for each feeder will do.
func (s *Store) eraseOld(some []Record) error {
	var channels []string
	var spans keys.Spans
	for i, r := range some {
		if channels = append(channels, keys.ExchangeChannel(r.Channel)); i > 0 && some[i-1].Feeder == r.Feeder {
			spans[len(spans)-1].End = r.oldSpan().End
		} else {
			spans = append(spans, r.oldSpan())
		}
	}
	slices.Sort(channels)
	of := selectionOf(some)
	request := protocol.EraseRequest{Note: "exchanges that are now under their meters", Spans: spans, From: of.From, To: wholeRecords(of.To)}
	for request.Channels = range slices.Chunk(slices.Compact(channels), protocol.MaxEraseChannels) {
		if err := settle.Tell(s.Cluster, request); err != nil {
			return err
		}
	}
	return nil
}
