package protocol

import (
	"bytes"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/cluster"
	"meterline/internal/points/digest"
)

type message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// samples returns one of each request and reply, with an item in every list.
func samples() []message {
	routes := []cluster.Route{{Descriptor: cluster.Descriptor{Seats: make([]cluster.Seat, 1), Former: make([]cluster.Node, 1)}}}
	fault := Fault{Code: Moved, Routes: routes}
	return []message{
		&fault, &HelloReply{}, &LocateRequest{}, &LocateReply{Routes: routes, Peers: []string{"a"}},
		&WriteRequest{Pieces: []WritePiece{{Batch: []byte{1}}}}, &WriteReply{Results: []WriteResult{{Unregistered: []uint32{1}}}},
		&ScanRequest{Digest: &digest.Spec{}}, &CopyRequest{}, &ScanFrame{Route: &routes[0]},
		&InitRequest{}, &StatusReply{Status: Status{Problems: []string{"a"}}}, &LeaveReply{},
		&ForgetRequest{Seats: make([]ForgottenSeat, 1)}, &InspectRequest{}, &InspectReply{Near: routes},
		&FollowRequest{Asks: make([]FollowAsk, 1)}, &FollowReply{Results: []FollowResult{{Fault: fault, Points: make([]byte, 2000)}}},
		&GatherPlan{Spans: []GatherSpan{{Gatherers: []string{"a"}}}}, &GatherRequest{Batch: []byte{1}}, &GatherReply{Unsaved: make([]Stretch, 1)},
		&Parcel{Items: make([]ParcelItem, 1)}, &ParcelReply{Answers: make([]ParcelAnswer, 1)},
	}
}

func FuzzMessages(f *testing.F) {
	for i, m := range samples() {
		encoded, _ := m.MarshalMsg(nil)
		f.Add(uint8(i), encoded)
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		reencode := func(data []byte) ([]byte, error) {
			all := samples()
			m := all[int(which)%len(all)]
			if _, err := m.UnmarshalMsg(data); err != nil {
				return nil, err
			}
			return m.MarshalMsg(nil)
		}
		if first, err := reencode(data); err == nil {
			if second, err := reencode(first); err != nil || !bytes.Equal(first, second) {
				t.Errorf("a message does not survive a round trip: %v", err)
			}
		}
	})
}
