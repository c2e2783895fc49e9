package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// These tests start from what meters used, and know nothing of the rules by which a figure is marked.

const siteDays = 16

// trueMeter has a load that holds from each reading to the next, and a register that adds it up.
type trueMeter struct {
	times   []int64
	kw, kwh []float64
}

// newTrueMeter reports from before one day until after another, with jitter and single missed readings.
func newTrueMeter(r *rand.Rand, from, to int) (m trueMeter) {
	step := int64([]time.Duration{5 * time.Minute, 15 * time.Minute, time.Hour, 3 * time.Hour}[r.IntN(4)])
	jitter, register, missed := r.Int64N(2)*step/20, 1000+50_000*r.Float64(), true
	for at := dayNumber(from).UnixNano() - r.Int64N(2)*r.Int64N(step); at < dayNumber(to).UnixNano()+step; at += step {
		if missed = !missed && r.IntN(60) == 0; missed {
			continue
		}
		when := at + r.Int64N(jitter+1)
		if n := len(m.times); n > 0 {
			register += m.kw[n-1] * time.Duration(when-m.times[n-1]).Hours()
		}
		m.times, m.kw, m.kwh = append(m.times, when), append(m.kw, 1+r.Float64()), append(m.kwh, register)
	}
	return m
}

// used returns the energy of some times, and the sum of their readings of the load.
func (m *trueMeter) used(from, to int64) (kwh, kw float64) {
	for i, at := range m.times {
		if from <= at && at < to {
			kw += m.kw[i]
		}
		if i+1 < len(m.times) {
			kwh += m.kw[i] * time.Duration(max(min(to, m.times[i+1])-max(from, at), 0)).Hours()
		}
	}
	return kwh, kw
}

// site has the meters that share the id 7.
type site struct {
	*rand.Rand
	filed  map[keys.Series]run.Points
	meters []trueMeter
	// at is the first meter's reading at which something happens, which lasts for length.
	at, length int
}

func (s *site) put(feeder string, at int64, kw, kwh float64) {
	for channel, value := range map[string]float64{"kw": kw, "kwh": kwh} {
		name := keys.Series{Feeder: feeder, Meter: "7", Channel: channel}
		s.filed[name] = run.Points{Times: append(s.filed[name].Times, at), Values: append(s.filed[name].Values, value)}
	}
}

// file stores some readings of the first meter.
func (s *site) file(feeder string, from, to int) {
	for m, i := &s.meters[0], from; i < min(to, len(m.times)); i++ {
		s.put(feeder, m.times[i], m.kw[i], m.kwh[i])
	}
}

// fileShown stores the first meter under feeder 1, with what its register shows.
func (s *site) fileShown(shown func(i int, kwh float64) float64) {
	m := &s.meters[0]
	for i, at := range m.times {
		s.put("1", at, m.kw[i], shown(i, m.kwh[i]))
	}
}

func (s *site) during(i int) bool { return s.at <= i && i < s.at+s.length }

const toTheEnd = math.MaxInt

// soundFilings leave nothing to guess.
var soundFilings = map[string]func(*site){
	"it stays": func(s *site) { s.file("1", 0, toTheEnd) },
	"it moves": func(s *site) { s.file("2", 0, s.at); s.file("1", s.at, toTheEnd) },
	"it moves and comes back": func(s *site) {
		s.file("1", 0, s.at)
		s.file("2", s.at, s.at+s.length+5)
		s.file("1", s.at+s.length+5, toTheEnd)
	},
	"it moves, with copies": func(s *site) { s.file("1", 0, s.at+s.length); s.file("2", s.at, toTheEnd) },
	"it is mirrored":        func(s *site) { s.file("1", 0, toTheEnd); s.file("2", 0, toTheEnd) },
	"it is given a feeder":  func(s *site) { s.file("", 0, s.at); s.file("1", s.at, toTheEnd) },
}

