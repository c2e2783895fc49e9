package whereabouts

import (
	"slices"
	"testing"

	"meterline/internal/points/keys"
)

func row(feeder, meter, other string) string {
	return keys.Series{Feeder: feeder, Meter: meter, Channel: other}.Key()
}

func TestRecordSpeaksOnlyForWhatIsProven(t *testing.T) {
	whole, first := keys.Space(keys.SpacePoints), keys.Span{Start: pointSpace.Start, End: keys.Feeders("2", "2").Start}
	r := New(1, whole).Doubting(1)
	says := func(feeder, meter string, known bool, want ...string) {
		t.Helper()
		if got, ok := r.Others(keys.Meter(feeder, meter)); ok != known || !slices.Equal(got, want) {
			t.Fatalf("meter %s on %s: %v %t, want %v %t", meter, feeder, got, ok, want, known)
		}
	}
	r = r.With(2, []string{row("1", "7", ""), row("1", "7", "x"), row("1", "9", "1"), row("2", "7", "1")})
	says("1", "7", false)
	if r.Proving(3, whole, keys.Feeders("2", "2"), 2) != r {
		t.Fatal("a proof left keys out")
	}
	r = r.Proving(3, whole, first, 2)
	says("1", "7", true, "", "x")
	says("1", "70", true)
	says("1", "9", false)
	says("2", "7", false)
	if r.With(4, []string{row("1", "7", "x")}) != r {
		t.Fatal("a repeated notice made a new version, which followers would fetch")
	}

	r = r.Doubting(5).Proving(6, whole, whole, 4)
	says("1", "7", false)
	r = r.Proving(7, whole, whole, 5).Half(8, keys.Span{Start: first.End, End: whole.End})
	says("1", "7", false)
	says("2", "7", true, "1")
	if len(r.Rows) != 1 || r.Accepts(4) || !r.Accepts(5) {
		t.Fatalf("the half is %+v", r)
	}
}

func TestARangeWithNoRecordNeverGetsOne(t *testing.T) {
	var r *Record
	if r.With(1, []string{row("1", "7", "2")}).Doubting(2).Proving(3, pointSpace, pointSpace, 2).Half(4, pointSpace) != nil {
		t.Fatal("it would vouch, though writers send it no notices")
	}
}

func TestStampsRiseThroughARewind(t *testing.T) {
	if StampAt(1, 2) <= StampAt(0, 1<<40) {
		t.Fatal("a stamp from a log that was lost passes for a later one")
	}
}
