package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

var latestSpec = &digest.Spec{Kind: digest.Latest}

// lastOfEach keeps the last of each series' points.
func lastOfEach(points []point) []point {
	slices.Reverse(points)
	points = slices.CompactFunc(points, func(a, b point) bool { return a.key.Series == b.key.Series })
	slices.Reverse(points)
	return points
}

// latest returns the last readings, and how many points were looked at to find them.
func latest(t tester, s *Store, sel keys.Selection) (found []point, looked int) {
	looked = eachPiece(t, s, sel, latestSpec, func(piece Piece) {
		must(t, digest.Check(piece.Parts[0], digest.Latest, piece.Covered))
		for r := digest.NewReader(piece.Parts[0]); r.Next(); {
			time, value := r.Reading()
			found = append(found, point{keys.Key{Series: string(r.Series()), Time: time}, math.Float64bits(value)})
		}
	})
	return lastOfEach(found), looked
}

// firstPiece gives up after one piece, as a reply does that has taken its time.
func firstPiece(t tester, s *Store, sel keys.Selection) Piece {
	sc, err := s.Scan(sel)
	must(t, err)
	defer sc.Close()
	b := digest.NewBuilder(latestSpec, sel)
	defer b.Close()
	piece, err := sc.NextDigest(b)
	must(t, err)
	return piece
}

// The same few questions are asked again and again, so most answers start from a roll call.
func TestLatestFollowsLateWritesAndCorrections(t *testing.T) {
	for seed := range uint64(56) {
		rng := rand.New(rand.NewPCG(seed, 12))
		r := newRig(t, Options{FileBytes: int64(seed / 40 * 100), BlockPoints: 2 << rng.IntN(6), PageBytes: 1 << rng.IntN(12), PieceBytes: 1 << rng.IntN(14), ReachBytes: 1 << (seed % 21)})
		name := func() string { return seriesKey(rng.IntN(2), rng.IntN(5), []string{"", "v"}[rng.IntN(2)]) }
		spans := []keys.Span{keys.Everything, keys.Feeders("1", "1"), {Start: keys.Key{Series: seriesKey(0, 2, "v"), Time: epoch + 50*second}, End: keys.Key{Series: seriesKey(1, 2, ""), Time: epoch + 90*second}}}
		for now := range int64(120) {
			var points []point
			for range rng.IntN(6) {
				series, last := name(), now+[]int64{0, 0, 0, -rng.Int64N(9), -rng.Int64N(now + 1), 20}[rng.IntN(6)]
				for i := range 1 + rng.Int64N(5) {
					points = append(points, at(series, epoch+(last-i)*2*second, float64(rng.IntN(1000))))
				}
			}
			switch r.write(points...); rng.IntN(12) {
			case 0, 1:
				r.flush()
			case 2:
				settle(t, r.engine)
			case 3:
				r.store.Checkpoint(r.store.through.Load())
			case 4:
				if seed%2 == 1 {
					r.delete(Deletion{Selection: keys.Selection{Span: spans[now%3], From: epoch + 2*(now-now%7)*second, To: keys.MaxTime}})
				}
			}
			sel := keys.All(spans[rng.IntN(len(spans))])
			sel.To = epoch + 2*(now+1-rng.Int64N(2)*rng.Int64N(9))*second
			sel.Channels = [][]string{nil, nil, {""}, {"v"}}[rng.IntN(4)]
			if rng.IntN(3) == 0 {
				sel.Span.Start = keys.Key{Series: max(name(), sel.Span.Start.Series+"\x00"), Time: epoch + rng.Int64N(now+1)*2*second}
				if sel.Span.Empty() {
					continue
				}
			}
			if rng.IntN(3) == 0 {
				firstPiece(t, r.store, sel)
			} else if got, _ := latest(t, r.store, sel); !slices.Equal(got, lastOfEach(r.model.selected(sel))) {
				t.Fatalf("seed %d, step %d, %+v:\n got %v\nwant %v", seed, now, sel, got, lastOfEach(r.model.selected(sel)))
			}
		}
		must(t, r.engine.Close())
	}
}

func TestLatestWalksOldFilesOnlyOnce(t *testing.T) {
	r := newRig(t, Options{})
	const meters, days = 4, 3
	r.write(feederReadings(1, meters, epoch-40*24*hour, epoch-(40-days)*24*hour, 10*second)...)
	r.write(feederReadings(1, meters/2, epoch, epoch+60*second, 10*second)...)
	r.flush()
	for round, most := range []int{math.MaxInt, 2 * meters, 2 * meters} {
		r.write(at(seriesKey(1, 0, ""), epoch+int64(round+1)*hour, 7))
		sel := keys.All(keys.Everything)
		sel.To = epoch + int64(round+1)*hour + 1
		if got, looked := latest(t, r.store, sel); !slices.Equal(got, lastOfEach(r.model.selected(sel))) || looked > most {
			t.Fatalf("round %d looked at %d points, and found %v", round, looked, got)
		}
	}
}

func TestLatestKeepsWhatAnUnfinishedWalkFound(t *testing.T) {
	r := newRig(t, Options{BlockPoints: 16, PieceBytes: 4096})
	r.write(feederReadings(1, 8, epoch, epoch+2*hour, 10*second)...)
	r.flush()
	for range 30 {
		if firstPiece(t, r.store, keys.All(keys.Everything)).Last {
			return
		}
	}
	t.Error("each scan began the walk again")
}

// BenchmarkLatest has a feeder of 1,500 meters with a week in files, and half an hour in the head.
func BenchmarkLatest(b *testing.B) {
	w := newBench(b, feederMeters)
	const inHead = slotsPerHour / 2
	for from := w.now - 7*24*slotsPerHour - inHead; from < w.now-inHead; from += 2 * slotsPerHour {
		w.apply(w.batch(count(feederMeters), from, from+2*slotsPerHour))
		w.checkpoint()
		settle(b, w.engine)
	}
	for slot := w.now - inHead; slot < w.now; slot++ {
		w.apply(w.batch(count(feederMeters), slot, slot+1))
	}
	fiveMinutes := feederQuery(w.now-30, w.now)(0)
	sel := fiveMinutes
	sel.From = keys.MinTime
	b.Run("fiveMinutes", func(b *testing.B) {
		for b.Loop() {
			w.engine.Age()
			sc, err := w.store.Scan(fiveMinutes)
			for piece := (Piece{}); err == nil && !piece.Last; {
				piece, err = sc.Next()
			}
			must(b, err)
			sc.Close()
		}
	})
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			w.engine.rollCalls.recent, w.engine.rollCalls.older = nil, nil
			eachPiece(b, w.store, sel, latestSpec, func(Piece) {})
		}
	})
	b.Run("later", func(b *testing.B) {
		for b.Loop() {
			eachPiece(b, w.store, sel, latestSpec, func(Piece) {})
		}
	})
}
