package node

import (
	"errors"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// Mending is one attempt to fill a hole from one source. It is for one
// goroutine, which need not be the loop.
type Mending struct {
	hole   store.Hole
	forks  cluster.Forks
	passed uint64
	filler *store.Filler
	next   keys.Key
	bytes  int
}

// StartMending begins an attempt, which must be closed.
func StartMending(repair *replica.Repair) *Mending {
	return &Mending{hole: repair.Hole, forks: repair.Forks, passed: repair.Passed, filler: repair.Store.Fill(repair.Hole), next: repair.Hole.Span.Start}
}

// Request returns the encoded protocol.CopyRequest for what is left.
func (m *Mending) Request() []byte {
	need := m.filler.Need()
	request := protocol.CopyRequest{Span: need.Span, Since: need.Since, Through: need.Through, Retired: max(need.Retired, m.passed), Applied: need.Applied, Forks: m.forks}
	encoded, _ := request.MarshalMsg(nil) // cannot fail: all fields are plain
	return encoded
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
	case frame.Covered.Start != m.next || !m.hole.Span.Covers(frame.Covered):
		return true, errors.New("the source's frames do not tile the hole")
	}
	if err := m.filler.Add(chunk, frame.Covered); err != nil {
		return true, err
	}
	m.next = frame.Covered.End
	return frame.Last, nil
}

// Filled reports whether the whole hole has been.
func (m *Mending) Filled() bool { return m.next == m.hole.Span.End }

// Progressed reports whether any of the hole has been filled.
func (m *Mending) Progressed() bool { return m.next != m.hole.Span.Start }

// Received returns the size of the frames so far.
func (m *Mending) Received() int { return m.bytes }

// Close makes the progress durable.
func (m *Mending) Close() error { return m.filler.Close() }

// WriteOff closes a hole with nothing, for a Repair that is WrittenOff.
func WriteOff(repair *replica.Repair) error {
	filler := repair.Store.Fill(repair.Hole)
	return errors.Join(filler.Add(nil, repair.Hole.Span), filler.Close())
}
