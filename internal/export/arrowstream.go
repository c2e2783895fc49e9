package export

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	flatbuffers "github.com/google/flatbuffers/go"
)

// arrowStream frames the library's messages, and sends equal buffers of a record
// batch only once. A batch's metadata gives each buffer's offset in its body, so
// the name columns that hold only index 0 can all point at the same zeros.
type arrowStream struct {
	out io.Writer
	// equal lists the buffers of the next record batch that hold the same bytes.
	equal []int
	// left is the stretches of a body that are left out, and written is how much of it has come.
	left    [][2]int64
	written int64
}

// Places in Arrow's Message.fbs.
const (
	messageKindSlot, messageHeaderSlot, messageBodySlot = 6, 8, 10
	batchBuffersSlot, bufferEntryBytes                  = 8, 16
)

const arrowContinuation = "\xff\xff\xff\xff"

func (s *arrowStream) Start() error { return nil }

func (s *arrowStream) Close() error {
	_, err := io.WriteString(s.out, arrowContinuation+"\x00\x00\x00\x00")
	return err
}

func (s *arrowStream) WritePayload(p ipc.Payload) error {
	meta := p.Meta()
	defer meta.Release()
	message := flatbuffers.Table{Bytes: meta.Bytes(), Pos: flatbuffers.GetUOffsetT(meta.Bytes())}
	s.left, s.written = s.left[:0], 0
	if ipc.MessageType(message.GetByteSlot(messageKindSlot, 0)) == ipc.MessageRecordBatch {
		s.share(&message)
	}
	padding := -meta.Len() & 7
	head := binary.LittleEndian.AppendUint32([]byte(arrowContinuation), uint32(meta.Len()+padding))
	if _, err := s.out.Write(append(append(head, meta.Bytes()...), make([]byte, padding)...)); err != nil {
		return err
	}
	return p.SerializeBody(s)
}

// share points the later equal buffers at the first, and closes the gaps that they leave.
func (s *arrowStream) share(message *flatbuffers.Table) {
	var batch flatbuffers.Table
	message.Union(&batch, flatbuffers.UOffsetT(message.Offset(messageHeaderSlot)))
	slot := flatbuffers.UOffsetT(batch.Offset(batchBuffersSlot))
	entry := func(i int) flatbuffers.UOffsetT { return batch.Vector(slot) + flatbuffers.UOffsetT(i*bufferEntryBytes) }
	var saved int64
	for i := range batch.VectorLen(slot) {
		offset, length := batch.GetInt64(entry(i)), batch.GetInt64(entry(i)+8)
		if slices.Index(s.equal, i) < 1 {
			batch.MutateInt64(entry(i), offset-saved)
			continue
		}
		batch.MutateInt64(entry(i), batch.GetInt64(entry(s.equal[0])))
		padded := length + -length&7
		s.left, saved = append(s.left, [2]int64{offset, offset + padded}), saved+padded
	}
	message.MutateInt64Slot(messageBodySlot, message.GetInt64Slot(messageBodySlot, 0)-saved)
	s.equal = s.equal[:0]
}

// Write takes a message's body, one buffer or its padding at a time.
func (s *arrowStream) Write(p []byte) (int, error) {
	at := s.written
	s.written += int64(len(p))
	if slices.ContainsFunc(s.left, func(stretch [2]int64) bool { return stretch[0] <= at && at < stretch[1] }) {
		return len(p), nil
	}
	return s.out.Write(p)
}
