package wal

import (
	"encoding/binary"
	"errors"
	"reflect"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/storage/vfs"
)

func firstUnit(f *testing.F) []byte {
	file := versionOne(f)
	return file[headerSize:][:binary.LittleEndian.Uint32(file[4:])]
}

func FuzzRecord(f *testing.F) {
	for rest := firstUnit(f); len(rest) > 0; _, rest, _ = cutRecord(rest) {
		f.Add(rest)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		r, _, err := cutRecord(b)
		if err != nil {
			return
		}
		encoded := r.appendTo(nil)
		if again, rest, err := cutRecord(encoded); err != nil || len(rest) > 0 || !reflect.DeepEqual(again, r) {
			t.Errorf("%+v came back as %+v, %v", r, again, err)
		}
		if len(encoded)-len(r.data) > 2*recordOverhead {
			t.Errorf("%+v takes %d bytes", r, len(encoded))
		}
	})
}

// FuzzOpen gives its records a valid frame, as the fuzzer cannot guess checksums.
// Whatever Open accepts must be consistent, and the same on the next Open.
func FuzzOpen(f *testing.F) {
	f.Add(firstUnit(f), []byte{})
	f.Add([]byte{}, versionOne(f))
	f.Fuzz(func(t *testing.T, records, tail []byte) {
		frame := append(make([]byte, headerSize), records...)
		fillHeader(frame, 0, flagAfterSync)
		for _, contents := range [][]byte{append(frame, tail...), tail} {
			checkOpensTwice(t, diskWith(t, contents))
		}
	})
}

func checkOpensTwice(t *testing.T, disk *vfs.Memory) {
	o := Options{SegmentBytes: 1}
	l, err := Open(disk, testDir, o)
	if errors.Is(err, format.ErrNewer) {
		return
	}
	must(t, err)
	for range 3 {
		l.Group(7).SetMeta(append([]byte{1}, l.Group(7).Meta()...))
		l.Maintain(relogAtOnce)
		commit(t, l)
	}
	want := readBack(t, l)
	must(t, l.Close())
	if l = open(t, disk, o); l.Damaged() || !readBack(t, l).equal(want) {
		t.Errorf("damaged %v; %v became %v", l.Damaged(), want, readBack(t, l))
	}
}
