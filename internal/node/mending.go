package node

import (
	"errors"

	"meterline/internal/node/replica"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// Mending is one attempt to fill a hole from one source. It is for one
// goroutine, which need not be the loop.
type Mending struct {
	repair *replica.Repair
	filler *store.Filler
	bytes  int
	// progressed means that some frame has been taken, and partDone that the last one ended what its source had.
	progressed, partDone bool
}

// StartMending begins an attempt, which must be closed.
func StartMending(repair *replica.Repair) *Mending {
	m := &Mending{repair: repair, filler: repair.Store.Fill(repair.Need.Hole)}
	m.filler.LeavesOpen, m.filler.OneWindow = repair.Scraped != nil, repair.Need.Salvage
	return m
}

// Request returns the encoded protocol.CopyRequest for what is left.
func (m *Mending) Request() []byte {
	need, left := m.repair.Need, m.filler.Need()
	need.Hole, need.Retired, need.Applied = left.Hole, left.Retired, left.Applied
	return replica.AppendNeed(nil, &need)
}

// Take stores one frame of the source's reply.
func (m *Mending) Take(data []byte) (last bool, err error) {
	m.bytes += len(data)
	var frame protocol.ScanFrame
	chunk, err := frame.UnmarshalMsg(data)
	switch {
	case err != nil:
		return true, err
	case frame.Fault.Code != protocol.OK:
		return true, errors.New(frame.Fault.Message)
	case frame.Part == nil || !frame.Part.Span.Covers(frame.Covered):
		return true, errors.New("the source's frames do not tile the hole")
	}
	part := store.Hole(*frame.Part)
	part.Span.Start = frame.Covered.Start
	m.partDone = false
	shape, _ := frame.Shape.Get()
	if err := m.filler.Expect(part, store.Shape(shape)); err != nil {
		return true, err
	}
	if err := m.filler.Add(chunk, frame.Covered); err != nil {
		return true, err
	}
	m.progressed, m.partDone = true, frame.Covered.End == part.Span.End
	return frame.Last, nil
}

// Filled reports whether the attempt has reached the hole's end.
func (m *Mending) Filled() bool { return m.filler.Need().Span.Empty() }

// Progressed reports whether any of the hole has been filled.
func (m *Mending) Progressed() bool { return m.progressed }

// Received returns the size of the frames so far.
func (m *Mending) Received() int { return m.bytes }

// Close makes the progress durable.
func (m *Mending) Close() error {
	err := m.filler.Close()
	if err == nil && m.partDone && m.repair.Scraped != nil {
		m.repair.Scraped.Store(m.repair.Need.Scraps)
	}
	return err
}
