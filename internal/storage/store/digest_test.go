package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/run"
)

// eachPiece reads a digest, and returns how many points were looked at.
func eachPiece(t tester, s *Store, sel keys.Selection, spec *digest.Spec, use func(Piece)) (points int) {
	sc, err := s.Scan(sel)
	must(t, err)
	defer sc.Close()
	b, err := plan.NewBuilder(spec, sel)
	must(t, err)
	defer b.Close()
	for piece := (Piece{}); !piece.Last; points += piece.Points {
		piece, err = sc.NextDigest(b)
		must(t, err)
		use(piece)
	}
	return points
}

// digested describes a digest as lines of text. The values are whole, so sums are exact.
func digested(t tester, s *Store, sel keys.Selection, spec *digest.Spec) (lines []string) {
	position, counts, sums := sel.Span.Start, map[string]int{}, map[string]float64{}
	eachPiece(t, s, sel, spec, func(piece Piece) {
		if piece.Covered.Start != position || piece.Covered.Empty() {
			t.Fatalf("piece %s does not continue from %s", piece.Covered, position)
		}
		position = piece.Covered.End
		must(t, digest.Check(piece.Parts[0], spec.Kind, piece.Covered))
		for r := digest.NewReader(piece.Parts[0]); r.Next(); {
			if spec.Kind.Lists() {
				lines = append(lines, fmt.Sprintf("%q", digest.Name(spec.Kind, r.Series())))
			}
			for _, row := range r.AppendRows(nil) {
				line := fmt.Sprintf("%q %d", r.Series(), row.Start)
				lines, counts[line], sums[line] = append(lines, line), counts[line]+row.Count, sums[line]+row.Sum
			}
		}
	})
	return describeLines(lines, counts, sums)
}

func describeLines(lines []string, counts map[string]int, sums map[string]float64) []string {
	lines = slices.Compact(lines)
	for i, line := range lines {
		lines[i] = fmt.Sprint(line, " ", counts[line], sums[line])
	}
	return lines
}

func modelDigest(points []point, spec *digest.Spec) (lines []string) {
	counts, sums := map[string]int{}, map[string]float64{}
	for _, p := range points {
		line := fmt.Sprintf("%q", digest.Name(spec.Kind, []byte(p.key.Series)))
		if !spec.Kind.Lists() {
			line += fmt.Sprint(" ", p.key.Time-(p.key.Time+spec.Buckets.Zone[0].Offset*second)%(spec.Buckets.Seconds*second))
			counts[line]++
			sums[line] += math.Float64frombits(p.bits)
		}
		lines = append(lines, line)
	}
	return describeLines(lines, counts, sums)
}

func utcSpec(kind digest.Kind, seconds int64) *digest.Spec {
	return &digest.Spec{Kind: kind, Buckets: digest.Buckets{Seconds: seconds, Zone: []digest.Shift{{}}}}
}

func TestDigestsAgreeWithThePoints(t *testing.T) {
	for seed := range uint64(36) {
		rng := rand.New(rand.NewPCG(seed, 9))
		r := newRig(t, Options{FileBytes: int64(seed / 24 * 300), BlockPoints: 2 << rng.IntN(6), PageBytes: 1 << rng.IntN(12), PieceBytes: 1 << rng.IntN(14), ReachBytes: 1 << (seed % 21), OpenFiles: 1 + rng.IntN(9), SlicePoints: 1, TiledSeries: 1, Tiers: [][]Tier{nil, {{Width: 2 * day}}}[seed%2]})
		r.store.SetOrder(cluster.ByTime)
		randomKey := func() keys.Key {
			return keys.Key{Series: seriesKey(rng.IntN(4), rng.IntN(6), []string{"", "v", "va"}[rng.IntN(3)]), Time: epoch + rng.Int64N(4*hour)}
		}
		for range 40 {
			key, step := randomKey(), (1+rng.Int64N(12))*10*second
			var points []point
			for i := range 1 + rng.Int64N(60) {
				points = append(points, at(key.Series, key.Time/step*step+i*step, float64(rng.IntN(100))))
			}
			if r.write(points...); rng.IntN(6) == 0 {
				r.flush()
			}
			sel, spec := keys.All(keys.Everything), utcSpec([]digest.Kind{1, 1, 3, 4, 5}[rng.IntN(5)], 1<<rng.IntN(14))
			if a, b := randomKey(), randomKey(); a.Less(b) {
				sel.Span = keys.Span{Start: a, End: b}
			}
			if a, b := randomKey().Time, randomKey().Time; a < b && !spec.Kind.Lists() {
				sel.From, sel.To = a, b
			}
			if got, want := digested(t, r.store, sel, spec), modelDigest(r.model.selected(sel), spec); !slices.Equal(got, want) {
				t.Fatalf("seed %d, %+v of %+v:\n got %.20q\nwant %.20q", seed, spec, sel, got, want)
			}
			checkListedTotal(t, r, sel, rand.New(rand.NewPCG(seed, uint64(key.Time))))
		}
		must(t, r.engine.Close())
	}
}

