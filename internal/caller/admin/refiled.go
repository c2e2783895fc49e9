package admin

import (
	"context"
	"slices"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// noteFiling takes the declarations with which a backup began.
func (c *Client) noteFiling(ctx context.Context, declarations setting.State) (query.Filing, error) {
	facts, err := declared.Fold(declarations.History)
	if err != nil {
		return query.Filing{}, err
	}
	return query.NoteFiling(ctx, c.remote, facts.IDs == declared.IDsPerFeeder)
}

// mendRefilings follows the copying of a backup, and returns the bytes that it has stored. See backup.Refiler.
func (c *Client) mendRefilings(ctx context.Context, archive *backup.Archive, m *backup.Manifest, filing query.Filing) (moved int64, err error) {
	// Only a backup that says that it is partial may rest on a partial read.
	partial := len(describeBackup(m, true, nil).Missing) > 0
	r := backup.Refiler{Archive: archive, Manifest: m, PerFeeder: filing.PerFeeder(), Read: func(meter string, times turns.Times, visit backup.Visitor) (bool, error) {
		return c.readMeter(ctx, read.Request{Meters: []string{meter}, Apart: true, Exchanges: true, From: times.From, To: times.To, Partial: partial}, visit)
	}}
	err = persist(ctx, func() error {
		removed, written, err := filing.Since()
		removed = slices.DeleteFunc(slices.Clone(removed), func(left keys.Selection) bool {
			return !slices.ContainsFunc(written, func(came keys.Selection) bool { return came.From < left.To && left.From < came.To })
		})
		if err != nil || len(removed) == 0 {
			return err
		}
		if r.Movers, err = c.moversAmong(ctx, removed); err != nil {
			return err
		}
		return r.Run(ctx, removed, written)
	})
	return r.Moved, err
}

func (c *Client) readMeter(ctx context.Context, request read.Request, visit backup.Visitor) (whole bool, err error) {
	rows := query.Read(ctx, c.remote, request)
	defer rows.Close()
	for rows.Next() {
		run := rows.Columns()
		if err := visit(keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, run.Times, run.Values); err != nil {
			return false, err
		}
	}
	return len(rows.Gaps()) == 0, rows.End()
}

// moversAmong lists the whole directory only if some selection has several meters.
func (c *Client) moversAmong(ctx context.Context, selections []keys.Selection) (backup.Movers, error) {
	var meters []string
	for _, each := range selections {
		name, err := keys.ParseSeries(each.Span.Start.Series)
		if err != nil || !keys.OneMeter(each.Span) {
			return c.listMoversAmong(ctx, selections)
		}
		meters = append(meters, name.Meter)
	}
	return c.remote.LookUp(ctx).FeedersOfMeters(meters)
}

func (c *Client) listMoversAmong(ctx context.Context, selections []keys.Selection) (backup.Movers, error) {
	var spans keys.Spans
	for _, each := range selections {
		spans = append(spans, each.Span)
	}
	spans = spans.Disjoint()
	selected := false // by any of the meter's feeders so far, of which each call brings one more
	return c.remote.LookUp(ctx).MetersWhere(func(meter string, feeders []string) bool {
		selected = selected && len(feeders) > 1 || len(spans.Near(keys.Meter(feeders[len(feeders)-1], meter))) > 0
		return selected && len(feeders) > 1
	})
}
