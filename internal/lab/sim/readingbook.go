package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// readingBook is the plain record that the joiners' answers are checked against. Every written value is unique.
type readingBook struct {
	// rules are in the order that they were stored.
	rules    []rule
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

// rule is a change of the ids. It began when it was stored, and ended when a command first succeeded.
type rule struct {
	act
	ids declared.IDs
	// prepared is when the command that stored it began.
	prepared moment
}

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

func (b *readingBook) latest() *rule { return &b.rules[len(b.rules)-1] }

func (b *readingBook) beginRule(ids declared.IDs) {
	if len(b.rules) == 0 || b.latest().ids != ids {
		b.rules = append(b.rules, rule{act: act{began: b.tick()}, ids: ids})
	}
}

func (b *readingBook) endRule() {
	if latest := b.latest(); latest.ended == 0 {
		b.end(&latest.act, nil)
	}
}

// under returns the ids that some range may have gone by during a call.
func (b *readingBook) under(call *act) (ids []declared.IDs) {
	for _, r := range b.rules {
		if r.before(call) {
			ids = nil
		}
		if !call.before(&r.act) {
			ids = append(ids, r.ids)
		}
	}
	return ids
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

// sets reports whether a write decides what a feeder has.
func (b *readingBook) sets(w *sending, stored string) bool {
	return w.feeder == stored || !slices.ContainsFunc(b.under(&w.act), func(ids declared.IDs) bool { return !turns.Joined(ids, w.feeder, stored) })
}

// maySet reports whether it can. One that was given up may land under any later rule.
func (b *readingBook) maySet(w *sending, stored string) bool {
	call := w.act
	if !call.succeeded {
		call.ended = 0
	}
	return w.feeder == stored || slices.ContainsFunc(b.under(&call), func(ids declared.IDs) bool { return turns.Joined(ids, w.feeder, stored) })
}

// check takes a whole answer.
func (b *readingBook) check(request *read.Request, asked act, answer []reading) error {
	feeders, apart := map[settle.Reading][]string{}, slices.Contains(b.under(&asked), declared.IDsPerFeeder)
	for _, row := range answer {
		r := readingOf(row.point)
		if feeders[r] = append(feeders[r], row.Feeder); len(feeders[r]) > 1 && slices.Contains(feeders[r], "") && !apart {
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
	if !b.maySet(own, row.Feeder) || row.Feeder == "" && own.feeder != "" {
		return fmt.Errorf("that value was sent under feeder %q", own.feeder)
	}
	for _, later := range writes[at+1:] {
		seen := later.seen[row.Feeder]
		stands := later.succeeded && later.before(asked) && b.sets(later, row.Feeder)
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
		if other, twice := values[readingOf(row.point)]; twice && other != row.value && len(b.rules) == 1 && b.latest().ids == declared.IDsUnique {
			return fmt.Errorf("%v also has the value %v", row, other)
		}
		values[readingOf(row.point)] = row.value
	}
	return nil
}
