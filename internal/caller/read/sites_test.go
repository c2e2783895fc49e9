package read_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A site is made from what it used minute by minute. Its meter then suffers one mishap.

const (
	siteDays   = 24
	dayMinutes = 24 * 60
)

// loads give the kilowatts of each minute.
var loads = map[string]func(r *rand.Rand, kw []float64){
	"house": func(r *rand.Rand, kw []float64) {
		for m := range kw {
			kw[m] += 0.08 + 0.1*float64(m/25%2)
			if awake := m%dayMinutes > 400; awake && r.IntN(70) == 0 {
				power := 0.3 + 2.5*r.Float64()
				for i := range kw[m:min(m+2+r.IntN(60), len(kw))] {
					kw[m+i] += power
				}
			}
		}
	},
	"solar": func(r *rand.Rand, kw []float64) {
		for day := range siteDays {
			sun := []float64{0.05, 0.3, 1}[r.IntN(3)] * (4 + r.Float64())
			for m := range 600 {
				kw[day*dayMinutes+420+m] = sun * math.Pow(math.Sin(float64(m)/600*math.Pi), 2)
			}
		}
	},
	"street lights": func(_ *rand.Rand, kw []float64) {
		for m := range kw {
			if m%dayMinutes < 360 || m%dayMinutes > 1100 {
				kw[m] = 2
			}
		}
	},
	"charger": func(r *rand.Rand, kw []float64) { chargeOnSomeDays(r, kw, 0.004) },
	"pump":    func(r *rand.Rand, kw []float64) { chargeOnSomeDays(r, kw, 0) },
	"factory": func(r *rand.Rand, kw []float64) {
		for m := range kw {
			if kw[m] = 20 * (0.8 + 0.4*r.Float64()); m/dayMinutes%7 < 5 && m%dayMinutes > 400 && m%dayMinutes < 1000 {
				kw[m] *= 15
			}
		}
	},
}

func chargeOnSomeDays(r *rand.Rand, kw []float64, idle float64) {
	for m := range kw {
		kw[m] = idle
	}
	for day := range siteDays - 1 {
		for i, from, length := 0, 1000+r.IntN(300), (60+r.IntN(240))*r.IntN(2); i < length; i++ {
			kw[day*dayMinutes+from+i] = 11
		}
	}
}

type site struct {
	*rand.Rand
	minutes int
	// used is the energy up to each reading, and shown what the meter made of it. A reading that never came is NaN.
	used, shown []float64
	// untrue readings say nothing of what was used. The mishap strikes at one, and may last for length.
	untrue     map[int]bool
	at, length int
	// unit is the register's last digit.
	unit float64
}

func newSite(seed uint64, load string, mishap func(*site)) *site {
	r := rand.New(rand.NewPCG(seed, 2))
	s := &site{Rand: r, untrue: map[int]bool{}, minutes: []int{5, 15, 15, 30, 60, 60, 360, dayMinutes}[r.IntN(8)], unit: []float64{0.001, 0.001, 0.01, 0.1, 1}[r.IntN(5)]}
	kw := make([]float64, siteDays*dayMinutes+1)
	loads[load](r, kw)
	register, used := []float64{5 + 900*r.Float64(), 1000 + 79_000*r.Float64()}[r.IntN(2)], 0.0
	for m := range kw {
		if m%s.minutes == 0 {
			s.used, s.shown = append(s.used, used), append(s.shown, register+used)
		}
		used += kw[m] / 60
	}
	s.at, s.length = len(s.used)/3+r.IntN(len(s.used)/3), max([]int{60, 240, 720, 2000, 4000}[r.IntN(5)]/s.minutes, 1)
	mishap(s)
	for k, value := range s.shown {
		s.shown[k] = math.Floor(value/s.unit) * s.unit
	}
	return s
}

func (s *site) perDay() int { return dayMinutes / s.minutes }

func (s *site) oneOf(values ...float64) float64 { return values[s.IntN(len(values))] }

// misread changes so many readings from one on.
func (s *site) misread(from, n int, change func(float64) float64) {
	for k := from; k < from+n; k++ {
		s.shown[k], s.untrue[k] = change(s.shown[k]), true
	}
}

// replace fits a meter that reads so much at the mishap.
func (s *site) replace(reading float64) {
	for k := s.at; k < len(s.shown); k++ {
		s.shown[k] = reading + s.used[k] - s.used[s.at-1]
	}
}

func (s *site) rollOver() {
	top := s.oneOf(65536, 1e5, 1e6)
	for k := range s.shown {
		s.shown[k] = math.Mod(top-0.001+s.used[k]-s.used[s.at-1], top)
	}
}

