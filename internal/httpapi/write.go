package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"meterline/client"
	"meterline/internal/lineproto"
)

const (
	// writeOverhead is a write's memory apart from its body and points, mostly gzip's window.
	writeOverhead = 64 << 10
	// maxBatchBytes is the most that goes to the cluster at once. A larger body
	// goes in turns, each with its own time limit, so that size alone never fails it.
	maxBatchBytes = 8 << 20
	// expansion is the memory allowed for points, for each byte of their text.
	expansion = 4
)

// The parser checks the unit of times, since only it knows the precision.
var spareBatches = sync.Pool{New: func() any { return &client.Batch{TrustTimes: true} }}

func (a *API) write(w http.ResponseWriter, r *http.Request) {
	options, err := parseWriteOptions(r.URL.RawQuery)
	if err != nil {
		a.refusals.note(refusedRequest, "from", r.RemoteAddr, "error", err)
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
		a.refuseBody(w, r, err)
		return
	}
	defer keepBody(body)
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{})

	parser := lineproto.Parser{Precision: options.precision}
	if options.stamp {
		parser.Now = time.Now()
	}
	if err := a.saveLines(r.Context(), &parser, body, options, lease); err != nil {
		unavailable(w, fmt.Errorf("not all points are saved; %s: %w", parser.RetryAdvice(), err))
		return
	}
	a.metrics.pointsWritten.Add(float64(parser.Points))
	if parser.Refused.Count == 0 {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	a.metrics.linesRefused.Add(float64(parser.Refused.Count))
	refuseLines(w, &parser)
}

func refuseLines(w http.ResponseWriter, parser *lineproto.Parser) {
	refused := &parser.Refused
	message := fmt.Sprintf("partial write: %s (lines refused in whole or in part: %d; points saved: %d)", refused.Describe(10, "; "), refused.Count, parser.Points)
	if parser.Points == 0 {
		// InfluxDB's Go client keeps quiet about a "partial write", which would hide a wrong precision or tag name.
		message = fmt.Sprintf("nothing was saved: %s (lines refused: %d)", refused.Describe(10, "; "), refused.Count)
	}
	reply := newErrorBody(http.StatusBadRequest, message)
	reply.RefusedLines, reply.Lines = refused.Count, refused.First
	sendJSON(w, http.StatusBadRequest, reply)
}

func (a *API) saveLines(ctx context.Context, parser *lineproto.Parser, text []byte, options writeOptions, lease *lease) error {
	deadline := time.Now().Add(a.limits.patience)
	info, err := a.clusterInfo(ctx, deadline)
	if err != nil {
		return err
	}
	if err := a.admitBuckets(ctx, deadline, options); err != nil {
		return err
	}
	parser.FeederTag, parser.MeterTag = info.FeederTag, info.MeterTag
	batchBytes := min(expansion*len(text)+writeOverhead, maxBatchBytes)
	if err := lease.grow(batchBytes); err != nil {
		return err
	}
	batch := spareBatches.Get().(*client.Batch)
	defer spareBatches.Put(batch)
	var sink lineproto.Sink = batch
	for len(text) > 0 {
		batch.Reset()
		rewind := parser.Mark()
		rest := parser.Parse(text, true, sink, batchBytes)
		turn, cancel := context.WithDeadline(ctx, deadline)
		err := a.save(turn, batch)
		cancel()
		if ambiguous, ok := errors.AsType[*client.AmbiguousError](err); ok {
			// Nothing was saved, so the same text goes again, and this time those lines are named.
			rewind()
			sink = unambiguous{sink, ambiguous}
			continue
		}
		if err != nil {
			return err
		}
		text, sink, deadline = rest, batch, time.Now().Add(a.limits.patience)
	}
	return nil
}

// unambiguous is a sink that refuses the points which need a feeder.
type unambiguous struct {
	lineproto.Sink
	refused *client.AmbiguousError
}

func (u unambiguous) AddBytes(feeder, meter, channel []byte, at int64, value float64) error {
	if len(feeder) == 0 {
		reading := client.Reading{Meter: string(meter), Channel: string(channel), Time: at}
		if feeders := u.refused.Feeders[reading]; feeders != nil {
			return &client.AmbiguousError{Feeders: map[client.Reading][]string{reading: feeders}}
		}
	}
	return u.Sink.AddBytes(feeder, meter, channel, at, value)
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
		return nil, errors.New("this node " + info.Unjoined)
	}
	a.info.Store(&info)
	return &info, nil
}
