package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/format"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/objects"
)

// Points is a cluster as a task sees it.
type Points interface {
	// Scan visits a selection's points in key order, as a query would, and returns the keys that are marked as possibly lost.
	Scan(ctx context.Context, selection keys.Selection, visit func(Run) error) (lost []keys.Span, err error)
	// Changes covers every point of a span that has been written or removed since a cursor, and returns the cursor of now.
	// If that is not known, as for the empty cursor, it covers the whole span.
	Changes(ctx context.Context, span keys.Span, cursor string) (changed []keys.Selection, now string, err error)
	// Write saves the points that fill adds, for a restore's task.
	Write(ctx context.Context, task *Task, fill func(*batch.Builder)) error
}

// Run is consecutive points of one series, valid during its visit.
type Run struct {
	Series []byte
	Times  []int64
	Values []float64
	// Received is the bytes that have come since the run before.
	Received int64
}

// Action is what a task does with its part.
type Action string

// The actions. Announce does nothing, but takes the admin right and is logged.
const (
	Announce Action = "announce"
	Copy     Action = "copy"
	Check    Action = "check"
	Load     Action = "load"
	Count    Action = "count"
)

// Task is one node's work on one part. It is safe to repeat, also while an earlier try is running.
type Task struct {
	Action Action
	Place  objects.Place
	Backup ID
	Part   Part `json:",omitzero"`
	// Base is the last finished backup, for Copy, and Part then has its index. Nothing else of it or of earlier ones is reused, since that may be being removed.
	Base ID
	// Resumes is the first attempt after Base whose objects may be reused. Those of any between may be being removed too.
	Resumes ID
	// Partial lets Copy go on past keys that are marked as possibly lost.
	Partial bool
	// Unread spares Copy the reading back of its objects. The part may join a backup only once Check has passed it.
	Unread bool `json:",omitzero"`
	// Sample is for Copy, and for the Check that stands for its reading back. Part.Holds then covers the base's points.
	Sample format.Field[format.V6, Sample] `json:",omitzero"`
	// Only, unless it is empty, narrows Check, Load and Count to some whole feeders.
	Only []Span
	// Run is the restore's, for Load. The ranges refuse its writes once that run is over.
	Run uint64
	// Holds are the keys and times where that run may write, and no other writer.
	Holds []Hold `json:",omitempty"`
	// OnlyReadings has Load leave out the exchanges among the points of an older backup.
	OnlyReadings format.Field[format.V6, bool] `json:",omitzero"`
	// Oldest is the earliest time that Count counts.
	Oldest int64
	// Rate bounds the bytes that are read each second, unless it is zero.
	Rate int64
	// Moving, if set, is called while points are being read or written, and not while the task waits for a range or the place.
	Moving func() `json:"-"`
}

// Hold is the points of a span with From <= t < To.
type Hold struct {
	Span     Span
	From, To int64
}

// Result is what a task did.
type Result struct {
	// Part is set by Copy.
	Part Part `json:",omitzero"`
	// Unread is the task's, unless the node is of a release that always reads back. Part then has no Holds yet.
	Unread bool `json:",omitzero"`
	// Points were found, and Moved bytes went to or from the place.
	Points, Moved int64
	// Exchanged says that Check found exchanges among the points. It is set only with OnlyReadings.
	Exchanged format.Field[format.V6, bool] `json:",omitzero"`
	// Extents covers the points that Check found.
	Extents []Extent `json:",omitempty"`
	// Lineage is that of the node which did the task, if one did.
	Lineage string `json:",omitzero"`
}

// ErrUnseen means that a place does not show the backup to this machine, as with a folder that is not shared,
// or does not let it do its task.
var ErrUnseen = errors.New("the backup cannot be reached from here")

var errFull = errors.New("the place is full; make room, as with `meterline backup prune`")

func explainFull(err error) error {
	if objects.Full(err) {
		return fmt.Errorf("%w: %w", errFull, err)
	}
	return err
}

// Worker carries out tasks. If a task's context has an admission.Turn, the work takes turns with the node's.
type Worker struct {
	Points Points
	// Pause, if set, is called often. The task rests for the time that it returns, or ends with its error.
	Pause func() (time.Duration, error)
}

