package manifest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/format"
)

const (
	magic      = "MTRLMAN\n"
	version    = 4
	headerSize = 28
	// Before version firstToDropNames, a file kept the edits that named a delete.
	firstToDropNames = 3
	// sectorSize is the unit in which disks go bad, and in which a torn write may spoil bytes.
	sectorSize = 4 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// encode returns the frame of an edit, twice over. Without the second copy one
// bad byte would cost every later edit, and so most of a machine's history.
// Each copy is padded to whole sectors, so that it shares none.
func encode(sequence uint64, edit *Edit) ([]byte, error) {
	frame, err := edit.MarshalMsg(make([]byte, headerSize))
	if err != nil {
		return nil, err
	}
	copy(frame, magic)
	order.PutUint32(frame[12:], version)
	order.PutUint64(frame[16:], sequence)
	order.PutUint32(frame[24:], uint32(len(frame)-headerSize))
	order.PutUint32(frame[8:], crc32.Checksum(frame[12:], castagnoli))
	frame = append(frame, make([]byte, -len(frame)&(sectorSize-1))...)
	return append(frame, frame...), nil
}

// cutFrame returns the sound frame at the front of b, or nil.
func cutFrame(b []byte) []byte {
	if len(b) < headerSize || int64(order.Uint32(b[24:])) > int64(len(b)-headerSize) {
		return nil
	}
	frame := b[:headerSize+int(order.Uint32(b[24:]))]
	if crc32.Checksum(frame[12:], castagnoli) != order.Uint32(frame[8:]) {
		return nil
	}
	return frame
}

// placed is a frame and its offset in the file.
type placed struct {
	frame  []byte
	offset int64
}

// replay gives apply the longest unbroken sequence of edits in a file, and reports whether any
// edit is known to be missing. It returns the copies of the last edit, if that may not have been synced.
func replay(file []byte, apply func(*Edit)) (unsure []placed, damaged bool, err error) {
	var next uint64
	for rest := file; ; {
		at := bytes.Index(rest, []byte(magic))
		if at < 0 {
			// The first edit is synced before the file gets its name, so it is never torn.
			return unsure, next == 0, nil
		}
		frame, offset := cutFrame(rest[at:]), int64(len(file)-len(rest)+at)
		rest = rest[at+max(len(frame), 1):]
		if frame == nil {
			continue
		}
		v := order.Uint32(frame[12:])
		if v > version {
			return nil, false, format.Check("the manifest", v, version)
		}
		sequence := order.Uint64(frame[16:])
		if sequence >= next {
			var edit Edit
			if err := edit.decode(frame[headerSize:]); err != nil || sequence > next {
				return nil, true, nil
			}
			edit.Anew = v < firstToDropNames
			apply(&edit)
			unsure, next = nil, next+1
		}
		if sequence > 0 && sequence == next-1 {
			unsure = append(unsure, placed{frame, offset})
		}
	}
}

// decode sets no limit on lists, since nothing bounds the deletions that wait beside a hole.
// It first sees that all their elements are there, so that a false length allocates nothing.
func (e *Edit) decode(data []byte) error {
	_, err := msgp.Skip(data)
	if err == nil {
		_, err = e.UnmarshalMsg(data)
	}
	return err
}
