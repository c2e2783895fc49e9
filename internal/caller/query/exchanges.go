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
func Exchanges(ctx context.Context, host Host, of route.Request) ([]digest.Exchange, error) {
	stored, rows := (&run{host: host, ctx: ctx}).readExchanges(of)
	if len(stored) > MaxExchanges {
		return nil, fmt.Errorf("%w: over %d exchanges are selected; choose fewer meters or a shorter window", route.ErrInvalid, MaxExchanges)
	}
	return stored, rows.Err()
}

// readExchanges returns those of a selection, up to one past the limit, and the read that has ended.
func (r *run) readExchanges(of route.Request) (list []digest.Exchange, rows *Reader) {
	rows = r.read(route.Request{
		Meters: of.Meters, Spans: of.Spans, Channels: keys.ExchangeChannels(of.Channels), From: of.From, To: of.To, Partial: of.Partial,
		Digest: &digest.Spec{Kind: digest.ExchangePoints},
	})
	defer rows.Close()
	for len(list) <= MaxExchanges && rows.Next() {
		list = digest.AppendExchanges(list, rows.Digested().Series, rows.Digested().Rows)
	}
	return list, rows
}

// findExchanges sets those of an increase.
func (s *outageSearch) findExchanges() error {
	margins, spec := *s.increase, s.increase.Digest
	margins.From, margins.To = spec.Margins()
	list, rows := s.run.readExchanges(margins)
	spec.Unsure = spec.Unsure || len(list) > MaxExchanges
	spec.Exchanges.Set(list)
	return s.endRead(rows)
}
