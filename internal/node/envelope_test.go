package node

import (
	"bytes"
	"strings"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/replica"
)

func sampleEnvelope() []byte {
	e := Envelope{Cluster: "c", Greeting: &Greeting{Asking: true}, Seats: []replica.Message{
		{Kind: replica.KindRaft, Data: []byte{1, 2}}, {Kind: replica.KindNews, Route: &cluster.Route{Floor: 3}},
	}}
	return e.encode()
}

func TestANewerEnvelopeIsRefused(t *testing.T) {
	data := sampleEnvelope()
	data[0]++
	if _, err := DecodeEnvelope(data); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("got %v", err)
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	f.Add(sampleEnvelope())
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := DecodeEnvelope(data)
		if err != nil {
			return
		}
		if again, err := DecodeEnvelope(e.encode()); err != nil || !bytes.Equal(again.encode(), e.encode()) {
			t.Errorf("an envelope does not survive a round trip: %v", err)
		}
	})
}