// resetEvery has the register begin again just after every so many readings.
func (s *site) resetEvery(n int) {
	for k := range s.shown {
		s.shown[k] = s.used[k] - s.used[max(k-1, 0)/n*n]
	}
}

// aDay is what the site uses on an average day.
func (s *site) aDay() float64 { return s.used[len(s.used)-1] / siteDays }

// usedMeter reads more than the site could use in the time, at ten times its greatest load.
func (s *site) usedMeter(readings int) {
	most := s.unit
	for k := range s.used[1:] {
		most = max(most, s.used[k+1]-s.used[k])
	}
	s.replace(s.shown[s.at-1] + most*float64(readings)*s.oneOf(11, 30, 90, 1000))
}

func fixed(value float64) func(float64) float64 { return func(float64) float64 { return value } }

func times(factor float64) func(float64) float64 {
	return func(value float64) float64 { return value * factor }
}

var mishaps = map[string]func(*site){
	"none":           func(*site) {},
	"an outage":      func(s *site) { s.misread(s.at, s.length, fixed(math.NaN())) },
	"a spike":        func(s *site) { s.misread(s.at, 1, times(s.oneOf(2, 10, 100))) },
	"a dip":          func(s *site) { s.misread(s.at, 1+s.IntN(3), times(s.oneOf(0.5, 0.1))) },
	"zeros":          func(s *site) { s.misread(s.at, s.length, fixed(0)) },
	"an error code":  func(s *site) { s.misread(s.at, s.length, fixed(s.oneOf(-1, 4294967.295, 99_999_999))) },
	"the wrong unit": func(s *site) { s.misread(s.at, s.length, times(s.oneOf(1000, 0.001))) },
	"an old reading": func(s *site) { s.misread(s.at, 1, fixed(s.shown[s.at-1-s.length])) },
	"a wrong digit":  func(s *site) { s.misread(s.at, 1, fixed(s.shown[s.at]+s.oneOf(100, 1000, -100))) },
	"a spike, a zero": func(s *site) {
		s.misread(s.at, 1, times(10))
		s.misread(s.at+1+s.IntN(2), 1, fixed(0))
	},
	"zeros, an outage": func(s *site) {
		s.misread(s.at, s.length, fixed(0))
		s.misread(s.at+s.length, s.length, fixed(math.NaN()))
	},
	"zeros now and then": func(s *site) {
		for k := 1; k < len(s.shown)-1; k += 2 + s.IntN(30) {
			s.misread(k, 1, fixed(0))
		}
	},
	"a rollover": (*site).rollOver,
	"a rollover, a zero": func(s *site) {
		s.rollOver()
		s.misread(s.at+s.IntN(7)-3, 1, fixed(0))
	},
	"a rollover in an outage": func(s *site) {
		s.rollOver()
		s.misread(s.at, s.length, fixed(math.NaN()))
	},
	"a new meter": func(s *site) { s.replace(0) },
	"a new meter, a zero": func(s *site) {
		s.replace(0)
		s.misread(s.at+1+s.IntN(3), 1, fixed(0))
	},
	"a new meter in an outage": func(s *site) {
		s.replace(0)
		s.misread(s.at, s.length, fixed(math.NaN()))
	},
	"a lower meter":  func(s *site) { s.replace(s.shown[s.at-1] * s.oneOf(0.3, 0.6, 0.9)) },
	"a higher meter": func(s *site) { s.usedMeter(1) },
	"a higher meter in an outage": func(s *site) {
		s.usedMeter(s.length + 1)
		s.misread(s.at-s.length, s.length, fixed(math.NaN()))
	},
	"a higher meter after zeros": func(s *site) {
		s.usedMeter(s.length + 1)
		s.misread(s.at-s.length, s.length, fixed(0))
	},
	"a loan meter": func(s *site) {
		by := s.shown[s.at] * s.oneOf(-0.9, -0.5, 3)
		s.misread(s.at, s.length, func(value float64) float64 { return value + by })
	},
	"a daily reset":  func(s *site) { s.resetEvery(max(s.perDay(), 4)) },
	"a weekly reset": func(s *site) { s.resetEvery(7 * s.perDay()) },
}

// owed returns the least and the most that the true readings allow for a day, give or take the last digit and a twentieth of a usual day.
func (s *site) owed(day int) (least, most float64) {
	var sound []int
	for k := range s.used {
		if !s.untrue[k] {
			sound = append(sound, k)
		}
	}
	from, to := day*s.perDay(), (day+1)*s.perDay()
	first, _ := slices.BinarySearch(sound, from)
	last := sort.SearchInts(sound, to+1) - 1
	before, after := sort.SearchInts(sound, from+1)-1, sort.SearchInts(sound, to)
	slack := 2*s.unit + s.aDay()/20
	return s.used[sound[last]] - s.used[sound[first]] - slack, s.used[sound[after]] - s.used[sound[before]] + slack
}

