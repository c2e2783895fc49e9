package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func sampleAppend(dataBytes int) *pb.Message {
	return &pb.Message{
		Type: pb.MsgApp.Enum(), To: new(uint64(1 << 60)), From: new(uint64(7)), Term: new(uint64(3)),
		LogTerm: new(uint64(3)), Index: new(uint64(900)), Commit: new(uint64(899)),
		Entries: []*pb.Entry{{Term: new(uint64(3)), Index: new(uint64(901)), Data: make([]byte, dataBytes)}},
	}
}

func FuzzRaftWire(f *testing.F) {
	for _, m := range []*pb.Message{
		sampleAppend(0), sampleAppend(200),
		{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{}, {Type: pb.EntryConfChangeV2.Enum(), Data: []byte{1}}}},
		{Type: pb.MsgAppResp.Enum(), Index: new(uint64(0))},
		{Type: pb.MsgAppResp.Enum(), Reject: new(true), RejectHint: new(uint64(4))},
		{Type: pb.MsgVote.Enum(), Context: []byte("CampaignTransfer")},
	} {
		data, _ := proto.Marshal(m)
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want := new(pb.Message)
		wantErr := proto.Unmarshal(data, want)
		got, err := decodeRaft(data)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Fatalf("decoded %v, %v; the library gives %v, %v", got, err, want, wantErr)
		}
		// Raft makes no unknown fields, so the encoder need not keep them.
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, want) != nil {
			return
		}
		again := new(pb.Message)
		if err := proto.Unmarshal(appendRaft(nil, want), again); err != nil || !proto.Equal(again, want) {
			t.Fatalf("%v came back as %v, %v", want, again, err)
		}
	})
}

func BenchmarkRaftWire(b *testing.B) {
	m := sampleAppend(6500)
	b.Run("library", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			data, _ := proto.Marshal(m)
			_ = proto.Unmarshal(data, new(pb.Message))
		}
	})
	b.Run("direct", func(b *testing.B) {
		b.ReportAllocs()
		var data []byte
		for b.Loop() {
			data = appendRaft(data[:0], m)
			_, _ = decodeRaft(data)
		}
	})
}
