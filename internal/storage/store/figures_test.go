package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/block"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/run"
)

const troubledDays = 36

// troubledSeries reports about every 20 s. Its meter has one of several habits, and some mishaps.
func troubledSeries(rng *rand.Rand, series string, start int64, register bool) (points []point) {
	jitter, digits := []int64{0, 0, 3 * second, 900e6}[rng.IntN(4)], []float64{1000, 1000, 10, 7}[rng.IntN(4)]
	mishapEvery, level, power := []int{3000, 40_000, 150_000, 1e9}[rng.IntN(4)], 1+float64(rng.IntN(2))*99_990, 0.5
	// Most registers have only mishaps of their times, since any other has one judged whole.
	mishaps := 9
	if register && rng.IntN(4) > 0 {
		mishaps, level, digits = 4, 1, max(digits, float64(min(rng.IntN(4), 1)*1000))
	}
	for t, bursts, zeros := start+rng.Int64N(3)*rng.Int64N(200)*hour, 0, 0; t < start+troubledDays*24*hour; t += 20 * second {
		if rng.IntN(200) == 0 {
			power = float64(rng.IntN(8)) * (0.3 + rng.Float64())
		}
		if rng.IntN(mishapEvery) == 0 {
			switch rng.IntN(mishaps) {
			case 0, 1, 2:
				outage := rng.Int64N(20 << rng.IntN(14))
				t, level = t+outage*second, level+power*float64(outage)/3600
			case 3:
				bursts = 300
			case 4:
				zeros = 1 << rng.IntN(10)
			case 5:
				level += float64(int(1) << rng.IntN(12))
			case 6:
				level = rng.Float64()
			case 7:
				points = append(points, at(series, t+10*second, math.NaN()))
			default:
				power = 300
			}
		}
		if bursts--; bursts > 0 && bursts%12 == 0 {
			t += 200 * second
		}
		level = math.Mod(level+power/180, 100_000)
		value, when := power+rng.Float64()/10-1, t
		if zeros--; register {
			value = level * float64(min(max(-zeros, 0), 1))
		}
		if jitter > 0 {
			when += rng.Int64N(3) * jitter
		}
		if rng.IntN(150) > 0 {
			points = append(points, at(series, when, math.Floor(value*digits)/digits))
		}
	}
	return points
}

func randomTotal(rng *rand.Rand, start int64, increase bool) *digest.Spec {
	spec := utcSpec(digest.Totals, []int64{3600, 86400, 86400, 7 * 86400}[rng.IntN(4)])
	spec.Buckets.Zone[0].Offset = []int64{0, 3600, -7 * 3600, 0, 19800}[rng.IntN(5)]
	edge := func() int64 { return rng.Int64N(2)*rng.Int64N(9*24)*hour + rng.Int64N(4)/3*rng.Int64N(hour) }
	end := start + troubledDays*24*hour
	spec.Group, spec.Increase, spec.Window = digest.EachMeter, increase, digest.Window{From: start - hour + edge(), To: end + hour - edge(), Now: keys.MaxTime}
	if rng.IntN(4) == 0 {
		spec.Window.Now = end - edge()
	}
	if rule := (digest.Rule{Channel: "kw", Kind: declared.Register}); rng.IntN(4) == 0 {
		if !increase {
			rule.Kind, rule.Interval = declared.Load, uint64(10*time.Second<<rng.IntN(5))
		}
		spec.Rules = []digest.Rule{rule}
	}
	spec.Outages.Before.All, spec.Outages.SoughtAfter = rng.IntN(2) == 0, rng.IntN(2) == 0
	_ = spec.Coverage.Set(format.V6{}, true)
	if rng.IntN(4) > 0 {
		_ = spec.Lapses.Set(format.V7{}, true)
	}
	return spec
}

type meterLoad struct {
	meter string
	digest.Load
}

// loadsOf puts a total together as a client does. It also counts the points whose blocks were read.
func loadsOf(t *testing.T, s *Store, spec *digest.Spec) (loads []meterLoad, read int) {
	sel := keys.All(keys.Everything)
	sel.From, sel.To = spec.Margins()
	sc, err := s.Scan(sel)
	must(t, err)
	defer sc.Close()
	b, err := plan.NewBuilder(spec, sel)
	must(t, err)
	defer b.Close()
	var meters []string
	totals, cut := map[string]*digest.Total{}, map[string]*digest.Integrator{}
	for piece := (Piece{}); !piece.Last; {
		piece, err = sc.NextDigest(readCounter{b, &read})
		must(t, err)
		for records := digest.NewReader(piece.Parts[0]); records.Next(); {
			name, whole := records.Total()
			if !whole {
				name, _ = keys.ParseSeries(records.Series())
			}
			if totals[name.Meter] == nil {
				meters, totals[name.Meter], cut[name.Meter] = append(meters, name.Meter), new(digest.Total), digest.NewIntegrator(spec)
				cut[name.Meter].NoteSeries(name.Key())
			}
			if part := new(digest.Part); whole {
				totals[name.Meter].AddLoads(nil, records.AppendLoads(nil))
			} else {
				records.ReadPart(part)
				cut[name.Meter].AddPart(part)
			}
		}
	}
	slices.Sort(meters)
	for _, meter := range meters {
		totals[meter].AddShares(spec, nil, cut[meter].Finish())
		for _, channel := range totals[meter].Take() {
			for _, load := range spec.Finish(channel.Loads, false) {
				loads = append(loads, meterLoad{meter, load})
			}
		}
	}
	return loads, read
}

type readCounter struct {
	Digester
	read *int
}

