package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
)

const (
	// queryMemory is a query's memory at worst, when its reader stalls: the frames that the client has read ahead, and the writer's buffers.
	queryMemory = 8 << 20
	// A query begins with firstMemory, and takes replyGrowth for each byte of its replies. Up to smallMemory, it is in nobody's way.
	firstMemory, replyGrowth, smallMemory = 16 << 10, 32, 256 << 10
)

func contentType(format export.Format) string {
	switch format {
	case export.CSV:
		return "text/csv; charset=utf-8"
	case export.Table:
		return "text/plain; charset=utf-8"
	case export.Parquet:
		return "application/vnd.apache.parquet"
	case export.JSON:
		return "application/json; charset=utf-8"
	}
	return "application/vnd.apache.arrow.stream"
}

// serveAnswer admits a query, and ends the answer that it produces.
func (a *API) serveAnswer(w http.ResponseWriter, r *http.Request, p plan, lease *lease) {
	ctx, interrupt := context.WithCancelCause(r.Context())
	defer interrupt(nil)
	out := &answer{outlet: outlet{w: w, interrupt: interrupt}, format: p.format, lease: lease, limits: &a.limits}
	if p.format == export.Arrow && onThisMachine(r) {
		out.format = export.NearArrow
	}
	if lease.covered, lease.overhead = firstMemory, p.overhead; p.class == flow.Bulk {
		lease.covered = lease.safeShare(queryMemory) // nothing else bounds how many of these read ahead at once
	}
	v := visit{class: p.class, memory: lease.covered + p.memory, request: r}
	if p.query != nil {
		v.part = a.lane(p.query)
	}
	allotted, err := allot(ctx, lease)
	if err != nil {
		unavailable(w, err)
		return
	}
	defer allotted.Return()
	if !a.admit(ctx, w, lease, v) {
		return
	}
	defer a.running.end(a.running.begin(ctx, subject{p.statement, r.URL}, allotted.Time, interrupt))
	// Cut JSON is never valid, but CSV and Arrow often are.
	if !r.ProtoAtLeast(1, 1) && p.format != export.JSON {
		out.measured = &measuredBody{lease: lease}
	} else if !p.format.Binary() && acceptsGzip(r) {
		out.zip = new(zipper)
		defer out.zip.release()
	}
	var rows int64
	a.inTurn(ctx, lease, func(ctx context.Context, _ *admission.Turn) {
		rows, err = p.write(admission.WithAccount(ctx, lease), out)
	})
	if _, failure := export.Gaps(err); failure == nil && out.measured != nil {
		err = out.measured.sendTo(ctx, out)
	}
	if _, failure := export.Gaps(err); failure == nil && out.zip != nil && !out.whole {
		err = out.sendZipped(nil, true)
	}
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	if out.stalled != nil {
		lease.release()
		err = cmp.Or(out.awaitReader(a.unread), err)
	}
	a.conclude(r, out, rows, err)
}

// conclude reports an error in the status line if it still can, and else breaks the connection.
func (a *API) conclude(r *http.Request, out *answer, rows int64, err error) {
	switch _, err := export.Gaps(err); {
	case err == nil:
		if a.metrics.pointsRead.Add(float64(rows)); export.Ahead(out.lastReadings) {
			out.w.Header().Set(aheadHeader, "true")
		}
	case errors.Is(err, errNeedsHTTP11):
		refuse(out.w, http.StatusBadRequest, err.Error())
	case !out.started && wasStopped(err):
		refuse(out.w, http.StatusConflict, err.Error()) // after a 503 it would be sent again
	case !out.started:
		failRead(out.w, err)
	default:
		a.metrics.brokenAnswers.Inc()
		// A reader that hangs up is no news.
		if !errors.Is(context.Cause(r.Context()), context.Canceled) {
			a.config.Logger.Warn("answer broken off", "client", r.RemoteAddr, "rows", rows, "error", err)
		}
		panic(http.ErrAbortHandler)
	}
}

// answer sends the status with the first bytes, so that until then an error can take its place.
type answer struct {
	outlet
	format  export.Format
	missing []client.Gap
	// lastReadings, if set, are the rows of an answer that the present bounds.
	lastReadings export.Rows
	limits       *limits
	lease        *lease
	started      bool
	// whole says that the first piece is also the last.
	whole bool
	// measured, if set, takes the whole body before any is sent.
	measured *measuredBody
	// zip, if set, compresses the body.
	zip *zipper
}

// aheadHeader marks last readings that leave out some which are dated after the present. It is a trailer if the answer had begun by then.
const aheadHeader = "Meterline-Ahead"

// maxMissingHeaders keeps the headers within what proxies accept. The body lists every gap.
const maxMissingHeaders = 8

// Borrow implements export.Borrower. An answer with a length needs no last chunk, which would be a packet more.
func (a *answer) Borrow(p []byte, whole bool) (kept bool, err error) {
	a.whole = whole && a.measured == nil
	flowing := a.stalled == nil
	_, err = a.write(p)
	return flowing && a.stalled != nil && a.zip == nil, err
}

var sparePieces = sync.Pool{New: func() any { return new([]byte) }}

// Write is for a piece that the caller will use again.
func (a *answer) Write(p []byte) (int, error) {
	piece := sparePieces.Get().(*[]byte)
	*piece = append((*piece)[:0], p...)
	kept, err := a.Borrow(*piece, false)
	if !kept {
		sparePieces.Put(piece)
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (a *answer) write(p []byte) (_ int, err error) {
	if a.measured != nil {
		return a.measured.Write(p)
	}
	// Once a long answer has begun, a lack of memory could only break it.
	if len(p) >= smallMemory/2 && !a.whole {
		err = a.lease.cover(a.lease.wholeShare())
	} else {
		err = a.lease.cover(min(2*len(p), queryMemory))
	}
	if err != nil {
		return 0, err
	}
	if a.whole && len(p) < minZippedBytes {
		a.zip = nil
	}
	if a.zip == nil {
		return a.send(p)
	}
	return len(p), a.sendZipped(p, a.whole)
}

func (a *answer) sendZipped(p []byte, last bool) error {
	_, err := a.send(a.zip.piece(p, last))
	if a.stalled != nil {
		a.zip.memory = nil // the outlet may have it
	}
	return err
}

func (a *answer) send(p []byte) (n int, err error) {
	if !a.started {
		a.started = true
		header := a.w.Header()
		header.Set("Content-Type", contentType(a.format))
		if a.whole {
			header.Set("Content-Length", strconv.Itoa(len(p)))
		}
		if a.zip != nil {
			header.Set("Content-Encoding", "gzip")
		}
		if export.Ahead(a.lastReadings) {
			header.Set(aheadHeader, "true")
		} else if a.lastReadings != nil && !a.whole && a.measured == nil {
			header.Set("Trailer", aheadHeader)
		}
		if len(a.missing) > 0 {
			header.Set("Meterline-Partial", "true")
			for _, gap := range a.missing[:min(len(a.missing), maxMissingHeaders)] {
				header.Add("Meterline-Missing", fmt.Sprintf("%.300s", strconv.QuoteToASCII(export.Interval(gap))))
			}
			a.w.WriteHeader(http.StatusPartialContent)
		}
	}
	timeout := a.limits.slowPeer
	if a.lease.pool.short() {
		timeout = min(timeout, a.limits.patience)
	}
	a.lease.turn.Aside(func() {
		if a.measured != nil || a.whole && len(p) <= directBytes {
			err = a.sendDirectly(p, timeout)
		} else {
			err = a.outlet.send(p, timeout)
		}
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}
