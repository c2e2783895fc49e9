package settle

import (
	"maps"
	"math"
	"slices"
	"time"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// An exchange holds on all its meter's joined feeders, wherever it is stored. So whatever parts two of those must first hand it on.

// StoredExchange is one feeder's copy.
type StoredExchange struct {
	Feeder string
	digest.Exchange
}

// ExchangeOn returns what the stored copies of one exchange declare on one of its id's ascending feeders.
func ExchangeOn(feeder string, all []string, ids declared.IDs, copies []StoredExchange) (e digest.Exchange, holds bool) {
	unplaced := slices.ContainsFunc(copies, func(c StoredExchange) bool { return c.Feeder == "" && c.live() })
	// Naming its feeder withdraws an exchange from the empty one, which is no difference.
	bearing := slices.DeleteFunc(slices.Clone(copies), func(c StoredExchange) bool {
		return c.Feeder != feeder && !turns.Joined(ids, c.Feeder, feeder) || !c.live() && !unplaced && (ids != declared.IDsUnique || c.Feeder == "")
	})
	live := slices.IndexFunc(bearing, StoredExchange.live)
	if live < 0 {
		return e, false
	}
	e = bearing[live].Exchange
	differ := slices.ContainsFunc(bearing, func(c StoredExchange) bool { return c.Final != e.Final || c.Initial != e.Initial })
	mayBeANamesakes := ids != declared.IDsUnique && unplaced && feeder != "" && len(bearing) == 1 && len(all) > 2
	if (differ || mayBeANamesakes) && !math.IsNaN(e.Initial) {
		e.Final = math.NaN() // which marks the step
	}
	return e, true
}

func (c StoredExchange) live() bool { return !c.Withdrawn() }

// Parting is a delete, a restore or a change of ids, after which some feeders no longer see each other's exchanges.
type Parting struct {
	Before, After declared.IDs
	// Gone are the ascending keys whose exchanges are deleted, or are not restored.
	Gone keys.Spans

	// deleted is set for a delete, and has the only times at which those keys lose their readings.
	deleted *turns.Times
	// events are by meter and channel.
	events map[keys.Series][]*event
}

// event is one exchange of a meter.
type event struct {
	Reading
	copies []StoredExchange
	// sides has each known feeder of the meter. spared is the same outside the deleted times.
	sides, spared byFeeder
	// twins are the copies that are due to feeders which are not joined, but have its readings.
	twins []StoredExchange
}

// sides are the times of the readings next to an exchange.
type sides struct{ before, after int64 }

var noSides = sides{keys.MinTime, keys.MaxTime}

type byFeeder map[string]sides

// add takes a feeder's ascending times, but for those in a gap.
func (b byFeeder) add(feeder string, times []int64, gap turns.Times) {
	s, known := b[feeder]
	if !known {
		s = noSides
	}
	if at, _ := slices.BinarySearch(times, gap.From); at > 0 {
		s.before = max(s.before, times[at-1])
	}
	if at, _ := slices.BinarySearch(times, gap.To); at < len(times) {
		s.after = min(s.after, times[at])
	}
	b[feeder] = s
}

func (s sides) both() bool { return s.before != noSides.before && s.after != noSides.after }

func (s sides) nearest(other sides) sides {
	return sides{max(s.before, other.before), min(s.after, other.after)}
}

func (s sides) hasOneOf(other sides) bool {
	return s.before != noSides.before && s.before == other.before || s.after != noSides.after && s.after == other.after
}

// AddExchanges takes stored points, and passes over readings.
func (p *Parting) AddExchanges(name keys.Series, times []int64, values []float64) {
	if !keys.IsExchangeChannel(name.Channel) {
		return
	}
	for i, t := range times {
		at, initial := declared.TimeOfPoint(t)
		e := p.eventOf(Reading{name.Meter, keys.Exchanged(name.Channel), at})
		if e.copyOn(name.Feeder) == nil {
			e.copies = append(e.copies, StoredExchange{name.Feeder, digest.Exchange{Time: at, Final: math.NaN(), Initial: math.NaN()}})
			e.sides[name.Feeder] = noSides
		}
		if c := e.copyOn(name.Feeder); initial {
			c.Initial = values[i]
		} else {
			c.Final = values[i]
		}
	}
}

func (p *Parting) eventOf(r Reading) *event {
	register := keys.Series{Meter: r.Meter, Channel: r.Channel}
	if at := slices.IndexFunc(p.events[register], func(e *event) bool { return e.Time == r.Time }); at >= 0 {
		return p.events[register][at]
	}
	if p.events == nil {
		p.events = map[keys.Series][]*event{}
	}
	e := &event{Reading: r, sides: byFeeder{}, spared: byFeeder{}}
	p.events[register] = append(p.events[register], e)
	return e
}

func (e *event) copyOn(feeder string) *StoredExchange {
	if at := slices.IndexFunc(e.copies, func(c StoredExchange) bool { return c.Feeder == feeder }); at >= 0 {
		return &e.copies[at]
	}
	return nil
}

// AddReadings takes ascending times of a series, once all exchanges have been added.
func (p *Parting) AddReadings(name keys.Series, times []int64) {
	for _, e := range p.events[keys.Series{Meter: name.Meter, Channel: name.Channel}] {
		if e.sides.add(name.Feeder, times, turns.Times{From: e.Time, To: e.Time + 1}); p.deleted != nil {
			e.spared.add(name.Feeder, times, *p.deleted)
		}
	}
}

func (p *Parting) isGone(e *event, feeder string) bool {
	return len(p.Gone.Near(spanOf(Reading{e.Meter, keys.ExchangeChannel(e.Channel), e.Time}.on(feeder)))) > 0
}

// loses reports whether a feeder that stays is parted from a copy, and has none of its own to count on.
// A delete counts on none, since another may be about to remove it. Writing it again has that one look anew.
func (p *Parting) loses(e *event, feeder string) bool {
	own := e.copyOn(feeder)
	return (own == nil || !own.live() || p.deleted != nil) && !p.isGone(e, feeder) && slices.ContainsFunc(e.copies, func(c StoredExchange) bool {
		return c.live() && turns.Joined(p.Before, c.Feeder, feeder) && (p.isGone(e, c.Feeder) || !turns.Joined(p.After, c.Feeder, feeder))
	})
}

// heirs have readings on both sides of an exchange, or one that is next to it, now or among those that are left on both sides.
func (p *Parting) heirs(e *event, feeders []string) []string {
	now, left := noSides, noSides
	for feeder, s := range e.sides {
		if now = now.nearest(s); !p.isGone(e, feeder) {
			left = left.nearest(s)
		} else if spared, some := e.spared[feeder]; some {
			left = left.nearest(spared)
		}
	}
	return slices.DeleteFunc(slices.Clone(feeders), func(feeder string) bool {
		s := e.sides[feeder]
		needs := s.both() || s.hasOneOf(now) || left.both() && s.hasOneOf(left)
		return !needs || !p.loses(e, feeder)
	})
}

// Due returns the copies that keep every increase as it was. Where a step was in doubt, its copy has no final reading, and so keeps the mark.
func (p *Parting) Due() (due []declared.Exchange) {
	for _, events := range p.events {
		for _, e := range events {
			feeders, copies := slices.Sorted(maps.Keys(e.sides)), slices.Clone(e.twins)
			for _, feeder := range p.heirs(e, feeders) {
				if !slices.ContainsFunc(e.twins, func(c StoredExchange) bool { return c.Feeder == feeder }) {
					held, _ := ExchangeOn(feeder, feeders, p.Before, e.copies)
					if own := e.copyOn(feeder); own != nil && own.live() {
						held = own.Exchange // any doubt comes from the others, and goes with them
					}
					copies = append(copies, StoredExchange{feeder, held})
				}
			}
			for _, c := range copies {
				due = append(due, declared.Exchange{Feeder: c.Feeder, Meter: e.Meter, Channel: e.Channel, Time: time.Unix(0, e.Time), Final: c.Final, Initial: c.Initial})
			}
		}
	}
	return due
}
