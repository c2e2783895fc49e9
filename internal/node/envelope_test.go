package node

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
)

func sampleEnvelope() []byte {
	e := Envelope{Cluster: "c", Greeting: &Greeting{Asking: true}, Seats: []replica.Message{
		{Kind: replica.KindRaft, Data: []byte{1, 2}}, {Kind: replica.KindNews, Route: &cluster.Route{Floor: 3}},
	}}
	return e.encode()
}

func TestANewerEnvelopeIsRefused(t *testing.T) {
	longer := append(sampleEnvelope(), 0)
	longer[1]++ // one more field
	for _, data := range [][]byte{sampleEnvelope(), longer} {
		data[0]++
		if _, err := DecodeEnvelope(data); err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("got %v", err)
		}
	}
}

// Arrays have fixed lengths, so a node of the same version could only call a new field malformed.
func TestSeatMessagesChangeOnlyWithTheEnvelopesVersion(t *testing.T) {
	pinned := map[int]string{4: "0499dc001193a0a0a0000000000000000000c2c2c2c2c2c2c0a093000090c2c291dc0016130000009200009300009000920000c400c0989bc200c200c2c2c2c200c2c200cb0000000000000000cb0000000000000000cb0000000000000000c0c0009c000092000092000090c0c2c290c2c2c293c2c4009194000000c40090c200c00000c090c290c0920000"}
	e := Envelope{Seats: []replica.Message{{
		Kind: replica.KindAwaiting, Report: &replica.Report{}, Holding: &replica.Holding{}, Excerpt: &replica.Excerpt{Entries: []replica.Entry{{}}},
	}}}
	if got := hex.EncodeToString(e.encode()); got != pinned[envelopeVersion] {
		t.Errorf("the layout of version %d has changed to %s; pin it here, under a new version if this one has been released", envelopeVersion, got)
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