// checkListedTotal requires a total of some meters to give each what a total of all does, and nothing of others.
func checkListedTotal(t tester, r *rig, sel keys.Selection, rng *rand.Rand) {
	all := utcSpec(digest.Totals, 900)
	all.Group, all.Increase, all.Window = digest.EachMeter, rng.IntN(2) == 0, digest.Window{From: sel.From, To: sel.To, Now: keys.MaxTime}
	some := *all
	some.Listed = true
	for i := range 4 * 6 {
		if rng.IntN(3) == 0 {
			some.Meters = append(some.Meters, seriesKey(i/6, i%6, ""))
		}
	}
	loads := func(spec *digest.Spec, keep func(meter string) bool) map[string]string {
		totals, cut := map[keys.Series]*digest.Total{}, map[keys.Series]*digest.Integrator{}
		eachPiece(t, r.store, sel, spec, func(piece Piece) {
			for records := digest.NewReader(piece.Parts[0]); records.Next(); {
				name, whole := records.Total()
				if !whole {
					name, _ = keys.ParseSeries(records.Series())
				}
				if totals[name] == nil {
					totals[name], cut[name] = new(digest.Total), digest.NewIntegrator(spec)
				}
				if part := new(digest.Part); whole {
					totals[name].AddLoads(nil, records.AppendLoads(nil))
				} else {
					records.ReadPart(part)
					cut[name].AddPart(part)
				}
			}
		})
		texts := map[string]string{}
		for name, total := range totals {
			total.AddShares(spec, nil, cut[name].Finish())
			for _, channel := range total.Take() {
				for _, load := range channel.Loads {
					if keep(keys.Series{Feeder: name.Feeder, Meter: name.Meter}.Key()) {
						texts[fmt.Sprint(name, load.Start)] = fmt.Sprintf("%.3f by %d", load.Sum+1e-7, load.Count)
					}
				}
			}
		}
		return texts
	}
	got := loads(&some, func(string) bool { return true })
	if want := loads(all, func(meter string) bool { return slices.Contains(some.Meters, meter) }); !maps.Equal(got, want) {
		t.Fatalf("%+v of %+v:\n got %v\nwant %v", some, sel, got, want)
	}
}

