package query

import (
	"context"
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// MaxExchanges bounds those that one call declares or lists. An increase that meets more marks all its figures as estimated.
const MaxExchanges = 1_000_000

// Exchanges returns those that are stored for a request's series and times.
func Exchanges(ctx context.Context, host Host, of route.Request) (stored []digest.Exchange, err error) {
	rows := Read(ctx, host, route.Request{
		Meters: of.Meters, Spans: of.Spans, Channels: keys.ExchangeChannels(of.Channels), From: of.From, To: of.To, Partial: of.Partial,
		Digest: &digest.Spec{Kind: digest.ExchangePoints},
	})
	defer rows.Close()
	for rows.Next() {
		if stored = digest.AppendExchanges(stored, rows.Digested().Series, rows.Digested().Rows); len(stored) > MaxExchanges {
			return nil, fmt.Errorf("%w: over %d exchanges are selected; choose fewer meters or a shorter window", route.ErrInvalid, MaxExchanges)
		}
	}
	return stored, rows.Err()
}