// wanderings are sound if the id is known to be one meter's.
var wanderings = map[string]func(*site){
	"it wanders": func(s *site) {
		s.file("1", 0, s.at)
		for i := s.at; s.during(i); i++ {
			s.file(fmt.Sprint(1+s.IntN(3)), i, i+1)
		}
		s.file("2", s.at+s.length, toTheEnd)
	},
	"a reading is misfiled": func(s *site) { s.file("1", 0, s.at); s.file("2", s.at, s.at+1); s.file("1", s.at+1, toTheEnd) },
	"it is filed in turn": func(s *site) {
		for i := range s.meters[0].times {
			s.file(fmt.Sprint(1+i%2), i, i+1)
		}
	},
}

func fileANamesake(s *site) {
	s.file("1", 0, toTheEnd)
	m := newTrueMeter(s.Rand, s.IntN(2)*siteDays/2, siteDays)
	for i, at := range m.times {
		s.put("2", at, m.kw[i], m.kwh[i])
	}
	s.meters = append(s.meters, m)
}

// mishaps call for a guess whatever is known of ids.
var mishaps = map[string]func(*site){
	"it is corrected under another feeder": func(s *site) {
		s.file("1", 0, s.at)
		s.file("2", s.at, s.at+s.length)
		for m, i, off := &s.meters[0], s.at, []float64{0.001, 0.05, 500}[s.IntN(3)]; s.during(i); i++ {
			s.put("1", m.times[i], m.kw[i]+off, m.kwh[i]+off*float64(1+i-s.at))
		}
		s.file("1", s.at+s.length, toTheEnd)
	},
	"its register is exchanged": func(s *site) {
		kwh := s.meters[0].kwh
		less := kwh[s.at] - kwh[s.at-1]*[]float64{0, 0.5, 0.9999}[s.IntN(3)]
		s.fileShown(func(i int, kwh float64) float64 { return kwh - less*float64(min(i/s.at, 1)) })
	},
	"its register misreads": func(s *site) {
		wrong := []float64{0, 5, 1e9}[s.IntN(3)]
		s.fileShown(func(i int, kwh float64) float64 { return map[bool]float64{true: wrong, false: kwh}[s.during(i)] })
	},
	"its register is reset": func(s *site) {
		s.fileShown(func(i int, kwh float64) float64 { return kwh - s.meters[0].kwh[i-i%(s.length+9)] })
	},
}

var (
	meterSeven = client.Query{Meters: []string{"7"}}
	someFeeder = client.Query{Feeders: []client.FeederSpan{{Last: "3"}}}
)

var siteQueries = map[string]client.SummaryQuery{
	"summary":               {Query: meterSeven},
	"load by meter":         {Query: meterSeven, Total: true},
	"load of all":           {Query: client.Query{All: true}, Total: true},
	"increase by meter":     {Query: meterSeven, Increase: true},
	"increase of all":       {Query: client.Query{All: true}, Increase: true, Total: true},
	"increase of a section": {Query: someFeeder, Increase: true, Total: true},
}

// checkSite asks about windows around the site's event. A bucket that is not marked must be right, and if the site is sound none may be.
func checkSite(t *testing.T, f *fake, c *client.Client, seed uint64, file func(*site), sound bool) {
	t.Helper()
	s := &site{Rand: rand.New(rand.NewPCG(seed, 0)), filed: map[keys.Series]run.Points{}}
	f.Shape(20+s.IntN(400), 1<<(10+s.IntN(8)))
	s.meters = []trueMeter{newTrueMeter(s.Rand, 0, siteDays)}
	times := s.meters[0].times
	s.at, s.length = len(times)/2+s.IntN(8), []int{1, 2, 4, 20}[s.IntN(4)]
	file(s)
	for name, p := range s.filed {
		f.Load(name, p.Times, p.Values)
	}
	for range 6 {
		every := []time.Duration{6 * time.Hour, oneDay, time.Hour}[s.IntN(2+min(len(times)/1000, 1))]
		from := time.Unix(0, times[s.at]).Truncate(every).Add(every * time.Duration(s.IntN(5)-3))
		to := from.Add(every * time.Duration(1+s.IntN(4)))
		for name, q := range siteQueries {
			q.From, q.To, q.Every, q.Channels = from, to, every, []string{map[bool]string{false: "kw", true: "kwh"}[q.Increase]}
			if sound && name == "summary" {
				q.From, q.To = time.Time{}, time.Time{} // it sees nothing beyond its window
			}
			if err := s.check(q, from, to, totalRows(t, c, q), sound); err != nil {
				t.Fatalf("seed %d, %s from %s to %s: %v", seed, name, from, to, err)
			}
		}
	}
}