// Old, dense series have stored hours. A correction must hide those of its block, before and after it is compacted.
func TestStoredHoursFollowCorrections(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 10))
	r := newRig(t, Options{})
	const slots = 3 * 24 * 360
	start := epoch - 40*24*hour
	r.write(feederReadings(9, 50, epoch, epoch+20*second, 10*second)...)
	for meter, every := range []int64{1, 300, 1, 2} {
		var points []point
		for slot := int64(0); slot < slots; slot += every {
			points = append(points, at(seriesKey(1, meter, ""), start+slot*10*second, float64(rng.IntN(1<<(3*meter+1)))))
		}
		r.write(points...)
	}
	r.flush()
	for round := range 12 {
		spy := &skipSpy{Digester: digest.NewBuilder(utcSpec(digest.Summaries, 3600), keys.All(keys.Everything))}
		sc, err := r.store.Scan(keys.All(keys.Everything))
		must(t, err)
		_, err = sc.NextDigest(spy)
		if sc.Close(); err != nil || spy.unread == 0 {
			t.Fatalf("round %d: %d of %d runs were left unread: %v", round, spy.unread, spy.runs, err)
		}
		for _, seconds := range []int64{1800, 3600, 3 * 3600, 86400} {
			sel, spec := keys.All(keys.Everything), utcSpec(digest.Summaries, seconds)
			spec.Buckets.Zone[0].Offset = []int64{0, 3600, 19800}[rng.IntN(3)]
			if round%2 == 1 {
				sel.From, sel.To = start+rng.Int64N(48)*hour/2, start+24*hour+rng.Int64N(96)*hour/2
			}
			if got, want := digested(t, r.store, sel, spec), modelDigest(r.model.selected(sel), spec); !slices.Equal(got, want) {
				t.Fatalf("round %d, every %d s of %+v:\n got %.20q\nwant %.20q", round, seconds, sel, got, want)
			}
		}
		r.write(at(seriesKey(1, rng.IntN(4), ""), start+rng.Int64N(2*slots)*5*second, 1e6))
		if round%3 > 0 {
			r.flush()
		}
		if round%3 > 1 {
			settle(t, r.engine)
		}
	}
}

// Pages with stored hours are given unread, and take none of a piece's reach. So that may run out in the midst of a series.
func TestAPieceThatRunsOutOfReachGivesNoRunTwice(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 12))
		r := newRig(t, Options{PageBytes: 1 << (6 + 2*rng.IntN(4)), ReachBytes: 1 << seed})
		r.write(feederReadings(9, 50, epoch, epoch+20*second, 10*second)...)
		for meter := range 12 {
			var points []point
			for slot, dense := int64(0), rng.Int64N(2)*rng.Int64N(9000); slot < 3*24*360; slot++ {
				if slot < dense || slot%2000 == 0 {
					points = append(points, at(seriesKey(1, meter, ""), epoch-40*24*hour+slot*10*second, float64(rng.IntN(1000))))
				}
			}
			r.write(points...)
		}
		r.flush()
		sel, spec := keys.All(keys.Everything), utcSpec(digest.Summaries, 86400)
		if got, want := digested(t, r.store, sel, spec), modelDigest(r.model.selected(sel), spec); !slices.Equal(got, want) {
			t.Errorf("seed %d:\n got %.60q\nwant %.60q", seed, got, want)
		}
		must(t, r.engine.Close())
	}
}

// Meters begin and end in different buckets, and lie in one block or several, with plain values or not.
func TestTotalsAgreeWithThePoints(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 11))
		r := newRig(t, Options{BlockPoints: 64 << rng.IntN(6)})
		for meter := range 30 {
			var points []point
			style := rng.IntN(6)
			for slot, end := rng.Int64N(3)*rng.Int64N(100), 300-rng.Int64N(3)*rng.Int64N(50); slot < end; slot += 1 + 20*(rng.Int64N(50)/49) {
				value := float64(rng.IntN(2000)-500) / 1000
				value = []float64{float64(float32(value)), math.Sqrt(value + 0.499), value}[min(style, 2)]
				points = append(points, at(seriesKey(1, meter, []string{"", "v"}[meter%2]), epoch+slot*10*second, value))
			}
			r.write(points...)
		}
		r.flush()
		sel, spec := keys.All(keys.Everything), utcSpec(digest.Totals, 30<<rng.IntN(4))
		spec.Window = digest.Window{From: epoch + rng.Int64N(2)*rng.Int64N(2000)*second, To: epoch + (2001+rng.Int64N(2000))*second, Now: keys.MaxTime}
		var got, want digest.Total
		eachPiece(t, r.store, sel, spec, func(piece Piece) {
			for records := digest.NewReader(piece.Parts[0]); records.Next(); {
				name, _ := records.Total()
				got.AddLoads([]byte(name.Channel), records.AppendLoads(nil))
			}
		})
		series, all := digest.NewIntegrator(spec), r.model.selected(sel)
		for i, p := range all {
			series.Add([]int64{p.key.Time}, []float64{math.Float64frombits(p.bits)})
			if i+1 == len(all) || all[i+1].key.Series != p.key.Series {
				_, _, channel, _ := keys.Cut([]byte(p.key.Series))
				want.AddShares(spec, channel, series.Finish())
				series.Reset()
			}
		}
		near := func(a, b float64) bool { return math.Abs(a-b) < 1e-12 }
		if got, want := got.Take(), want.Take(); len(want) != 2 || !slices.EqualFunc(got, want, func(a, b digest.ChannelLoads) bool {
			return a.Channel == b.Channel && slices.EqualFunc(a.Loads, b.Loads, func(a, b digest.Load) bool {
				return a.Start == b.Start && a.Count == b.Count && near(a.Sum, b.Sum) && near(a.Min, b.Min) && near(a.Max, b.Max)
			})
		}) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, got, want)
		}
		must(t, r.engine.Close())
	}
}

