package rangestate

import (
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

func TestASettingsValueIsRefusedOnceALaterVersionIsClaimed(t *testing.T) {
	l := newRestoreLog(t)
	l.Descriptor.Span = keys.Everything
	add := func(want Verdict, name string, version int64) {
		t.Helper()
		var entry batch.Builder
		entry.Add([]byte(keys.Setting(name).Start.Series+"value"), version, 0)
		encoded, _ := entry.Encode(nil, 0, 1, 1<<10)
		w := Write{Writer: l.Applied.Index + 1, Sequence: 1, Since: l.Applied.Index, Batch: encoded}
		if got := l.apply(Command{Writes: []Write{w}}).Verdicts[0]; got != want {
			t.Errorf("version %d of %s got verdict %d, want %d", version, name, got, want)
		}
	}
	// Earlier releases made no claims, and their entries replay in any order.
	add(Saved, "retention", 9)
	add(Saved, "retention", 8)

	add(Saved, "retention", -20)
	add(Saved, "retention", -10)
	add(Fenced, "retention", 10)
	add(Saved, "retention", 1)
	add(Saved, "buckets", 10)
	add(Saved, "retention", 20)

	l.apply(Command{Change: &Change{Action: Rewind, Span: keys.Everything, Epoch: 16}})
	add(Saved, "buckets", -30)
	add(Saved, "buckets", 9)
	l.Lost = keys.Span{}
	add(Saved, "retention", 15)
}