func (s *site) check(q client.SummaryQuery, from, to time.Time, rows []routetest.Summary, sound bool) error {
	for start := from.UnixNano(); start < to.UnixNano(); start += int64(q.Every) {
		var got, want float64
		var estimated int64
		for _, row := range rows {
			if row.Time == start {
				got, estimated = got+row.Sum, estimated+row.Estimated
			}
		}
		for _, m := range s.meters {
			switch kwh, kw := m.used(start, start+int64(q.Every)); {
			case q.Increase:
				want += kwh
			case q.Total:
				want += kwh / q.Every.Hours()
			default:
				want += kw
			}
		}
		if estimated == 0 && math.Abs(got-want) > 1e-6 || estimated > 0 && sound {
			return fmt.Errorf("the bucket of %s has %v with %d estimated, and the truth is %v", time.Unix(0, start).UTC(), got, estimated, want)
		}
	}
	return nil
}

func checkSites(t *testing.T, sound bool, filings ...map[string]func(*site)) {
	t.Helper()
	for _, some := range filings {
		for name, file := range some {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				onVirtualTime(t, func(t *testing.T) {
					for seed := range *totalSeeds / 3 {
						f, c := start(t, 5)
						checkSite(t, f, c, seed, file, sound)
					}
				})
			})
		}
	}
}

func TestSoundMetersAreRightAndNotEstimated(t *testing.T) { checkSites(t, true, soundFilings) }

func TestAFigureIsRightOrEstimated(t *testing.T) {
	checkSites(t, false, wanderings, mishaps, map[string]func(*site){"it has a namesake": fileANamesake})
}

// Each meter keeps one pattern of short and long gaps for a time, and then takes another.
func TestAnUnevenMetersLoadAndMarkAreTheSameInEveryWindow(t *testing.T) {
	t.Parallel()
	for seed := range *totalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				f, c := start(t, 5)
				f.Shape(1+r.IntN(200), 1<<(9+r.IntN(9)))
				times := []int64{firstDay.UnixNano()}
				for range 12 {
					short := int64(time.Second) << r.IntN(12)
					long, burst := min(short<<r.IntN(9), int64(oneDay)), 1+r.IntN(2<<r.IntN(5))
					for k := range r.IntN(8 * burst) {
						times = append(times, times[len(times)-1]+short+long*int64(k%burst/max(burst-1, 1)))
					}
				}
				f.Load(keys.Series{Feeder: "1", Meter: "7", Channel: "kw"}, times, slices.Repeat([]float64{1}, len(times)))
				q := client.SummaryQuery{Query: someFeeder, Every: 15 * time.Minute, Total: true}
				whole := totalRows(t, c, q)
				for range 20 {
					q.From = time.Unix(0, times[r.IntN(len(times))]).Add(time.Minute << r.IntN(10)).Truncate(q.Every)
					q.To = q.From.Add(q.Every << r.IntN(5))
					want := slices.DeleteFunc(slices.Clone(whole), func(s routetest.Summary) bool { return s.Time < q.From.UnixNano() || s.Time >= q.To.UnixNano() })
					got := totalRows(t, c, q)
					if routetest.Differ(got, want, true) != nil || !slices.EqualFunc(got, want, func(a, b routetest.Summary) bool { return a.Estimated == b.Estimated }) {
						t.Fatalf("seed %d, from %s: got %+v, and among all %+v", seed, q.From, got, want)
					}
				}
			})
		})
	}
}