func TestListingSkipsAhead(t *testing.T) {
	r := newRig(t, Options{})
	const feeders, meters, perMeter = 10, 500, 6
	for feeder := range feeders {
		r.write(feederReadings(feeder, meters, epoch, epoch+perMeter*second, second)...)
	}
	for _, where := range []string{"head", "files"} {
		spy := &skipSpy{Digester: digest.NewBuilder(utcSpec(digest.Feeders, 0), keys.All(keys.Everything))}
		sc, err := r.store.Scan(keys.All(keys.Everything))
		must(t, err)
		piece, err := sc.NextDigest(spy)
		if must(t, err); !piece.Last || spy.runs != feeders || sc.reader.sel.Span.Start.Series <= seriesKey(feeders-1, meters, "") {
			t.Errorf("%s: %d runs were digested, and the last seek was to %s", where, spy.runs, sc.reader.sel.Span.Start)
		}
		sc.Close()
		r.flush()
	}
}

type skipSpy struct {
	Digester
	runs, unread int
}

func (s *skipSpy) Add(r *run.Run) ([]byte, error) {
	s.runs++
	if r.Source != nil {
		s.unread++
	}
	return s.Digester.Add(r)
}

func BenchmarkDigest(b *testing.B) {
	const history, recent = 90 * 24 * slotsPerHour, 2 * slotsPerHour
	w := newBench(b, 20*feederMeters)
	for i := range 16 {
		w.apply(w.batch([]int{i}, w.now-history, w.now-recent))
	}
	w.apply(w.batch(count(20*feederMeters), w.now-recent, w.now-recent+30))
	for from := w.now - recent; from < w.now; from += slotsPerHour {
		w.checkpoint()
		w.apply(w.batch(count(1000), from, from+slotsPerHour))
	}
	w.checkpoint()
	settle(b, w.engine)
	measure := func(name string, spec *digest.Spec, selection func(int) keys.Selection) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				eachPiece(b, w.store, selection(i%16), spec, func(Piece) {})
			}
		})
	}
	everything := func(int) keys.Selection { return keys.All(keys.Everything) }
	measure("meter90daysByHour", utcSpec(digest.Summaries, 3600), w.meterQuery(history))
	measure("meter90daysByDay", utcSpec(digest.Summaries, 86400), w.meterQuery(history))
	total, lastHour := utcSpec(digest.Totals, 60), feederQuery(w.now-slotsPerHour, w.now)
	total.Window = digest.Window{From: lastHour(0).From, To: lastHour(0).To, Now: keys.MaxTime}
	measure("feederTotalByMinute", total, func(i int) keys.Selection {
		sel := lastHour(i)
		sel.From, sel.To = total.Margins()
		return sel
	})
	byDay := utcSpec(digest.Totals, 86400)
	byDay.Window = digest.Window{From: keys.MinTime, To: keys.MaxTime, Now: keys.MaxTime}
	measure("total90daysByDay", byDay, feederQuery(w.now-history, w.now))
	measure("list20feeders", utcSpec(digest.Feeders, 0), everything)
	measure("list30000meters", utcSpec(digest.Meters, 0), everything)
}