// unclearMishaps give some sites the readings of another mishap: a rollover, a burst of use or false readings.
var unclearMishaps = []string{"a daily reset", "a new meter", "a new meter, a zero", "a new meter in an outage", "zeros now and then",
	"a higher meter", "a higher meter after zeros", "a higher meter in an outage"}

// plausibleMishaps are those of them that can pass for use. After any other, no wrong day is measured.
var plausibleMishaps = []string{"a higher meter", "a higher meter in an outage"}

// A plausible rise is use.
func TestASwapForAHigherMeterCanPassForUse(t *testing.T) {
	s := newSite(744, "charger", mishaps["a higher meter"])
	w := newWorld(t, 1, 5)
	w.loadRegister(int64(s.minutes)*60, s.shown)
	day := s.at / s.perDay()
	row := w.increase(digest.EachMeter, dayLength, int64(day)*dayLength, int64(day+1)*dayLength)[0]
	rise := s.shown[(day+1)*s.perDay()] - s.shown[day*s.perDay()]
	if _, most := s.owed(day); row.Estimated != 0 || math.Abs(row.Sum-rise) > 1e-6 || rise <= most {
		t.Errorf("the register rose by %v, at most %v were used, and the day is %+v", rise, most, row)
	}
}

// Each day is asked for with the others, and alone. The sites report at least once an hour.
func TestADaysIncreaseIsRightOrInDoubt(t *testing.T) {
	const firstDay, lastDay = 7, 16
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sites, wrong := 0, 0
			for seed := range uint64(2 * *seeds) {
				s := newSite(seed, slices.Sorted(maps.Keys(loads))[int(seed)%len(loads)], mishap)
				if s.minutes > 60 {
					continue
				}
				w := newWorld(t, seed, 5)
				w.loadRegister(int64(s.minutes)*60, s.shown)
				day := int64(s.at / s.perDay())
				rows := append(w.increase(digest.EachMeter, dayLength, firstDay*dayLength, (lastDay+1)*dayLength), w.increase(digest.EachMeter, dayLength, day*dayLength, (day+1)*dayLength)...)
				sites++
				for _, row := range rows {
					least, most := s.owed(int(row.Time / second / dayLength))
					if row.Estimated == 0 && (row.Sum < least || row.Sum > most) && !slices.Contains(plausibleMishaps, name) {
						t.Errorf("seed %d: %+v is measured, and %v to %v were used", seed, row, least, most)
					}
					if row.Count == 0 && name == "none" || row.Count > 0 && (row.Sum < least || row.Sum > most) {
						t.Logf("seed %d: got %+v, and %v to %v were used", seed, row, least, most)
						wrong++
						break
					}
				}
			}
			if wrong > 0 && (!slices.Contains(unclearMishaps, name) || wrong*50 > sites) {
				t.Errorf("%d of %d sites have a day that is wrong and sure, or in doubt for nothing", wrong, sites)
			}
		})
	}
}

func TestTwoRegistersWithOneIDAreNotTakenForOne(t *testing.T) {
	const readings = 96
	daily := func(perHour float64, hours int) func(h int) float64 {
		return func(h int) float64 { return perHour * float64(min(h%24, hours)) }
	}
	for name, c := range map[string]struct {
		first, second func(h int) float64
		offset        int64
	}{
		"they begin together":                   {daily(1, 24), func(h int) float64 { return 100 * float64(h) }, 0},
		"both are reset after a few hours' use": {daily(11, 3), daily(1.7, 4), 1000},
		"one is near the top, and one is new":   {func(h int) float64 { return 990 + float64(h)/16 }, func(h int) float64 { return 1 + 5*float64(h) }, 1000},
	} {
		w := newWorld(t, 1, 5)
		for h := range readings {
			w.Cluster.Load(keys.Series{Feeder: "1", Meter: "7", Channel: "kwh"}, []int64{int64(h) * hour * second}, []float64{c.first(h)})
			w.Cluster.Load(keys.Series{Feeder: "2", Meter: "7", Channel: "kwh"}, []int64{(int64(h)*hour + c.offset) * second}, []float64{c.second(h)})
		}
		each, total := w.increase(digest.EachFeeder, 4*dayLength, 0, 4*dayLength), w.increase(digest.AllTogether, 4*dayLength, 0, 4*dayLength)
		if len(each) != 2 || len(total) != 1 || math.Abs(total[0].Sum-each[0].Sum-each[1].Sum) > 1e-6 || total[0].Count != each[0].Count+each[1].Count {
			t.Errorf("%s: the total is %+v, and each has %+v", name, total, each)
		}
	}
}