// job is a task in progress.
type job struct {
	*Worker
	*Task
	ctx    context.Context
	store  objects.Store
	folder string
	turn   *admission.Turn
	// only is Only, made disjoint.
	only keys.Spans
	// listed has the sizes of the part's objects, if some go unread.
	listed map[string]int64
	// allowed is when the bytes so far will have been within the rate.
	allowed time.Time
	result  Result
}

// Do carries out a task.
func (w *Worker) Do(ctx context.Context, task Task) (Result, error) {
	if task.Action == Announce {
		return Result{}, nil
	}
	task.Place.Patience = min(cmp.Or(task.Place.Patience, placePatience), placePatience)
	store, err := task.Place.Open()
	if err != nil {
		return Result{}, invalidf("%w", err)
	}
	if task.Backup == "" || idOf(string(task.Backup)+".") != task.Backup {
		return Result{}, invalidf("%q names no backup", task.Backup)
	}
	j := &job{Worker: w, Task: &task, ctx: ctx, store: store, folder: task.Part.Span.folder(), turn: admission.TurnOf(ctx)}
	err = j.do()
	return j.result, err
}

func (j *job) do() (err error) {
	if err := j.see(); err != nil {
		return err
	}
	switch j.Action {
	case Copy:
		err = j.copy()
	case Check, Load, Count:
		err = j.read()
	default:
		err = invalidf("unknown action %q; upgrade this node", j.Action)
	}
	// If the place has gone meanwhile, then what was stored or missed says nothing of the backup.
	if unseen := j.see(); errors.Is(unseen, ErrUnseen) || err == nil {
		return unseen
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w: %w", ErrUnseen, err)
	}
	return explainFull(err)
}

// placePatience lets a task go to another machine soon if this one's mount hangs, or it is cut off from S3.
const placePatience = 10 * time.Second

// see keeps a node from filling a folder of its own that only has the same path, and from adding to a backup that is over.
func (j *job) see() (err error) {
	var names map[string]int64
	ctx, cancel := context.WithTimeout(j.ctx, placePatience)
	defer cancel()
	j.turn.Aside(func() { names, err = j.store.List(ctx, manifestsFolder) })
	_, begun := names[string(j.Backup)+begunSuffix]
	_, finished := names[string(j.Backup)+finishedSuffix]
	if err == nil && !begun && (!finished || j.Action == Copy) {
		return fmt.Errorf("%w: %s", ErrUnseen, j.Place.Path)
	} else if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: %w", ErrUnseen, err)
	}
	return err
}

// pace keeps to the rate, and lets other work go first.
func (j *job) pace(bytes int64) (err error) {
	if j.Moving != nil {
		j.Moving()
	}
	var rest time.Duration
	if j.Pause != nil {
		if rest, err = j.Pause(); err != nil {
			return err
		}
	}
	if j.Rate > 0 && bytes > 0 {
		// Time spent working counts toward the rate, but little of it may be saved up.
		const credit = 100 * time.Millisecond
		if earliest := time.Now().Add(-credit); j.allowed.Before(earliest) {
			j.allowed = earliest
		}
		j.allowed = j.allowed.Add(time.Duration(float64(bytes) / float64(j.Rate) * float64(time.Second)))
		rest = max(rest, time.Until(j.allowed))
	}
	if j.turn.Yield(); rest > 0 {
		j.turn.Aside(func() { sleep(j.ctx, rest) })
	}
	return j.ctx.Err()
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// scan reads the part's points between two times.
func (j *job) scan(from, to int64, visit func(series []byte, times []int64, values []float64) error) ([]keys.Span, error) {
	return j.Points.Scan(j.ctx, keys.Selection{Span: keys.Span(j.Part.Span), From: from, To: to}, func(r Run) error {
		if err := j.pace(r.Received); err != nil {
			return err
		}
		return visit(r.Series, r.Times, r.Values)
	})
}

// get returns an object of the part, which is as its name says.
func (j *job) get(name string, limit int64) (data []byte, err error) {
	j.turn.Aside(func() { data, err = getObject(j.ctx, j.store, j.folder, name, limit) })
	if err != nil {
		return nil, err
	}
	return data, j.pace(int64(len(data)))
}

func (j *job) index(name string) (x *index, err error) {
	j.turn.Aside(func() { x, err = getIndex(j.ctx, j.store, j.folder, name) })
	return x, err
}