func (c readCounter) Add(r *run.Run) ([]byte, error) {
	counted := *r
	if r.Source == nil {
		*c.read += r.Count()
	} else {
		counted.Source = countedSource{r.Source, c.read}
	}
	return c.Digester.Add(&counted)
}

type countedSource struct {
	run.Source
	read *int
}

func (s countedSource) Keep() run.Source { return countedSource{s.Source.Keep(), s.read} }

func (s countedSource) Block() (block.Block, error) {
	*s.read += s.Count()
	return s.Source.Block()
}

func sameLoad(a, b meterLoad) bool {
	near := func(a, b float64) bool {
		return math.Abs(a-b) <= 1e-10*max(1, math.Abs(b)) || math.IsNaN(a) && math.IsNaN(b)
	}
	return a.meter == b.meter && a.Start == b.Start && a.Count == b.Count && a.Estimated == b.Estimated &&
		near(a.Sum, b.Sum) && near(a.Held, b.Held) && near(a.Min, b.Min) && near(a.Covered(), b.Covered())
}

// The twin is of version 5, whose files have no figures.
func TestStoredFiguresChangeNoTotalOrIncrease(t *testing.T) {
	seeds := 4
	if n, err := strconv.Atoi(os.Getenv("METERLINE_STORE_SEEDS")); err == nil {
		seeds = n
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			rng, increase, start := rand.New(rand.NewPCG(seed, 58)), seed%2 == 1, epoch-100*24*hour
			options := Options{PieceBytes: []int{0, 0, 3000}[seed%3], BlockPoints: []int{0, 1500}[seed/2%2], PageBytes: 1 << 9, Tiers: []Tier{{Width: 16 * day}}}
			r, twin := newRig(t, options), newRig(t, Options{withoutFigures: true, Tiers: options.Tiers})
			write := func(points []point) {
				b := encode(points)
				for _, k := range []*rig{r, twin} {
					k.store.Apply(k.next(), b)
					k.store.Advance(k.index)
				}
			}
			for meter := range 4 {
				write(troubledSeries(rng, seriesKey(1, meter, "kw"), start, increase))
			}
			r.flush()
			twin.flush()
			var read, all int
			for round := range 8 {
				spec := randomTotal(rng, start, increase)
				got, some := loadsOf(t, r.store, spec)
				want, every := loadsOf(t, twin.store, spec)
				read, all = read+some, all+every
				for i := range max(len(got), len(want)) {
					if i >= min(len(got), len(want)) || !sameLoad(got[i], want[i]) {
						t.Fatalf("round %d, %+v:\n got %+v\nwant %+v", round, spec, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
					}
				}
				series, when := seriesKey(1, rng.IntN(4), "kw"), start+rng.Int64N(troubledDays*24*180)*20*second
				switch round % 4 {
				case 1:
					write([]point{at(series, when, 2)})
				case 3:
					for _, k := range []*rig{r, twin} {
						k.store.Delete(k.next(), Deletion{Selection: keys.Selection{Span: keys.Span{Start: keys.First(series), End: keys.First(series + "\x00")}, From: when, To: when + hour}})
					}
				}
			}
			if t.Logf("read %d of %d points", read, all); seed < 2 && read > all*9/10 {
				t.Errorf("it read %d of %d points", read, all)
			}
		})
	}
}

func TestSteadyHistoryIsHardlyRead(t *testing.T) {
	r, start := newRig(t, Options{}), epoch-400*24*hour
	var points []point
	for slot := range int64(60 * 24 * 180) {
		points = append(points, at(seriesKey(1, 1, "kw"), start+slot*20*second, float64(slot%977)/1000))
		points = append(points, at(seriesKey(1, 2, "kwh"), start+slot*20*second, float64(1000+slot*3+slot%2)/1000))
	}
	r.write(feederReadings(9, 50, epoch, epoch+20*second, 10*second)...)
	r.write(points...)
	r.flush()
	for _, increase := range []bool{false, true} {
		spec := utcSpec(digest.Totals, 86400)
		spec.Group, spec.Increase, spec.Window = digest.EachMeter, increase, digest.Window{From: start, To: start + 60*24*hour, Now: keys.MaxTime}
		// Each has to read the other's series.
		if _, read := loadsOf(t, r.store, spec); read > len(points)*11/20 {
			t.Errorf("increase %v: it read %d of %d points", increase, read, len(points))
		}
	}
}

func TestTheFirstLatestReadsOnlyTablesOfNames(t *testing.T) {
	for _, order := range []cluster.Order{cluster.BySeries, cluster.ByTime} {
		r, start := newRig(t, Options{}), epoch-100*24*hour
		r.store.SetOrder(order)
		for meter := range int64(8) {
			r.write(readings(seriesKey(1, int(meter), "kw"), start, start+(3+meter*5)*24*hour+meter*second, 30*second)...)
		}
		r.write(feederReadings(9, 50, epoch, epoch+20*second, 10*second)...)
		r.flush()
		r.arrange(order)
		r.write(at(seriesKey(1, 0, "kw"), start, 5), at(seriesKey(1, 1, "kw"), start+8*24*hour, 5))
		var got []point
		looked := eachPiece(t, r.store, keys.All(keys.Everything), latestSpec, func(piece Piece) {
			for records := digest.NewReader(piece.Parts[0]); records.Next(); {
				when, value := records.Reading()
				got = append(got, at(string(records.Series()), when, value))
			}
		})
		all := r.model.selected(keys.All(keys.Everything))
		var want []point
		for i, p := range all {
			if i+1 == len(all) || all[i+1].key.Series != p.key.Series {
				want = append(want, p)
			}
		}
		if expectPoints(t, got, want); looked > len(all)/20 {
			t.Errorf("order %d: it looked at %d of %d points", order, looked, len(all))
		}
	}
}
