package library

import (
	"context"
	"time"

	"meterline/client"
	"meterline/internal/dataio/export"
)

// Stream is one run of a query. Its reader lends it a room, and awaits the batch in that, again and again.
type Stream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	rooms   chan export.Room
	batches chan export.Batch
	// done is closed once no room will be written again. last and ending are then set.
	done   chan struct{}
	last   export.Batch
	ending Ending
}

// Ending says how an answer has ended.
type Ending struct {
	Failure *Failure     `json:"failure"`
	Gaps    []client.Gap `json:"gaps"`
	// Missing describes each gap, as the column of that name does.
	Missing []string `json:"missing"`
	// Ahead is client.Rows.Ahead.
	Ahead bool `json:"ahead"`
}

// Start begins a query. The stream must be closed.
func Start(c *client.Client, request *Request) (*Stream, error) {
	q, err := request.query()
	if err != nil {
		return nil, err
	}
	s := &Stream{rooms: make(chan export.Room, 1), batches: make(chan export.Batch, 1), done: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	go s.run(c, q)
	return s, nil
}

func (s *Stream) run(c *client.Client, q query) {
	defer close(s.done)
	var ending export.Ending
	var err error
	if q.summary != nil {
		ending, err = export.FillSummaries(lender{s}, q.summary, c.Summarize(s.ctx, *q.summary))
	} else {
		rows := c.Query(s.ctx, q.points)
		ending, err = export.Fill(lender{s}, rows)
		s.ending.Ahead = rows.Ahead()
	}
	s.ending.Gaps, err = export.Gaps(err)
	s.last, s.ending.Missing, s.ending.Failure = ending.Last, ending.Missing, FailureOf(err)
}

type lender struct{ *Stream }

func (l lender) Lend() (export.Room, error) {
	select {
	case room := <-l.rooms:
		return room, nil
	case <-l.ctx.Done():
		return export.Room{}, client.ErrClosed
	}
}

// Return does not block, since no room is lent before the last one's batch has been taken.
func (l lender) Return(batch export.Batch) { l.batches <- batch }

// Lend gives the stream a room, which must stay valid until Await has returned a batch, or Close has returned.
func (s *Stream) Lend(room export.Room) { s.rooms <- room }

// Await returns the next batch, or nil if that takes longer than the patience. The last may be empty, and comes with the ending.
func (s *Stream) Await(patience time.Duration) (*export.Batch, *Ending) {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case batch := <-s.batches:
		return &batch, nil
	case <-s.done:
		return &s.last, &s.ending
	case <-timer.C:
		return nil, nil
	}
}

// Close ends the query, and returns once it has let go of its room.
func (s *Stream) Close() {
	s.cancel()
	<-s.done
}
