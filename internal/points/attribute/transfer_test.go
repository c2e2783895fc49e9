package attribute

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/declared"
)

var drawnNames, allIDs = []string{"phase", "tariff"}, []declared.IDs{declared.IDsUndeclared, declared.IDsUnique, declared.IDsPerFeeder}

func drawMeter(r *rand.Rand) (m Meter) {
	pick := func(of ...string) string { return of[r.IntN(len(of))] }
	for load := range int64(1 + r.IntN(6)) {
		row := Row{Meter: "7", Feeder: pick("", "", "3", "5"), From: time.Unix(int64(r.IntN(3)), 0), Values: []string{pick("", "a", "b"), pick("", "a", "b")}}
		m = slices.AppendSeq(m, row.Entries([][]string{drawnNames, drawnNames[:1], drawnNames[1:]}[r.IntN(3)], load, 1))
	}
	return MeterOf(m)
}

// The entries are laid over the cluster's, which are the backup's. So no feeder's attributes may change.
func TestATransferSaysOnItsFeederWhatTheBackupDidAndChangesNoOther(t *testing.T) {
	r, names := rand.New(rand.NewPCG(1, 2)), drawnNames
	for range 3000 {
		saved, disputed := drawMeter(r), map[string]bool{}
		for _, e := range saved {
			for cell := range e.Cells {
				name, _ := cell.Split()
				disputed[name] = disputed[name] || e.Feeder == "5"
			}
		}
		from, to := allIDs[r.IntN(3)], allIDs[r.IntN(3)]
		brought := Transfer{From: from, To: to, Feeders: []string{"3"}, Disputed: func(name string) bool { return disputed[name] }}.Entries(saved)
		if got, want := MeterOf(brought).On("3", to, names), saved.On("3", from, names); len(brought) > 0 && !reflect.DeepEqual(got, want) {
			t.Fatalf("from ids %s to %s, %v becomes %v, which gives %v and not %v", from, to, saved, brought, got, want)
		} else if len(brought) == 0 && (len(want) > 1 || want[0].Values[0]+want[0].Values[1] != "") {
			t.Fatalf("from ids %s to %s, nothing comes of %v", from, to, saved)
		}
		for i := range brought {
			brought[i].Load += 100
		}
		if got, want := MeterOf(slices.Concat(saved, brought)).On("5", to, names), saved.On("5", from, names); from == to && !reflect.DeepEqual(got, want) {
			t.Fatalf("with ids %s, %v over %v gives another feeder %v and not %v", to, brought, saved, got, want)
		}
	}
}

func TestAMetersRowsGiveItsPeriodsAgain(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 3000 {
		saved, ids := drawMeter(r), allIDs[r.IntN(3)]
		var loaded Meter
		for line, row := range saved.Rows(ids, drawnNames) {
			loaded = slices.AppendSeq(loaded, row.Entries(drawnNames, 1, int64(line)))
		}
		for _, feeder := range []string{"3", "5", "9"} {
			if got, want := MeterOf(loaded).On(feeder, ids, drawnNames), saved.On(feeder, ids, drawnNames); !reflect.DeepEqual(got, want) {
				t.Fatalf("with ids %s, %v becomes %v, which gives %v and not %v", ids, saved, loaded, got, want)
			}
		}
	}
}
