package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// readingBook is the plain record that the joiners' answers are checked against. Every written value is unique.
type readingBook struct {
	ids      declared.IDs
	writes   map[settle.Reading][]*sending
	removals []*removal
	values   float64
	clock    moment
}

// act is a call. It has not ended while ended is zero.
type act struct {
	began, ended moment
	succeeded    bool
}

// before also holds of a call that was given up, which may land late but must undo nothing.
func (a *act) before(other *act) bool { return a.ended != 0 && a.ended < other.began }

type sentBatch struct {
	act
	first   float64
	refused bool
}

type sending struct {
	*sentBatch
	feeder string
	value  float64
	// seen has the first query to have given it on each feeder.
	seen map[string]*act
}

type removal struct {
	act
	feeder, meter string
}

func (b *readingBook) tick() moment {
	b.clock++
	return b.clock
}

func readingOf(p point) settle.Reading {
	return settle.Reading{Meter: p.Meter, Channel: p.Channel, Time: p.time}
}

func (b *readingBook) begin(points []point) (*batch.Builder, *sentBatch) {
	builder, sent := new(batch.Builder), &sentBatch{act: act{began: b.tick()}, first: b.values}
	for _, p := range points {
		builder.Add([]byte(p.Key()), p.time, b.values)
		b.writes[readingOf(p)] = append(b.writes[readingOf(p)], &sending{sent, p.Feeder, b.values, map[string]*act{}})
		b.values++
	}
	return builder, sent
}

func (b *readingBook) beginDelete(name keys.Series) *removal {
	b.removals = append(b.removals, &removal{act{began: b.tick()}, name.Feeder, name.Meter})
	return b.removals[len(b.removals)-1]
}

func (b *readingBook) end(a *act, err error) { a.ended, a.succeeded = b.tick(), err == nil }

// sets reports whether a write under one feeder decides what another has.
func (b *readingBook) sets(sent, stored string) bool {
	return sent == stored || turns.Joined(b.ids, sent, stored)
}

// check takes a whole answer.
func (b *readingBook) check(request *route.Request, asked act, answer []reading) error {
	feeders := map[settle.Reading][]string{}
	for _, row := range answer {
		r := readingOf(row.point)
		if feeders[r] = append(feeders[r], row.Feeder); len(feeders[r]) > 1 && slices.Contains(feeders[r], "") {
			return fmt.Errorf("%v comes both with a feeder and with none", r)
		}
		if err := b.checkValue(row, &asked); err != nil {
			return fmt.Errorf("%v: %w", row, err)
		}
	}
	for _, r := range slices.SortedFunc(maps.Keys(b.writes), settle.Reading.Compare) {
		for _, w := range b.writes[r] {
			mayBeDeleted := slices.ContainsFunc(b.removals, func(d *removal) bool { return d.meter == r.Meter && !d.before(&w.act) })
			if !w.succeeded || !w.before(&asked) || mayBeDeleted {
				continue
			}
			anywhere := slices.Contains(request.Meters, r.Meter) || len(request.Spans) > 1
			onItsFeeder := w.feeder != "" && keys.Spans(request.Spans).Overlaps(keys.Meter(w.feeder, r.Meter))
			if anywhere && feeders[r] == nil || onItsFeeder && !slices.Contains(feeders[r], w.feeder) {
				return fmt.Errorf("%v is missing, though value %v was saved under feeder %q", r, w.value, w.feeder)
			}
		}
	}
	if len(request.Meters) > 0 {
		return b.checkOneValue(answer)
	}
	return nil
}

func (b *readingBook) checkValue(row reading, asked *act) error {
	writes := b.writes[readingOf(row.point)]
	at := slices.IndexFunc(writes, func(w *sending) bool { return w.value == row.value })
	if at < 0 || writes[at].refused {
		return errors.New("no write that may be saved has that value")
	}
	own := writes[at]
	if !b.sets(own.feeder, row.Feeder) || row.Feeder == "" && own.feeder != "" {
		return fmt.Errorf("that value was sent under feeder %q", own.feeder)
	}
	for _, later := range writes[at+1:] {
		seen := later.seen[row.Feeder]
		stands := later.succeeded && later.before(asked) && b.sets(later.feeder, row.Feeder)
		if own.before(&later.act) && (stands || seen != nil && seen.before(asked)) || own.sentBatch == later.sentBatch && stands {
			return fmt.Errorf("a later write has given it the value %v", later.value)
		}
	}
	for _, d := range b.removals {
		if d.succeeded && d.feeder == row.Feeder && d.meter == row.Meter && own.before(&d.act) && d.before(asked) {
			return errors.New("it has been deleted since")
		}
	}
	if own.seen[row.Feeder] == nil {
		own.seen[row.Feeder] = asked
	}
	return nil
}

func (b *readingBook) checkOneValue(answer []reading) error {
	values := map[settle.Reading]float64{}
	for _, row := range answer {
		if other, twice := values[readingOf(row.point)]; twice && other != row.value && b.ids == declared.IDsUnique {
			return fmt.Errorf("%v also has the value %v", row, other)
		}
		values[readingOf(row.point)] = row.value
	}
	return nil
}
