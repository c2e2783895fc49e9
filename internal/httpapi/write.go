package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"meterline/client"
	"meterline/internal/lineproto"
)

// drainedBodies is how many times the size limit is read and dropped, so that a sender can finish and see its 413.
const drainedBodies = 4

const (
	// writeOverhead is a write's memory apart from its body and points, mostly gzip's window.
	writeOverhead = 64 << 10
	// maxBatchBytes is the most that goes to the cluster at once. A larger body
	// goes in turns, each with its own time limit, so that size alone never fails it.
	maxBatchBytes = 8 << 20
	// expansion is the memory allowed for points, for each byte of their text.
	expansion = 4
	// maxSpareBody is the largest body whose memory is used again.
	maxSpareBody = 1 << 20
)

var (
	errTooLarge = errors.New("too large")
	errEncoding = errors.New("the Content-Encoding must be gzip or identity")

	spareBatches = sync.Pool{New: func() any { return new(client.Batch) }}
	spareBodies  sync.Pool
	spareGzip    = sync.Pool{New: func() any { return new(gzip.Reader) }}
)

func (a *API) write(w http.ResponseWriter, r *http.Request) {
	precision, err := lineproto.ParsePrecision(r.URL.Query().Get("precision"))
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	lease, err := a.writes.admit(writeOverhead)
	if err != nil {
		unavailable(w, err)
		return
	}
	defer lease.release()

	// The whole body comes first: the last line of a cut one could pass for another reading.
	body, err := a.readBody(r, lease)
	if err != nil {
		unsent := r.ContentLength > int64(a.limits.bodyBytes) && r.Header.Get("Expect") != ""
		if errors.Is(err, errTooLarge) && !unsent {
			// Closing on a sender in mid-body resets the connection, and it never sees the 413.
			_, _ = io.CopyN(io.Discard, r.Body, drainedBodies*int64(a.limits.bodyBytes))
		}
		a.refuseBody(w, err)
		return
	}
	defer keepBody(body)
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{})

	parser := lineproto.Parser{Precision: precision, Now: time.Now()}
	if err := a.saveLines(r.Context(), &parser, body, lease); err != nil {
		unavailable(w, fmt.Errorf("not all points are saved, and it is safe to send them all again: %w", err))
		return
	}
	a.metrics.pointsWritten.Add(float64(parser.Points))
	if parser.Refused.Count == 0 {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	a.metrics.linesRefused.Add(float64(parser.Refused.Count))
	reply := newErrorBody(http.StatusBadRequest, fmt.Sprintf("partial write: %s (lines refused: %d; points saved from the other lines: %d)",
		parser.Refused.Describe(10, "; "), parser.Refused.Count, parser.Points))
	reply.RefusedLines, reply.Lines = parser.Refused.Count, parser.Refused.First
	sendJSON(w, http.StatusBadRequest, reply)
}

func (a *API) saveLines(ctx context.Context, parser *lineproto.Parser, text []byte, lease *lease) error {
	deadline := time.Now().Add(a.limits.patience)
	info, err := a.clusterInfo(ctx, deadline)
	if err != nil {
		return err
	}
	parser.FeederTag, parser.MeterTag = info.FeederTag, info.MeterTag
	batchBytes := min(expansion*len(text)+writeOverhead, maxBatchBytes)
	if err := lease.grow(batchBytes); err != nil {
		return err
	}
	batch := spareBatches.Get().(*client.Batch)
	defer spareBatches.Put(batch)
	for len(text) > 0 {
		batch.Reset()
		if text = parser.Parse(text, true, batch, batchBytes); batch.Len() == 0 {
			continue
		}
		turn, cancel := context.WithDeadline(ctx, deadline)
		err := a.save(turn, batch)
		cancel()
		if err != nil {
			return err
		}
		deadline = time.Now().Add(a.limits.patience)
	}
	return nil
}

func (a *API) clusterInfo(ctx context.Context, deadline time.Time) (*client.Info, error) {
	if info := a.info.Load(); info != nil {
		return info, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	info, err := a.config.Client.Info(ctx)
	if err != nil {
		return nil, err
	}
	if info.Cluster == "" {
		return nil, errors.New("this node belongs to no cluster yet; a new cluster needs `meterline init`")
	}
	a.info.Store(&info)
	return &info, nil
}

// readBody takes memory as bytes arrive, so that a stalled sender holds little.
func (a *API) readBody(r *http.Request, lease *lease) ([]byte, error) {
	limit := a.limits.bodyBytes
	if r.ContentLength > int64(limit) {
		return nil, errTooLarge
	}
	source, expected := io.Reader(r.Body), int(r.ContentLength)
	switch strings.ToLower(r.Header.Get("Content-Encoding")) {
	case "", "identity":
	case "gzip", "x-gzip":
		unzip := spareGzip.Get().(*gzip.Reader)
		defer spareGzip.Put(unzip)
		if err := unzip.Reset(http.MaxBytesReader(nil, r.Body, int64(limit))); errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		source, expected = unzip, -1
	default:
		return nil, errEncoding
	}
	if expected < 0 {
		expected = limit
	}
	var body []byte
	for {
		if len(body) == cap(body) {
			// One byte more than expected leaves room to find the end.
			size := min(max(4*len(body), 32<<10), expected+1)
			room := spareBody(size)
			if err := lease.grow(max(size, cap(room)) - len(body)); err != nil {
				return nil, err
			}
			body = append(slices.Grow(room, size)[:0:max(size, cap(room))], body...)
		}
		n, err := source.Read(body[len(body):cap(body)])
		switch body = body[:len(body)+n]; {
		case len(body) > expected:
			return nil, errTooLarge
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			return nil, err
		}
	}
}

// spareBody returns an earlier request's memory if that is not far over the size, or nil.
func spareBody(size int) []byte {
	spare, _ := spareBodies.Get().(*[]byte)
	if spare == nil || cap(*spare) < size {
		return nil
	}
	if cap(*spare) > 4*size {
		spareBodies.Put(spare)
		return nil
	}
	return (*spare)[:0]
}

// keepBody offers a body's memory to later requests.
func keepBody(body []byte) {
	if cap(body) <= maxSpareBody {
		spareBodies.Put(&body)
	}
}

// refuseBody asks for the body again unless the sender is plainly at fault.
func (a *API) refuseBody(w http.ResponseWriter, err error) {
	_, overLimit := errors.AsType[*http.MaxBytesError](err)
	_, networkFailed := errors.AsType[net.Error](err)
	switch {
	case overLimit || errors.Is(err, errTooLarge):
		refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is over %d bytes, counted after decompression; nothing was saved, so send it in smaller batches", a.limits.bodyBytes))
	case errors.Is(err, errEncoding):
		refuse(w, http.StatusUnsupportedMediaType, err.Error())
	case errors.Is(err, errBusy):
		unavailable(w, err)
	case networkFailed:
		unavailable(w, fmt.Errorf("the body did not arrive in %v, and nothing was saved: %w", a.limits.slowPeer, err))
	default:
		refuse(w, http.StatusBadRequest, fmt.Sprintf("the body is damaged or cut short, and nothing was saved: %v", err))
	}
}

// influxQuery agrees to the CREATE DATABASE that version 1 collectors begin with.
func influxQuery(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 16<<10)
	if !strings.HasPrefix(strings.ToUpper(strings.TrimSpace(r.FormValue("q"))), "CREATE DATABASE") {
		refuse(w, http.StatusBadRequest, "InfluxQL is not supported; read points from /v1/points")
		return
	}
	sendJSON(w, http.StatusOK, json.RawMessage(`{"results":[{"statement_id":0}]}`))
}
