package manifest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"meterline/internal/format"
)

const (
	magic      = "MTRLMAN\n"
	version    = 1
	headerSize = 28
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// encode returns the frame of an edit, twice over. Without the second copy one
// bad byte would cost every later edit, and so most of a machine's history.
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

// replay gives apply the longest unbroken sequence of edits in a file, and
// reports whether any edit is known to be missing.
func replay(file []byte, apply func(*Edit)) (damaged bool, err error) {
	var next uint64
	for {
		at := bytes.Index(file, []byte(magic))
		if at < 0 {
			// The first edit is synced before the file gets its name, so it is never torn.
			return next == 0, nil
		}
		frame := cutFrame(file[at:])
		file = file[at+max(len(frame), 1):]
		if frame == nil {
			continue
		}
		if v := order.Uint32(frame[12:]); v > version {
			return false, format.Check("the manifest", v, version)
		}
		sequence := order.Uint64(frame[16:])
		if sequence < next {
			continue
		}
		var edit Edit
		if _, err := edit.UnmarshalMsg(frame[headerSize:]); err != nil || sequence > next {
			return true, nil
		}
		apply(&edit)
		next++
	}
}
