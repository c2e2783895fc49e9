package wal

import (
	"encoding/binary"
	"fmt"

	"meterline/internal/cluster"
)

type recordType uint8

// The values are stored. The first three are the facts that every group has.
const (
	recordHardState recordType = iota
	recordMeta
	recordBase
	recordEntry // also makes its index the group's last
	recordMoved // an entry logged again, to free an old file
	recordKeep  // nothing below this position is needed any more

	factCount = recordBase + 1
)

var allFacts = [factCount]bool{true, true, true}

// recordOverhead estimates a record's size without its data. No record takes
// more than twice this, which is why reclaiming comes to rest on an idle log.
const recordOverhead = 24

// record is the union of all types' fields.
type record struct {
	typ   recordType
	group cluster.RangeID // all but keep
	hard  HardState
	at    cluster.Position // base, entry and moved
	last  uint64           // base
	kind  uint8            // entry and moved
	data  []byte           // meta, base, entry and moved; always at the very end
	keep  int64
}

func (r *record) appendTo(b []byte) []byte {
	b = append(b, byte(r.typ))
	if r.typ == recordKeep {
		return appendNumbers(b, uint64(r.keep))
	}
	b = binary.LittleEndian.AppendUint64(b, uint64(r.group))
	size := uint64(len(r.data))
	switch r.typ {
	case recordHardState:
		return appendNumbers(b, r.hard.Term, r.hard.Vote, r.hard.Commit)
	case recordMeta:
		b = appendNumbers(b, size)
	case recordBase:
		b = appendNumbers(b, r.at.Term, r.at.Index, r.last-r.at.Index, size)
	default:
		b = append(appendNumbers(b, r.at.Term, r.at.Index, size), r.kind)
	}
	return append(b, r.data...)
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// cutRecord decodes the first record of b. Its data points into b.
func cutRecord(b []byte) (r record, rest []byte, err error) {
	d := decoder{rest: b}
	if r.typ = recordType(d.byte()); r.typ != recordKeep {
		r.group = cluster.RangeID(d.fixed64())
	}
	switch r.typ {
	case recordHardState:
		r.hard = HardState{Term: d.number(), Vote: d.number(), Commit: d.number()}
	case recordMeta:
		r.data = d.bytes(d.number())
	case recordBase:
		r.at = d.position()
		r.last = r.at.Index + d.number()
		r.data = d.bytes(d.number())
		d.failed = d.failed || r.last < r.at.Index
	case recordEntry, recordMoved:
		r.at = d.position()
		size := d.number()
		r.kind = d.byte()
		r.data = d.bytes(size)
	case recordKeep:
		r.keep = int64(d.number())
		d.failed = d.failed || r.keep < 0
	default:
		d.failed = true
	}
	if d.failed {
		return record{}, nil, fmt.Errorf("%w: malformed record of type %d", ErrCorrupt, r.typ)
	}
	return r, d.rest, nil
}

// decoder yields zeros and sets failed where the input runs out.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) bytes(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.failed = true
		return nil
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) byte() byte {
	if b := d.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *decoder) fixed64() uint64 {
	if b := d.bytes(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (d *decoder) number() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.failed = true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) position() cluster.Position {
	return cluster.Position{Term: d.number(), Index: d.number()}
}
