package client

import (
	"context"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// remains is a read that a write depends on. It passes over marks of loss, since
// those are lifted only once the lost data has been written again.
type remains struct{ *Rows }

func (c *Client) readWhatIsLeft(ctx context.Context, request route.Request) remains {
	request.Partial, request.Unwatched = true, true
	return remains{c.read(ctx, request)}
}

func (r remains) end() error {
	r.Close()
	_, err := lossOnly(r.Err())
	return err
}

// lookUp is a search that a query depends on. It passes over marks of loss, and notes their keys.
type lookUp struct {
	client *Client
	lost   keys.Spans
}

func (l *lookUp) feedersOfMeters(ctx context.Context, meters []string) (map[string][]string, error) {
	directory := l.client.lookUp(ctx)
	feeders, err := directory.FeedersOfMeters(meters)
	l.lost = append(l.lost, directory.Lost...).Disjoint()
	return feeders, err
}

// outagesKey has the reads of one partial answer wait only once for each range that is down.
type outagesKey struct{}

func sharingOutages(ctx context.Context, request *route.Request) context.Context {
	if !request.Partial || ctx.Value(outagesKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, outagesKey{}, route.Outages{})
}

// stretch is the times from <= t < to. It may be empty.
type stretch struct{ from, to int64 }

func (a stretch) empty() bool { return a.from >= a.to }

func (a stretch) hull(b stretch) stretch {
	if a.empty() {
		return b
	} else if b.empty() {
		return a
	}
	return stretch{min(a.from, b.from), max(a.to, b.to)}
}

// A search holds metersPerLook at a time.
const metersPerLook = 4096

func merges(r *route.Request) bool {
	return r.Digest.JoinsFeeders() && (len(r.Meters) > 0 || r.Digest.Group == digest.AllTogether)
}

func takesIn(r *route.Request, feeder string) bool {
	return keys.Spans(r.Spans).Overlaps(keys.Feeders(feeder, feeder))
}

func extendRuns(runs []keys.Span, next keys.Span, joins bool) []keys.Span {
	if !joins {
		return append(runs, next)
	}
	runs[len(runs)-1].End = next.End
	return runs
}
