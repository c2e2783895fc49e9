package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"mime"
	"net/http"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

const (
	// A request of up to shortRequest bytes costs less to parse than its headers did.
	shortRequest = 4 << 10
	// listedMeterBytes is what a query keeps for each meter that it is given, beside the id's text.
	listedMeterBytes = 128
)

// A plan is a read that has been parsed.
type plan struct {
	format export.Format
	class  flow.Class
	// statement is empty unless it is SQL.
	statement string
	// query is nil for a listing.
	query *client.Query
	// Beyond what any query needs, it takes memory from the start, and overhead if its replies prove large.
	memory, overhead int
	write            producer
}

// A planner parses a read. The meters are those of its body.
type planner func(rawQuery string, meters []string) (plan, error)

// A producer writes one answer, and may borrow more memory meanwhile.
type producer func(context.Context, *answer) (rows int64, err error)

// classOf guesses the size of an answer. One that proves long falls to Bulk later.
func classOf(q *client.Query) flow.Class {
	const feederMeters, spanFeeders, manyHours = 1000, 10, 24 * 365
	meters := len(q.Meters)
	for i := 0; i < len(q.Feeders) && len(q.Meters) == 0; i++ {
		if meters += feederMeters; q.Feeders[i].First != q.Feeders[i].Last {
			meters += spanFeeders * feederMeters
		}
	}
	hours := float64(manyHours)
	if q.Latest {
		hours = 1
	} else if !q.From.IsZero() && q.To.IsZero() {
		hours = time.Since(q.From).Hours()
	} else if !q.From.IsZero() {
		hours = q.To.Sub(q.From).Hours()
	}
	switch meterHours := float64(meters) * hours; {
	case q.All || meterHours > manyHours || len(q.Meters) > feederMeters:
		return flow.Bulk
	case meterHours > 26 || meters > 8:
		return flow.Scan
	}
	return flow.Small
}

// read serves the requests that parse understands. A POST lists meters in its body.
func (a *API) read(parse planner) queryHandler {
	return func(w http.ResponseWriter, r *http.Request, lease *lease) (plan, bool) {
		var p plan
		var err error
		switch posted := r.Method == http.MethodPost; {
		case !posted && r.ContentLength != 0:
			refuse(w, http.StatusBadRequest, "a list of meters in the body needs POST")
			return plan{}, false
		case posted && !listsMeters(r):
			refuse(w, http.StatusUnsupportedMediaType, "the body must be one meter a line, as from curl -H 'Content-Type: text/plain' --data-binary @FILE; other parameters go in the address")
			return plan{}, false
		case !posted && len(r.URL.RawQuery) <= shortRequest:
			p, err = parse(r.URL.RawQuery, nil)
		default:
			body, ok := a.takeList(w, r, lease)
			if !ok {
				return plan{}, false
			}
			a.inTurn(r.Context(), lease, func(context.Context, *admission.Turn) { p, err = parseWithList(parse, r, body) })
		}
		if err != nil {
			refuse(w, http.StatusBadRequest, err.Error())
		}
		return p, err == nil
	}
}

// listsMeters guards against curl's -d, which sends a form by default and drops a file's line ends.
func listsMeters(r *http.Request) bool {
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return kind == "text/plain" || kind == "text/csv"
}

// takeList admits a long request, and lends its meters memory until the answer has ended.
func (a *API) takeList(w http.ResponseWriter, r *http.Request, lease *lease) (body []byte, ok bool) {
	class, query := flow.Scan, []byte(r.URL.RawQuery)
	if r.ContentLength < 0 || int(r.ContentLength)+len(query) > shortRequest {
		class = flow.Bulk
	}
	if !a.admit(r.Context(), w, lease, visit{class: class, memory: 2*len(query) + listedMeterBytes*bytes.Count(query, []byte(","))}) {
		return nil, false
	}
	body, err := a.readBody(w, r, lease)
	// A comma is refused later, but not before the line has been split at each.
	meters := bytes.Count(body, []byte("\n")) + bytes.Count(body, []byte(","))
	needed := 2*len(body) + listedMeterBytes*meters
	if int64(needed) > lease.pool.limit {
		refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("a list of %d meters needs %d MiB, and this node has %d for queries; send it in parts, or raise --memory",
			meters, needed>>20, lease.pool.limit>>20))
		return nil, false
	}
	if err == nil {
		err = lease.grow(needed)
	}
	if err != nil {
		a.refuseBody(w, r, err)
	}
	return body, err == nil
}

func parseWithList(parse planner, r *http.Request, body []byte) (plan, error) {
	if r.Method != http.MethodPost {
		return parse(r.URL.RawQuery, nil)
	}
	meters, err := params.MeterLines(bytes.NewReader(body))
	if err != nil {
		return plan{}, fmt.Errorf("the body: %w", err)
	}
	return parse(r.URL.RawQuery, meters)
}
