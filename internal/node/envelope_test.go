package node

import (
	"bytes"
	"strings"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node/replica"
)

func sampleEnvelope() []byte {
	e := Envelope{Version: format.Latest, Cluster: "c", Greeting: &Greeting{Asking: true}, Seats: []replica.Message{
		{Kind: replica.KindRaft, Data: []byte{1, 2}}, {Kind: replica.KindNews, Route: &cluster.Route{Floor: 3}},
	}}
	return e.encode()
}

func TestANewerEnvelopeIsRefused(t *testing.T) {
	longer := append(sampleEnvelope(), 0)
	longer[1]++ // one more field
	for _, data := range [][]byte{sampleEnvelope(), longer} {
		data[0]++
		if _, err := DecodeEnvelope(data, format.Spoken()); err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	f.Add(sampleEnvelope())
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := DecodeEnvelope(data, format.Spoken())
		if err != nil {
			return
		}
		if again, err := DecodeEnvelope(e.encode(), format.Spoken()); err != nil || !bytes.Equal(again.encode(), e.encode()) {
			t.Errorf("an envelope does not survive a round trip: %v", err)
		}
	})
}
