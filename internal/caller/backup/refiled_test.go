package backup

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

func TestARefiledMeterIsBackedUpAsItsOwnReadHasIt(t *testing.T) {
	const slots = 20
	for seed := range uint64(40) {
		random, whole := rand.New(rand.NewPCG(seed, 0)), seed%4 != 0
		feeders, channel := []string{"0", "1", "4", "9"}, "kw"
		if seed%5 == 0 {
			feeders, channel = append(feeders, ""), keys.ExchangeChannel(channel)
		}
		refiled := turns.Times{From: start + random.Int64N(slots/2)*step, To: start + (slots/2+random.Int64N(slots))*step}
		read, now, want := model{}, model{}, model{}
		for _, m := range []model{read, now, want} {
			m.report(int(seed%3)*6, 0, slots)
		}
		for _, feeder := range feeders {
			series := keys.Series{Feeder: feeder, Meter: "5a", Channel: channel}.Key()
			for at, chance := int64(start), random.IntN(3); at < start+2*slots*step; at += step {
				was, is := random.IntN(2) < chance, random.IntN(2) == 0
				inside := refiled.From <= at && at < refiled.To
				if was {
					read.put(series, at, 1)
				}
				if was && !inside {
					now.put(series, at, 1)
				}
				if was && (!inside || !whole) {
					want.put(series, at, 1)
				}
				if is && inside {
					now.put(series, at, 2)
					want.put(series, at, 2)
				}
			}
		}
		cut := strconv.Itoa(1 + random.IntN(9))
		a, bound := openArchive(t, t.TempDir()), keys.Feeders(cut, cut).Start
		m, _, err := attempt(t.Context(), a, &Worker{Points: read}, bound)
		check(t, err)
		r := Refiler{Archive: a, Manifest: m, Movers: Movers{"5a": feeders}, Read: func(meter string, times turns.Times, visit Visitor) (bool, error) {
			_, err := now.Scan(t.Context(), keys.Selection{Span: allPoints, From: times.From, To: times.To}, func(run Run) error {
				if name, _ := keys.ParseSeries(run.Series); name.Meter == meter {
					return visit(name, run.Times, run.Values)
				}
				return nil
			})
			return whole, err
		}}
		r.atOnce = []int{0, 0, 1, 12}[seed/10]
		check(t, r.Run(t.Context(), []keys.Selection{keys.All(keys.Meter("9", "5a"))}, []keys.Selection{{Span: allPoints, From: refiled.From, To: refiled.To}}))
		check(t, a.Finish(t.Context(), m))
		check(t, a.Prune(t.Context(), m.ID, 1))
		mustRestore(t, a, 0, want)
		extents, _ := m.Extents()
		for _, e := range extents {
			want.remove(func(series string, at int64) bool {
				return e.From <= at && at < e.To && keys.Span(e.Points).Contains(keys.Key{Series: series, Time: at})
			})
		}
		if len(want) > 0 {
			t.Fatalf("seed %d: a restore would not hold %v", seed, want)
		}
		backUp(t, a, now, bound)
		mustRestore(t, a, 0, now)
	}
}

// Feeder 9's first reading has gone to 1, and its second may have been lost. Nothing was deleted on 4, which the read may have missed.
func TestAPartialReadMovesAReadingThatItFindsOnAnotherFeeder(t *testing.T) {
	on := func(feeder string) keys.Series { return keys.Series{Feeder: feeder, Meter: "5a", Channel: "kw"} }
	read, want := model{}, model{}
	read.put(on("9").Key(), start, 1)
	want.put(on("1").Key(), start, 1)
	for _, m := range []model{read, want} {
		m.put(on("4").Key(), start, 1)
		m.put(on("9").Key(), start+step, 1)
	}
	a := openArchive(t, t.TempDir())
	m, _, err := attempt(t.Context(), a, &Worker{Points: read}, keys.Feeders("5", "5").Start)
	check(t, err)
	r := Refiler{Archive: a, Manifest: m, Movers: Movers{"5a": {"1", "4", "9"}}, Read: func(_ string, _ turns.Times, visit Visitor) (bool, error) {
		return false, visit(on("1"), []int64{start}, []float64{1})
	}}
	check(t, r.Run(t.Context(), []keys.Selection{keys.All(keys.Meter("9", "5a"))}, []keys.Selection{keys.All(allPoints)}))
	check(t, a.Finish(t.Context(), m))
	mustRestore(t, a, 0, want)
}
