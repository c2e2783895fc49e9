// Package read answers a Request. It decides which spans and meters to scan, merges a meter's feeders,
// checks that no reading has moved meanwhile, and keeps copies of busy feeders current.
package read

import (
	"meterline/internal/base/flow"
	"meterline/internal/caller/follow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

// Reader begins a client's queries, and has the hints that they leave each other. Any goroutine may use it.
type Reader struct {
	router *route.Router
	// shelf is nil unless the client follows.
	shelf     *follow.Shelf
	guesses   guesses
	deletions scan.Deletions
	// queryGate holds back whole queries. scoutGate takes its place for those that a copy is about to serve. The router guards both.
	queryGate, scoutGate flow.Window
	// Increases cost several times what totals do, and have a gate of their own so that those need not wait for them.
	totalGate, increaseGate flow.Window
}

// wholeGate is narrow, since one such query has many calls out at once.
var wholeGate = flow.Window{Elastic: true, First: flow.Few / 4, Least: 2, Late: 3 * flow.Late}

// NewReader returns one that knows of no meter.
func NewReader(router *route.Router) *Reader {
	return &Reader{router: router, queryGate: flow.Entrance(flow.Small), totalGate: wholeGate, increaseGate: wholeGate}
}

// Whole prepares the entrance of a total or an increase.
func (r *Reader) Whole(net route.Network, request *Request) *route.Whole {
	gate := &r.totalGate
	if request.Digest.Increase {
		gate = &r.increaseGate
	}
	return r.router.NewWhole(net, gate, r.LaneOf(request.Spans, request.Meters))
}

// WatchDeletions starts a watch.
func (r *Reader) WatchDeletions() *scan.DeletionWatch { return r.deletions.Watch() }

// LaneOf returns the range in which a query is thought to begin, or zero.
func (r *Reader) LaneOf(spans []keys.Span, meters []string) uint64 {
	if len(spans) > 0 {
		return r.router.LaneAt(spans[0].Start)
	}
	if len(meters) > 0 {
		if feeders := r.guess(meters[0]).feeders; len(feeders) > 0 {
			return r.router.LaneAt(keys.Meter(feeders[0], meters[0]).Start)
		}
	}
	return 0
}
