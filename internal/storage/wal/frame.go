package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"sync"
)

const (
	formatVersion = 1
	headerSize    = 16
	frameMagic    = "\xf7L"

	// flagAfterSync says that all before the frame was durable when it was written.
	flagAfterSync = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// header precedes the records of a unit. Together they are a frame.
type header struct {
	version, flags uint8
	size, checksum uint32 // of the records
}

// headerChecksum depends on the position, so that a frame is valid nowhere else.
func headerChecksum(frame []byte, position int64) uint32 {
	return crc32.Update(uint32(position)^uint32(position>>32), castagnoli, frame[:12])
}

// fillHeader completes a frame that starts with room for its header.
func fillHeader(frame []byte, position int64, flags uint8) {
	records := frame[headerSize:]
	if uint64(len(records)) > math.MaxUint32 {
		panic("wal: a unit exceeds 4 GiB")
	}
	copy(frame, frameMagic)
	frame[2], frame[3] = formatVersion, flags
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(records)))
	binary.LittleEndian.PutUint32(frame[8:], checksum(records))
	binary.LittleEndian.PutUint32(frame[12:], headerChecksum(frame, position))
}

func parseHeader(b []byte, position int64) (header, bool) {
	if len(b) < headerSize || string(b[:2]) != frameMagic || binary.LittleEndian.Uint32(b[12:]) != headerChecksum(b, position) {
		return header{}, false
	}
	return header{b[2], b[3], binary.LittleEndian.Uint32(b[4:]), binary.LittleEndian.Uint32(b[8:])}, true
}

// provesSync reports whether b, the log from position on, holds a header that
// shows the byte at position to have been durable. An entry's data could imitate
// one; that would change the report of damage, but not what is recovered.
func provesSync(b []byte, position int64) bool {
	for i := 1; i < len(b); i++ {
		skip := bytes.Index(b[i:], []byte(frameMagic))
		if skip < 0 {
			break
		}
		i += skip
		if h, ok := parseHeader(b[i:], position+int64(i)); ok && h.flags&flagAfterSync != 0 {
			return true
		}
	}
	return false
}

// unit is a frame in memory, from its first record until it is synced.
type unit struct {
	position int64
	frame    []byte
	ticket   uint64
	keep     int64 // Log.keep when it was sealed
	filler   bool  // it ends a block, so a sync may stop after it
}

// units lets a busy log reuse its buffers, while an idle one holds none.
var units = sync.Pool{New: func() any { return new(unit) }}

func newUnit(position int64) *unit {
	u := units.Get().(*unit)
	*u = unit{position: position, frame: append(u.frame[:0], make([]byte, headerSize)...)}
	return u
}

// maxSpareUnit keeps one burst from leaving a large buffer in use for small units.
const maxSpareUnit = 1 << 20

func (u *unit) release() {
	if cap(u.frame) <= maxSpareUnit {
		units.Put(u)
	}
}

// add doubles a full frame. Left to append, a large one would grow by a quarter,
// and copying would cost more than all else.
func (u *unit) add(r *record) {
	if need := 2*recordOverhead + len(r.data); need > cap(u.frame)-len(u.frame) {
		u.frame = append(make([]byte, 0, 2*len(u.frame)+need), u.frame...)
	}
	u.frame = r.appendTo(u.frame)
}

func (u *unit) end() int64 { return u.position + int64(len(u.frame)) }

func (u *unit) readAt(p []byte, position int64) (int, error) {
	n := copy(p, u.frame[position-u.position:])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
