package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/lineage"
	"meterline/internal/points/batch"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// relaysAtOnce bounds the tasks that a client does for nodes that do not see a folder.
const relaysAtOnce = 4

// crew is the cluster's nodes, at work on a backup or a restore.
type crew struct {
	backup.Crew
	client  *Client
	method  protocol.Method
	relays  chan struct{}
	relayed atomic.Bool
	// starts name the processes of the Machines.
	starts []string

	mu sync.Mutex
	// line is the furthest that the nodes have reported.
	line lineage.Line
}

// newCrew fails unless the client has the admin right.
func (c *Client) newCrew(ctx context.Context, method protocol.Method, archive *backup.Archive, progress func(BackupProgress)) (*crew, error) {
	w := &crew{client: c, method: method, relays: make(chan struct{}, relaysAtOnce)}
	w.Crew = backup.Crew{Do: w.do, Patience: c.remote.Timeout, Hopeless: []error{remote.ErrClosed}, Denial: route.ErrDenied, Progress: tellProgress(progress)}
	bounded, cancel := c.remote.Bounded(ctx)
	defer cancel()
	if _, _, err := remote.AskAny(bounded, c.remote, func(ctx context.Context, addr string) (backup.Result, error) {
		return w.send(ctx, addr, backup.Task{Action: backup.Announce, Place: archive.Place})
	}); err != nil {
		return nil, err
	}
	bounded, cancel = c.remote.Bounded(ctx)
	defer cancel()
	nodes, err := c.roster(bounded, protocol.RosterRequest{Silent: true})
	replies := slices.SortedFunc(maps.Values(nodes), func(a, b *protocol.RosterReply) int { return cmp.Compare(a.Node.Name, b.Node.Name) })
	// A node may have answered at two addresses.
	for _, reply := range slices.CompactFunc(replies, func(a, b *protocol.RosterReply) bool { return a.Node.Name == b.Node.Name }) {
		w.Machines, w.starts = append(w.Machines, reply.Node.Addr), append(w.starts, strconv.FormatUint(reply.Start, 16))
	}
	return w, err
}

func tellProgress(progress func(BackupProgress)) func(backup.Action, int, int) {
	if progress == nil {
		return nil
	}
	return func(action backup.Action, done, of int) { progress(BackupProgress{string(action), done, of}) }
}

// learnRanges returns where the ranges begin, and lets keepers copy their own.
func (w *crew) learnRanges(ctx context.Context) (bounds []keys.Key, err error) {
	var keepers [][]string
	err = w.client.walk(ctx, func(found route.Found) bool {
		var addrs []string
		for _, seat := range found.Route.Seats {
			if seat.Keeper {
				addrs = append(addrs, seat.Node.Addr)
			}
		}
		bounds, keepers = append(bounds, found.Route.Span.Start), append(keepers, addrs)
		return true
	})
	w.Near = func(part backup.Part) []string {
		after, _ := slices.BinarySearchFunc(bounds, part.Span.Start.Next(), keys.Key.Compare)
		return keepers[after-1]
	}
	return bounds, err
}

// copy fills in the parts, and returns the bytes that it has stored.
func (w *crew) copy(ctx context.Context, task backup.Task, parts []backup.Part) (moved int64, err error) {
	results, err := w.Run(ctx, task, parts)
	for i, result := range results {
		parts[i], moved = result.Part, moved+result.Moved
	}
	return moved, err
}

func (w *crew) do(ctx context.Context, addr string, task backup.Task) (backup.Result, error) {
	result, err := w.send(ctx, addr, task)
	if !errors.Is(err, backup.ErrUnseen) {
		return result, err
	}
	w.relays <- struct{}{}
	defer func() { <-w.relays }()
	w.relayed.Store(true)
	return (&backup.Worker{Points: w.client.BackupPoints("")}).Do(ctx, task)
}

