package rangestate

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/whereabouts"
)

var oneWrite = Command{Proposal: 1 << 40, Writes: []Write{{Writer: 1, Sequence: 2, Batch: []byte{1}}}}

func readEntry(data []byte) error    { _, err := DecodeCommand(data); return err }
func readSnapshot(data []byte) error { _, err := Restore(data); return err }

// widened returns a copy of a record for each array in it, with one more element at the end of that array.
func widened(record []byte) (copies [][]byte) {
	for rest := record[1:]; len(rest) > 0; {
		after, _ := msgp.Skip(rest)
		if n, inside, err := msgp.ReadArrayHeaderBytes(rest); err == nil {
			copies = append(copies, slices.Concat(record[:len(record)-len(rest)], msgp.AppendArrayHeader(nil, n+1), inside[:len(inside)-len(after)], msgp.AppendBool(nil, true), after))
			after = inside
		}
		rest = after
	}
	return copies
}

func TestAnExtraFieldAtAnyDepthIsRefused(t *testing.T) {
	seats, holds := []cluster.Seat{{ID: 1}}, []restoring.Hold{{}}
	change := Command{Change: &Change{Action: Reseat, Seats: seats, Retention: new(Retention), Order: &restoring.Order{Holds: holds}}}
	state := State{Descriptor: cluster.Descriptor{Seats: seats}, Whereabouts: new(whereabouts.Record), Restores: restoring.Marks{{Holds: holds}}, Claims: []Claim{{}}, Retries: Retries{Writers: []Writer{{}}}}
	for name, c := range map[string]struct {
		record []byte
		read   func([]byte) error
	}{"write": {oneWrite.Encode(), readEntry}, "change": {change.Encode(), readEntry}, "snapshot": {state.Snapshot(), readSnapshot}} {
		if err := c.read(c.record); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for i, record := range append(widened(c.record), append(c.record, 0)) {
			if err := c.read(record); !errors.Is(err, format.ErrNewer) {
				t.Errorf("%s, with one more in array %d: %v", name, i, err)
			}
		}
	}
}

func TestAnUnknownValueIsRefused(t *testing.T) {
	change := func(c Change) error { return readEntry((&Command{Change: &c}).Encode()) }
	for name, err := range map[string]error{
		"no action": change(Change{}),
		"action":    change(Change{Action: endOfActions}),
		"step":      change(Change{Action: StepRestore, Order: &restoring.Order{Step: 200}}),
		"standing":  change(Change{Action: AddLearner, Seat: cluster.Seat{Standing: 200}}),
		"kind":      readEntry((&Command{Writes: []Write{oneWrite.Writes[0], {Batch: []byte{1}, Kind: 200}}}).Encode()),
		"phase":     readSnapshot((&State{Restores: restoring.Marks{{Phase: 200}}}).Snapshot()),
	} {
		if !errors.Is(err, format.ErrNewer) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDecodingWritesAllocatesOnlyTheirList(t *testing.T) {
	entry := oneWrite.Encode()
	if n := testing.AllocsPerRun(10, func() { _ = readEntry(entry) }); n > 1 {
		t.Errorf("it takes %v allocations", n)
	}
}

func BenchmarkDecodeCommand(b *testing.B) {
	entry := oneWrite.Encode()
	for b.Loop() {
		_ = readEntry(entry)
	}
}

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
