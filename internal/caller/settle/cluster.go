// Package settle gives one reading one value, as far as that takes calls to several ranges. It places the points that
// name no feeder, and does the jobs that package turns leaves to a range's leader.
package settle

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Reader runs queries to their ends.
type Reader interface {
	// Read calls each for every run of the answer until that returns false, and returns the closed query.
	Read(request read.Request, each func(*read.Query) (goOn bool)) *read.Query
}

// Cluster runs all operations to their ends.
type Cluster interface {
	Reader
	// Write has prepare see the write before its first step, and check answer its checks.
	Write(points *batch.Builder, prepare func(*write.Write), check func(*write.Write, []write.Check)) error
	Erase(begin func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase) *write.Erase
}

// Do does a job, and returns the change that ends it, if it needs one.
func Do(c Cluster, job *turns.Job) (change *turns.Change, err error) {
	if change = new(turns.Change); len(job.Debts) > 0 {
		change.Paid, err = pay(c, job)
	} else if change.Surveyed, err = survey(c, job); change.Surveyed == nil {
		return nil, err
	}
	return change, err
}

// A job holds so many bytes for each reading that it has at hand, and for each series beside the copies of its name.
const bytesPerReading, bytesPerSeries, copiesOfName = 512, 1024, 8

// Memory estimates the most that Do takes for a job.
func Memory(job *turns.Job) (bytes int64) {
	if len(job.Debts) == 0 && (!job.Upgraded || !job.Unsurveyed.Empty()) {
		return pointsPerLook * bytesPerReading
	}
	readings := 0
	for _, owed := range job.Owed {
		bytes, readings = bytes+int64(bytesPerSeries+copiesOfName*len(owed.Series)), readings+len(owed.Times)
	}
	return bytes + int64(min(readings, readingsPerSlice))*bytesPerReading
}

// Tell brings a request to every range that holds some of its keys.
func Tell(c Cluster, request protocol.EraseRequest) error { return send(c, request).Err() }

func send(c Cluster, request protocol.EraseRequest) *write.Erase {
	return c.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
		return r.Erase(net, request, patience)
	})
}

// Amend writes points that land only if none of their keys has been written or deleted since confirm last passed.
func Amend(c Cluster, points *batch.Builder, confirm func() error) error {
	var failure error
	err := c.Write(points, (*write.Write).AsAmendment, func(write *write.Write, checks []write.Check) {
		if failure = confirm(); failure != nil {
			write.Stop(failure)
			return
		}
		for _, check := range checks {
			write.Checked(check, true)
		}
	})
	if failure != nil {
		return failure
	}
	return err
}

// LookUp reads points as they are stored. It passes over marks of loss, since those are lifted only once the lost data has been written again.
type LookUp struct {
	Cluster Cluster
	// Reader takes the place of Cluster in a look-up that is for no writer.
	Reader Reader
	// Most, if set, has it fail with ErrManyLookUps rather than look for readings in more places.
	Most int
	// Lost are the keys that it has found written off.
	Lost keys.Spans
	// Standing is what the ranges that it has read have said.
	Standing scan.Standing
	// only, if set, bounds the keys that it reads.
	only *keys.Span
}

func (l *LookUp) read(request read.Request, each func(*read.Query) bool) (gaps []scan.Gap, err error) {
	request.Partial, request.AsStored = true, true
	if l.only != nil {
		request.Spans = keys.Spans(request.Spans).Within(*l.only)
	}
	query := cmp.Or[Reader](l.Reader, l.Cluster).Read(request, each)
	for _, gap := range query.Gaps() {
		if gap.WrittenOff() {
			l.Lost = append(l.Lost, gap.Span).Disjoint()
		}
	}
	l.Standing.Add(query.Standing())
	return query.Gaps(), unread(query)
}

// gapError is that of a query which has read all but its gaps.
type gapError struct{ error }

func (e gapError) Unwrap() error { return e.error }

// unread returns why a partial query has left keys out, if it has.
func unread(query *read.Query) error {
	gaps, err := query.Outcome()
	if at := slices.IndexFunc(gaps, func(gap scan.Gap) bool { return !gap.Lost }); at >= 0 && err == nil {
		return gapError{fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, gaps[at].Span, gaps[at].Reason)}
	}
	return err
}

func allTimes(spans ...keys.Span) read.Request {
	return read.Request{Spans: spans, From: keys.MinTime, To: keys.MaxTime}
}
