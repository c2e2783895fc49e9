package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// MaxExchanges bounds those that one call declares or lists. An increase that meets more marks all its figures as estimated.
const MaxExchanges = 1_000_000

var errManyExchanges = fmt.Errorf("%w: over %d exchanges are selected; choose fewer meters or a shorter window", route.ErrInvalid, MaxExchanges)

// heldExchanges are held back by a listing, so that it can still take in those that are handed on.
const heldExchanges = 1 << 16

var errHandedOn = fmt.Errorf("%w (a delete may have handed an exchange on)", errSuspect)

// EachExchange gives those that are stored for a request's series and times, some at a time. A long list fails if one may have been handed on meanwhile.
func EachExchange(ctx context.Context, host Host, of read.Request, take func([]digest.Exchange) error) error {
	r := exchangeRead{run: &run{host: host, ctx: ctx}, of: of, feeders: of.Spans, among: digest.SeriesSet{All: true}, overflow: take}
	if err := r.read(); err != nil {
		return err
	}
	return outcomeOf(take(r.list), r.gaps)
}

// Exchanges returns them all at once.
func Exchanges(ctx context.Context, host Host, of read.Request) ([]digest.Exchange, error) {
	return (&exchangeRead{run: &run{host: host, ctx: ctx}, of: of, feeders: of.Spans, among: digest.SeriesSet{All: true}}).all()
}

// ExchangesOfMeters is Exchanges for some meters, each on one feeder. It may add those of their other feeders.
func ExchangesOfMeters(ctx context.Context, host Host, meters []keys.Series, from, to int64) ([]digest.Exchange, error) {
	among := setOfMeters(meters)
	return (&exchangeRead{run: &run{host: host, ctx: ctx}, of: read.Request{Spans: read.SpansByFeeder(among.Keys), From: from, To: to}, among: among}).all()
}

// exchangeRead finds every exchange, though a delete may hand it on from a feeder that has yet to be read to one that has been.
// The empty feeder is read first. The meters that any other may have handed on are read again by meter, which follows them.
type exchangeRead struct {
	run *run
	of  read.Request
	// feeders are whole ones, to which exchanges are followed, or none for all.
	feeders keys.Spans
	among   digest.SeriesSet
	// overflow, if set, takes the list whenever it has grown long.
	overflow   func([]digest.Exchange) error
	overflowed bool

	list []digest.Exchange
	gaps []scan.Gap
}

func (r *exchangeRead) all() ([]digest.Exchange, error) {
	err := r.read()
	if len(r.list) > MaxExchanges {
		return nil, errManyExchanges
	}
	return r.list, outcomeOf(err, r.gaps)
}

// read stops once the list is over MaxExchanges.
func (r *exchangeRead) read() (err error) {
	request := settle.ExchangesOf(r.of)
	var noted *filing
	if _, one := keys.OneFeeder(keys.Spans(request.Spans).Hull()); !one && len(request.Meters) == 0 && request.From < request.To {
		if noted, err = r.run.noteFiling(&request, request.Spans); err != nil {
			return err
		}
		noted.sparesUnnamed = true
	}
	rows := r.run.read(request)
	switch err := r.take(rows); {
	case err != nil || !rows.SharesIDs() || len(r.list) > MaxExchanges:
		return err
	case len(request.Meters) > 0 && !r.overflowed:
		return r.readAgain(withdrawnUnnamed(r.list))
	case noted == nil:
		return nil
	}
	noted.leaveOut(spansOf(r.gaps))
	meters, down, err := noted.suspects()
	if r.addGaps(down); err != nil {
		return err
	}
	return r.readAgain(meters)
}