// send waits for as long as the node shows that it is working.
func (w *crew) send(ctx context.Context, addr string, task backup.Task) (backup.Result, error) {
	request, err := task.MarshalMsg(nil)
	if err != nil {
		return backup.Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(backup.Silence, cancel)
	defer silence.Stop()
	stream, err := w.client.remote.Pool.Call(ctx, addr, w.method, request)
	if err == nil {
		defer stream.Close()
	}
	for ; err == nil; silence.Reset(backup.Silence) {
		var frame []byte
		if frame, err = stream.Recv(); string(frame) == backup.Moving && task.Moving != nil {
			task.Moving()
		} else if err == nil && len(frame) > len(backup.Waiting) {
			result, err := backup.DecodeOutcome(frame)
			if err != nil {
				return result, fmt.Errorf("node %s: %w", addr, err)
			}
			return result, w.hear(result.Lineage)
		}
	}
	switch {
	case w.client.remote.Closed.Err() != nil:
		err = remote.ErrClosed
	case errors.Is(err, transport.ErrDenied):
		err = fmt.Errorf("%w: %w", route.ErrDenied, err)
	case ctx.Err() != nil:
		err = remote.Unavailable(fmt.Sprintf("node %s: no answer within %s", addr, backup.Silence))
	default:
		err = remote.Unavailable(err.Error())
	}
	return backup.Result{}, err
}

func (w *crew) hear(text string) error {
	line, err := lineage.Parse(text)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.line = w.line.Advance(line.Mark())
	return err
}

func (w *crew) lineage() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.line.String()
}

// BackupPoints is no part of the public interface. near is the address of the node that works on a backup or a restore, if one does.
func (c *Client) BackupPoints(near string) backup.Points {
	return backupPoints{BackupSource{c.remote, near}, c}
}

type backupPoints struct {
	BackupSource
	client *Client
}

// BackupSource is the part of backup.Points that reads.
type BackupSource struct {
	Host query.Host
	Near string
}

// Scan implements backup.Points.
func (p BackupSource) Scan(ctx context.Context, selection keys.Selection, visit func(backup.Run) error) (lost []keys.Span, err error) {
	rows := query.Read(ctx, p.Host, read.Request{
		Spans: []keys.Span{selection.Span}, From: selection.From, To: selection.To, Exchanges: true, Partial: true, Background: true, Near: p.Near,
	})
	defer rows.Close()
	var series []byte
	for received := int64(0); rows.Next(); {
		run, total := rows.Columns(), rows.Trace().Bytes
		// A query gives the two ids in the order of the key, whatever its space.
		series = keys.AppendSeries(series[:0], run.Feeder, run.Meter, run.Channel)
		series[0] = selection.Span.Start.Series[0]
		if err := visit(backup.Run{Series: series, Times: run.Times, Values: run.Values, Received: total - received}); err != nil {
			return nil, err
		}
		received = total
	}
	gaps, err := rows.Outcome()
	if err != nil {
		return nil, err
	}
	for _, gap := range gaps {
		if !gap.Lost {
			return nil, remote.Unavailable(fmt.Sprintf("cannot read %s: %s", gap.Span, gap.Reason))
		}
		lost = append(lost, gap.Span)
	}
	return lost, nil
}

// Changes implements backup.Points.
func (p BackupSource) Changes(ctx context.Context, span keys.Span, cursor string) (changed []keys.Selection, now string, err error) {
	changed, now, err = query.Changed(ctx, p.Host, span, cursor)
	if errors.Is(err, query.ErrStaleCursor) || errors.Is(err, route.ErrInvalid) {
		changed, now, err = query.Changed(ctx, p.Host, span, "")
	}
	_, marked := errors.AsType[scan.MarkedError](err)
	if err == nil && cursor != "" {
		marked, err = p.hasDisputes(ctx, span)
	}
	if marked {
		return []keys.Selection{keys.All(span)}, "", nil
	}
	return changed, now, err
}

// hasDisputes lists the feeders, since a dispute is no change. That also waits for a survey which may yet find one.
func (p BackupSource) hasDisputes(ctx context.Context, span keys.Span) (bool, error) {
	rows := query.Read(ctx, p.Host, read.Request{
		Spans: []keys.Span{span}, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Feeders}, Partial: true, Background: true, Near: p.Near,
	})
	defer rows.Close()
	for rows.Next() {
	}
	disputed := !rows.Query.Disputed().Empty()
	lossy, err := query.LossOnly(rows.Err())
	return disputed || lossy, err
}

var builders = sync.Pool{New: func() any { return new(batch.Builder) }}

// Write leaves out the points that are past the cluster's retention. A point with no feeder stays as it was stored.
func (p backupPoints) Write(ctx context.Context, task *backup.Task, fill func(*batch.Builder)) error {
	points := builders.Get().(*batch.Builder)
	defer builders.Put(points)
	points.Reset()
	if fill(points); points.Len() == 0 {
		return nil
	}
	restore := settle.Restore{Run: task.Run}
	for _, held := range task.Holds {
		restore.Holds = append(restore.Holds, keys.Selection{Span: keys.Span(held.Span), From: held.From, To: held.To})
	}
	err := restore.Write(p.client.remote.Operations(ctx), points)
	if _, expired := errors.AsType[*write.ExpiredError](err); expired {
		return nil
	}
	return explainFence(err)
}
