package rangestate

import (
	"bytes"
	"testing"
)

func FuzzDecodeCommand(f *testing.F) {
	f.Add((&Command{Writes: []Write{{Writer: 1, Sequence: 2, Batch: []byte{1}}}}).Encode())
	f.Add((&Command{Proposal: 3, Change: &Change{Action: Split}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := DecodeCommand(data)
		if err != nil {
			return
		}
		if again, err := DecodeCommand(c.Encode()); err != nil || !bytes.Equal(again.Encode(), c.Encode()) {
			t.Errorf("a command does not survive a round trip: %v", err)
		}
	})
}
