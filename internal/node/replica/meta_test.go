package replica

import (
	"bytes"
	"testing"
)

func FuzzDecodeMeta(f *testing.F) {
	f.Add((&seatMeta{ID: 1, Tombstone: true}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return // a group with no record is no seat
		}
		m, err := decodeMeta(data)
		if err != nil {
			return
		}
		if again, err := decodeMeta(m.encode()); err != nil || !bytes.Equal(again.encode(), m.encode()) {
			t.Errorf("a seat's record does not survive a round trip: %v", err)
		}
	})
}