// suspects returns, in ascending order, the meters that are on several feeders and have had a delete since the marks.
func (f *filing) suspects() (meters []string, down []scan.Gap, err error) {
	c, err := f.since()
	if err != nil || len(c.removed) == 0 {
		return nil, c.down, err
	}
	var removed keys.Spans
	for _, each := range c.removed {
		removed = append(removed, each.Span)
	}
	removed = removed.Disjoint()
	if !f.run.eachMeter(&digest.Spec{Kind: digest.SharedEntries}, func(names []keys.Series, _ bool) bool {
		if len(keysWithin(names, removed)) > 0 {
			meters = append(meters, names[0].Meter)
		}
		return true
	}) && !f.partial {
		return nil, nil, errHandedOn
	}
	slices.Sort(meters)
	return meters, c.down, nil
}

// withdrawnUnnamed returns the ascending meters with an exchange that a list has as withdrawn from the empty feeder, and on no other.
// Naming its feeder stores it there and then withdraws it, so it may have been missed.
func withdrawnUnnamed(list []digest.Exchange) (meters []string) {
	eventOf := func(e digest.Exchange) keys.Key { return keys.Key{Series: meterOf(e.Series), Time: e.Time} }
	lone := map[keys.Key]string{}
	for _, e := range list {
		if e.Withdrawn() && turns.Unnamed(e.Series) {
			lone[eventOf(e)] = meterOfExchange(e)
		}
	}
	for i := 0; i < len(list) && len(lone) > 0; i++ {
		if !list[i].Withdrawn() {
			delete(lone, eventOf(list[i]))
		}
	}
	return slices.Compact(slices.Sorted(maps.Values(lone)))
}

func meterOfExchange(e digest.Exchange) string {
	name, _ := keys.ParseSeries(e.Series) // it was made by Series.Key
	return name.Meter
}

func (r *exchangeRead) take(rows *Reader) error {
	defer rows.Close()
	for len(r.list) <= MaxExchanges && rows.Next() {
		if d := rows.Digested(); r.among.Has(keyOfMeter(d.Series)) {
			r.list = digest.AppendExchanges(r.list, d.Series, d.Rows)
		}
		// The last may still lack its second point.
		if last := len(r.list) - 1; r.overflow != nil && last >= heldExchanges {
			if err := r.overflow(r.list[:last]); err != nil {
				return err
			}
			r.list, r.overflowed = slices.Delete(r.list, 0, last), true
		}
	}
	r.addGaps(rows.Gaps())
	return rows.Query.Err()
}

func (r *exchangeRead) addGaps(gaps []scan.Gap) {
	for _, gap := range gaps {
		r.gaps = scan.AddGap(r.gaps, gap, true)
	}
}

// readAgain replaces what the list has of some ascending meters.
func (r *exchangeRead) readAgain(meters []string) error {
	if len(meters) == 0 {
		return nil
	}
	again, request := exchangeRead{among: digest.SeriesSet{All: true}}, settle.ExchangesOf(r.of)
	request.Meters, request.Spans = meters, r.feeders
	if err := again.take(r.run.read(request)); err != nil {
		return err
	}
	if r.addGaps(again.gaps); r.overflowed && len(again.list) > 0 {
		return errHandedOn
	}
	r.list = append(slices.DeleteFunc(r.list, func(e digest.Exchange) bool {
		_, replaced := slices.BinarySearch(meters, meterOfExchange(e))
		return replaced
	}), again.list...)
	slices.SortStableFunc(r.list, func(a, b digest.Exchange) int {
		if len(r.of.Meters) > 0 {
			return keys.CompareIDs(meterOfExchange(a), meterOfExchange(b))
		}
		return cmp.Compare(a.Series, b.Series)
	})
	return nil
}

func keyOfMeter(series keys.Series) string {
	return keys.Series{Feeder: series.Feeder, Meter: series.Meter}.Key()
}

func setOfMeters(meters []keys.Series) (set digest.SeriesSet) {
	for _, meter := range meters {
		set.Keys = append(set.Keys, keyOfMeter(meter))
	}
	slices.Sort(set.Keys)
	set.Keys = slices.Compact(set.Keys)
	return set
}
