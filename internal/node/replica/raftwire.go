package replica

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Raft's messages travel as protocol buffers. The library's decoder allocates
// for each field and copies each entry, so the fields that appends and their
// answers use are handled here, and any message with others is left to it.
const (
	fieldType    = 1
	fieldTo      = 2
	fieldFrom    = 3
	fieldTerm    = 4
	fieldLogTerm = 5
	fieldIndex   = 6
	fieldEntry   = 7
	fieldCommit  = 8

	entryType  = 1
	entryTerm  = 2
	entryIndex = 3
	entryData  = 4
)

// tag is the one byte that begins a field with a small number.
func tag(field byte, kind protowire.Type) byte { return field<<3 | byte(kind) }

func appendNumber[T ~uint64 | ~int32](dst []byte, field byte, value *T) []byte {
	if value == nil {
		return dst
	}
	return binary.AppendUvarint(append(dst, tag(field, protowire.VarintType)), uint64(*value))
}

func appendRaft(dst []byte, m *pb.Message) []byte {
	if m.Reject != nil || m.RejectHint != nil || m.Vote != nil || m.Snapshot != nil || m.Context != nil || m.Responses != nil {
		dst, err := proto.MarshalOptions{}.MarshalAppend(dst, m)
		if err != nil {
			panic(err)
		}
		return dst
	}
	dst = appendNumber(appendNumber(appendNumber(dst, fieldType, m.Type), fieldTo, m.To), fieldFrom, m.From)
	dst = appendNumber(appendNumber(appendNumber(dst, fieldTerm, m.Term), fieldLogTerm, m.LogTerm), fieldIndex, m.Index)
	for _, e := range m.Entries {
		if len(e.Data) > cap(dst)-len(dst) {
			dst = slices.Grow(dst, len(dst)+len(e.Data)) // append would grow it by only a quarter
		}
		var room [4 * (1 + binary.MaxVarintLen64)]byte
		front := appendNumber(appendNumber(appendNumber(room[:0], entryType, e.Type), entryTerm, e.Term), entryIndex, e.Index)
		if e.Data != nil {
			front = binary.AppendUvarint(append(front, tag(entryData, protowire.BytesType)), uint64(len(e.Data)))
		}
		dst = binary.AppendUvarint(append(dst, tag(fieldEntry, protowire.BytesType)), uint64(len(front)+len(e.Data)))
		dst = append(append(dst, front...), e.Data...)
	}
	return appendNumber(dst, fieldCommit, m.Commit)
}

// decodeRaft returns a message whose entries may go on using data.
func decodeRaft(data []byte) (*pb.Message, error) {
	if m := decodeUsualRaft(data); m != nil {
		return m, nil
	}
	m := new(pb.Message)
	return m, proto.Unmarshal(data, m)
}

// cutField reads a field that is a number or bytes. Its tag is zero if there is none.
func cutField(data []byte) (fieldTag byte, number uint64, body, rest []byte) {
	number, size := binary.Uvarint(data[1:])
	switch rest = data[1+max(size, 0):]; {
	case size <= 0:
	case protowire.Type(data[0]&7) == protowire.VarintType:
		return data[0], number, nil, rest
	case number <= uint64(len(rest)):
		return data[0], 0, rest[:number:number], rest[number:]
	}
	return 0, 0, nil, nil
}

func decodeUsualRaft(data []byte) *pb.Message {
	room := new(struct {
		pb.Message
		kind    pb.MessageType
		numbers [fieldCommit + 1]uint64
	})
	m := &room.Message
	fields := [...]**uint64{fieldTo: &m.To, fieldFrom: &m.From, fieldTerm: &m.Term, fieldLogTerm: &m.LogTerm, fieldIndex: &m.Index, fieldCommit: &m.Commit}
	for len(data) > 0 {
		fieldTag, number, body, rest := cutField(data)
		switch field := fieldTag >> 3; {
		case fieldTag == tag(fieldType, protowire.VarintType):
			room.kind, m.Type = pb.MessageType(number), &room.kind
		case fieldTag == tag(fieldEntry, protowire.BytesType):
			e := decodeUsualEntry(body)
			if e == nil {
				return nil
			}
			m.Entries = append(m.Entries, e)
		case fieldTag == tag(field, protowire.VarintType) && int(field) < len(fields) && fields[field] != nil:
			room.numbers[field], *fields[field] = number, &room.numbers[field]
		default:
			return nil
		}
		data = rest
	}
	return m
}

func decodeUsualEntry(data []byte) *pb.Entry {
	room := new(struct {
		pb.Entry
		kind        pb.EntryType
		term, index uint64
	})
	for len(data) > 0 {
		fieldTag, number, body, rest := cutField(data)
		switch fieldTag {
		case tag(entryType, protowire.VarintType):
			room.kind, room.Type = pb.EntryType(number), &room.kind
		case tag(entryTerm, protowire.VarintType):
			room.term, room.Term = number, &room.term
		case tag(entryIndex, protowire.VarintType):
			room.index, room.Index = number, &room.index
		case tag(entryData, protowire.BytesType):
			room.Data = body
		default:
			return nil
		}
		data = rest
	}
	return &room.Entry
}
