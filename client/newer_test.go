package client_test

import (
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/chunk"
	"meterline/internal/wire/protocol"
)

func TestNewerBlockIsAnErrorAndNeverAnAnswer(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, plain)
		c := f.client(t, client.Config{Patience: 300 * time.Millisecond})
		must(t, c.Write(t.Context(), []client.Point{{Feeder: "1", Meter: "1", Channel: "w", Time: 1, Value: 1}}))
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			frames, err := f.honest(c)
			for _, frame := range frames {
				body, _ := new(protocol.ScanFrame).UnmarshalMsg(frame)
				if records := chunk.NewReader(body); records.Next() {
					records.Block()[0] += 1 << 4 // the tag's version
				}
			}
			return frames, err
		})
		rows, err := readRows(t.Context(), c, client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}})
		if wantError(t, err, client.ErrUnavailable); len(rows) > 0 {
			t.Errorf("got %v", rows)
		}
		wantMention(t, err.Error(), "newer Meterline")
	})
}
