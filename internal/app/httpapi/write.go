package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/cluster/setting"
	"meterline/internal/dataio/lineproto"
)

const (
	// writeOverhead is a write's memory apart from its body and points, mostly gzip's window.
	writeOverhead = 64 << 10
	// maxBatchBytes is the most that goes to the cluster at once. A larger body
	// goes in parts, each with its own time limit, so that size alone never fails it.
	maxBatchBytes = 2 << 20
	// maxFeederless bounds a part too, since each point with no feeder takes look-ups.
	maxFeederless = 5000
	// Most meters need none, and so small a part is then mostly a wait for the disks. A large body would outlast its sender, and each repeat begin anew.
	// So the bound doubles after each quickParts in a row that took under a quickShare-th of their time, at most twice.
	quickParts, quickShare = 4, 16
	// maxLookUps makes it smaller where their meters have been on several feeders.
	maxLookUps = 2 * maxFeederless
	// expansion is the memory allowed for points, for each byte of their text.
	expansion = 4
)

// The parser checks the unit of times, since only it knows the precision.
var spareBatches = sync.Pool{New: func() any { return &client.Batch{TrustTimes: true} }}

func (a *API) write(w http.ResponseWriter, r *http.Request) {
	options, err := parseWriteOptions(r.URL.RawQuery)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	lease := a.writes.lease()
	defer lease.release()
	came, ctx := time.Now(), whileWanted(r.Context())
	deadline, err := a.deadlineOf(ctx)
	if err == nil {
		err = a.enter(ctx, lease, visit{class: flow.Write, part: collectorOf(r), deadline: deadline, memory: writeOverhead, request: r})
	}
	atDoor := time.Since(came)
	if err == nil && atDoor > flow.Late {
		err = admission.WantedOf(ctx)()
	}
	if err != nil {
		lease.pass.StandAside()
		unavailable(w, err)
		return
	}

	body := new(lines)
	defer body.release()
	if err := a.readLines(w, r, lease, body); err != nil {
		a.refuseBody(w, r, err)
		return
	}

	parser := lineproto.Parser{Precision: options.precision, MaxFeederless: maxFeederless}
	if options.stamp {
		parser.Now = time.Now()
	}
	if err := a.saveLines(ctx, &parser, body, options, lease, atDoor); err != nil {
		if errors.Is(err, errNotAccepted) {
			refusedBucket.give(w)
		}
		failWrite(w, err, &parser, body)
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
	refusedLines.give(w)
	sendJSON(w, http.StatusBadRequest, reply)
}

func (a *API) saveLines(ctx context.Context, parser *lineproto.Parser, body *lines, options writeOptions, lease *lease, atDoor time.Duration) error {
	deadline, err := a.deadlineAfter(ctx, body.checking)
	if err != nil {
		return err
	}
	// The end of a long body arrives only once it is read, so the kernel knows nothing of that wait.
	if latest := time.Now().Add(a.savingTime() - atDoor); latest.Before(deadline) {
		deadline = latest
	}
	info, err := a.clusterInfo(ctx, deadline)
	if err != nil {
		return err
	}
	if err := a.admitSource(ctx, deadline, options.source); err != nil {
		return err
	}
	parser.FeederTag, parser.MeterTag = info.FeederTag, info.MeterTag
	if parser.IgnoredTags, err = a.tagsToIgnore(ctx, deadline); err != nil {
		return err
	} else if len(parser.IgnoredTags) > 0 {
		if err := lease.grow(min(expansion*len(body.buffer), lineproto.MostIgnoringBytes)); err != nil {
			return err
		}
	}
	batchBytes := min(expansion*len(body.buffer)+writeOverhead, maxBatchBytes)
	if err := lease.grow(batchBytes); err != nil {
		return err
	}
	a.inTurn(ctx, lease, func(ctx context.Context, turn *admission.Turn) {
		parser.Yield = turn.Yield
		err = a.saveInParts(ctx, parser, body, lease, batchBytes, deadline)
	})
	return err
}

// saveInParts gives the cluster until a deadline for the first part, and the usual time for each of the others. Progress within a part renews that.
// The lease has batchBytes for a part.
func (a *API) saveInParts(ctx context.Context, parser *lineproto.Parser, body *lines, lease *lease, batchBytes int, deadline time.Time) error {
	leased, partBytes, quick := batchBytes, batchBytes, 0
	batch := spareBatches.Get().(*client.Batch)
	defer spareBatches.Put(batch)
	var sink lineproto.Sink = batch
	for !body.ended() {
		if err := cmp.Or(ctx.Err(), body.fill(lease.turn)); err != nil {
			return err
		}
		text := body.text
		// A single line cannot be cut.
		if batch.MaxLookUps = 0; parser.MaxFeederless > 1 && partBytes > 1 {
			batch.MaxLookUps = maxLookUps
		}
		batch.Reset()
		rewind := parser.Mark()
		rest := parser.Parse(text, body.more == nil, sink, partBytes)
		if parser.Postponed != nil {
			return parser.Postponed
		}
		// The parser keeps the names of a line too, and the batch has room to spare.
		if needed := batchBytes + 3*(parser.PartBytes-batchBytes); needed > leased {
			if err := lease.grow(needed - leased); err != nil {
				return err
			}
			leased = needed
		}
		part, cancel := admission.WithRenewableDeadline(ctx, deadline, a.savingTime())
		began := time.Now()
		err := a.save(part, batch)
		deadline, _ = admission.Latest(part).Deadline()
		cancel()
		if quick++; err != nil || time.Since(began) > a.savingTime()/quickShare {
			quick = 0
		}
		if errors.Is(err, client.ErrManyLookUps) {
			partBytes = max(parser.PartBytes/2, 1)
			rewind()
			parser.MaxFeederless = max(min(parser.MaxFeederless, batch.Len())/2, 1)
			continue
		}
		ambiguous, isAmbiguous := errors.AsType[*client.AmbiguousError](err)
		if isAmbiguous {
			sink = unambiguous{sink, ambiguous}
		}
		if isAmbiguous && !errors.Is(err, client.ErrUnknown) {
			// The same text goes again, and this time those lines are named.
			rewind()
			continue
		}
		expired, isExpired := errors.AsType[*client.ExpiredError](err)
		if isExpired {
			sink = newUnexpired(sink, expired)
		}
		if isAmbiguous || isExpired {
			// The rest is saved, so the same text is read again only to name those lines.
			rewind()
			batch.Reset()
			parser.Parse(text[:len(text)-len(rest)], true, sink, math.MaxInt)
		} else if err != nil {
			if saved := batch.SavedMeters(); body.account.through > 0 || len(saved) > 0 {
				rewind()
				batch.Reset()
				body.account = accountOf(parser, unsavedIn(text[:len(text)-len(rest)], parser, sink, saved))
			}
			return err
		}
		body.account = accountOf(parser, nil)
		// After a pause of this node, the sender may have given up.
		if now := time.Now(); now.Before(deadline) {
			deadline = now.Add(a.savingTime())
		}
		if body.text = rest; !body.ended() && lease.pass != nil {
			admission.TurnOf(ctx).Aside(func() { err = lease.pass.Resume(ctx, deadline) })
			if err != nil {
				return fmt.Errorf("%w: %w", ErrBusy, err)
			}
		}
		partBytes = min(2*partBytes, batchBytes)
		sink, parser.MaxFeederless = batch, min(2*parser.MaxFeederless, maxFeederless<<min(quick/quickParts, 2))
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

func (a *API) tagsToIgnore(ctx context.Context, deadline time.Time) ([]string, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	tags, err := a.ignoredTags.Get(ctx, setting.MaxAge)
	if err != nil {
		return nil, fmt.Errorf("the list of ignored tags cannot be read: %w", err)
	}
	return tags.Value, nil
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
