package query

import (
	"context"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// MaxExchanges bounds those that one call declares or lists. An increase that meets more marks all its figures as estimated.
const MaxExchanges = 1_000_000

var errManyExchanges = fmt.Errorf("%w: over %d exchanges are selected; choose fewer meters or a shorter window", route.ErrInvalid, MaxExchanges)

// ReadExchanges starts the read of Exchanges.
func ReadExchanges(ctx context.Context, host Host, of route.Request) *Reader {
	return Read(ctx, host, settle.ExchangesOf(of))
}

// Exchanges returns those that are stored for a request's series and times.
func Exchanges(ctx context.Context, host Host, of route.Request) (stored []digest.Exchange, err error) {
	rows := ReadExchanges(ctx, host, of)
	defer rows.Close()
	if stored = appendExchanges(nil, rows, digest.SeriesSet{All: true}); len(stored) > MaxExchanges {
		return nil, errManyExchanges
	}
	return stored, rows.Err()
}

// ExchangesOfMeters is Exchanges for some meters, each on one feeder.
func ExchangesOfMeters(ctx context.Context, host Host, meters []keys.Series, from, to int64) (stored []digest.Exchange, err error) {
	among := setOfMeters(meters)
	rows := Read(ctx, host, settle.ExchangesOf(route.Request{Spans: route.SpansByFeeder(among.Keys), From: from, To: to}))
	defer rows.Close()
	if stored = appendExchanges(nil, rows, among); len(stored) > MaxExchanges {
		return nil, errManyExchanges
	}
	return stored, rows.Err()
}

// appendExchanges stops once the list is too long.
func appendExchanges(list []digest.Exchange, rows *Reader, among digest.SeriesSet) []digest.Exchange {
	for len(list) <= MaxExchanges && rows.Next() {
		if d := rows.Digested(); among.Has(keyOfMeter(d.Series)) {
			list = digest.AppendExchanges(list, d.Series, d.Rows)
		}
	}
	return list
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
