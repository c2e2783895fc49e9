package read_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
)

// daysIncrease describes the first day's growth on some feeders.
func (w *world) daysIncrease(group digest.Group, feeders ...string) string {
	text, err := w.tryDaysIncrease(group, feeders...)
	if err != nil {
		w.T.Fatal(err)
	}
	return text
}

// feedersIncrease asks for days of growth on some feeders, and if any are named, of those meters.
func (w *world) feedersIncrease(group digest.Group, days int64, meters []string, feeders ...string) (rows []routetest.Summary, err error) {
	request := totalOfAll(dayLength, 0, days*dayLength, meters...)
	request.Spans, request.Digest.Group, request.Digest.Increase, request.Digest.Absences = nil, group, true, true
	request.Digest.IDs = w.Cluster.IDs
	for _, feeder := range feeders {
		request.Spans = append(request.Spans, keys.Feeders(feeder, feeder))
	}
	k := w.startDigest(request, &rows)
	w.Run()
	if slices.ContainsFunc(w.Calls, func(call *route.Call) bool { return auth.Read.MayCall(call.Method) != nil }) {
		w.T.Error("a call needs more than the right to read")
	}
	return rows, k.Op.Err()
}

func (w *world) tryDaysIncrease(group digest.Group, feeders ...string) (text string, err error) {
	rows, err := w.feedersIncrease(group, 1, nil, feeders...)
	for _, row := range rows {
		text += fmt.Sprintf("%s/%s: %.9g by %d; ", row.Feeder, row.Meter, row.Sum, row.Count)
	}
	return text, err
}

// Three meters use 24 a day, and are silent on feeder 14 from 06:00 to 18:00. Only the first is on 15 meanwhile.
func TestStayOnAnotherFeederCountsOnlyThere(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed, 5)
		w.Cluster.FrameBytes = 1 << (5 + seed)
		for _, meter := range []string{"away", "dark", "twin"} {
			w.loadHours("14", meter, -24, 7, steadily)
			w.loadHours("14", meter, 18, 48, steadily)
		}
		w.loadHours("15", "away", 7, 18, steadily)
		w.loadHours("15", "twin", -24, 48, func(h int64) float64 { return steadily(h) + 700 })
		w.cutAnywhere()
		for want, got := range map[string]string{
			"14/: 60 by 3; 15/: 34 by 2; ": w.daysIncrease(digest.EachFeeder, "14", "15"),
			"/: 60 by 3; ":                 w.daysIncrease(digest.AllTogether, "14"),
			"/: 96 by 4; ":                 w.daysIncrease(digest.AllTogether, "14", "15"),
			"14/away: 12 by 1; 14/dark: 24 by 1; 14/twin: 24 by 1; ": w.daysIncrease(digest.EachMeter, "14"),
		} {
			if got != want {
				t.Errorf("seed %d: got %s, want %s", seed, got, want)
			}
		}
		w.Serve = func(call *route.Call) callertest.Reply {
			var scan protocol.ScanRequest
			if _, err := scan.UnmarshalMsg(call.Request); err == nil && keys.Space(keys.SpaceDirectory).Contains(scan.Selection.Span.Start) {
				return callertest.Reply{}
			}
			return w.Honest(call)
		}
		if got, err := w.tryDaysIncrease(digest.EachFeeder, "14"); got != "" || !errors.Is(err, route.ErrUnavailable) {
			t.Errorf("seed %d: with no directory, got %s and %v", seed, got, err)
		}
	}
}

func TestFeederKeepsAnOutageThatAMirrorCovers(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", -24, 7, steadily)
	w.loadHours("14", "1", 18, 48, steadily)
	w.loadHours("mirror", "1", -24, 48, steadily)
	if got := w.daysIncrease(digest.EachFeeder, "14"); got != "14/: 24 by 1; " {
		t.Error(got)
	}
}

func TestStayBetweenTwoFeedersCountsOnNeither(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", 0, 7, steadily)
	w.loadHours("15", "1", 7, 18, steadily)
	w.loadHours("16", "1", 18, 25, steadily)
	w.loadHours("14", "dark", 0, 7, steadily)
	w.loadHours("16", "dark", 18, 25, steadily)
	if got := w.daysIncrease(digest.AllTogether, "14", "16"); got != "/: 36 by 2; " {
		t.Errorf("feeders 14 and 16 have %s, where one meter used 12 on them and the other 24", got)
	}
}

// However a meter is filed, its feeders are given no more than it used, and each that is short of its own steps is in doubt.
func TestFeedersIncreasesNeverOverlap(t *testing.T) {
	const days = 3
	for name, feederOf := range map[string]func(k int, r *rand.Rand) int{
		"in turn":               func(k int, _ *rand.Rand) int { return k % 2 },
		"round three":           func(k int, _ *rand.Rand) int { return k % 3 },
		"two and two":           func(k int, _ *rand.Rand) int { return k / 2 % 2 },
		"one in four misfiled":  func(k int, _ *rand.Rand) int { return k % 4 / 3 },
		"one a day is misfiled": func(k int, _ *rand.Rand) int { return k % 24 / 23 },
		"at random":             func(_ int, r *rand.Rand) int { return r.IntN(2) },
		"back and forth":        func(k int, _ *rand.Rand) int { return k / 19 % 2 },
	} {
		for seed := range uint64(8) {
			w := newWorld(t, seed, 5)
			w.Cluster.FrameBytes = 1 << (5 + seed)
			var shown []float64
			var feeders []int
			for k, register := 0, 5000.0; k <= days*24; k++ {
				register += 0.2 + w.Rand.Float64()
				// Odd seeds have a register of whole units.
				shown, feeders = append(shown, []float64{register, math.Floor(register)}[seed%2]), append(feeders, feederOf(k, w.Rand))
				w.loadHours(fmt.Sprint(feeders[k]), "7", int64(k), int64(k+1), func(int64) float64 { return shown[k] })
			}
			w.cutAnywhere()
			for _, group := range []digest.Group{digest.EachFeeder, digest.EachMeter} {
				rows, err := w.feedersIncrease(group, days, nil, "0", "1", "2")
				if err != nil {
					t.Fatal(err)
				}
				var given [days]float64
				for _, row := range rows {
					day, own := int(row.Time/second/dayLength), 0.0
					for k := 24 * day; k < 24*(day+1); k++ {
						if feeders[k] == feeders[k+1] && fmt.Sprint(feeders[k]) == row.Feeder {
							own += shown[k+1] - shown[k]
						}
					}
					if given[day] += row.Sum; given[day] > shown[24*day+24]-shown[24*day]+1e-9 || row.Sum < own-1e-9 {
						t.Errorf("%s, seed %d: day %d has %+v", name, seed, day, rows)
					}
				}
			}
		}
	}
}

func TestReadingsFiledInTurnAreInDoubtAndAStrayIsNot(t *testing.T) {
	w := newWorld(t, 1, 5)
	for h := int64(-48); h < 72; h++ {
		w.loadHours(fmt.Sprint(14+h&1), "1", h, h+1, steadily)
		w.loadHours(fmt.Sprint(16+(h+48)%24/23), "2", h, h+1, steadily)
		// A second collector stamps each reading two seconds later.
		w.loadHours("18", "3", h, h+1, steadily)
		w.Cluster.Load(keys.Series{Feeder: "19", Meter: "3", Channel: "kwh"}, []int64{(h*hour + 2) * second}, []float64{steadily(h)})
	}
	if got := w.daysIncrease(digest.EachFeeder, "14", "15", "16", "17", "18", "19"); got != "14/: 0 by 0; 15/: 0 by 0; 16/: 24 by 1; 17/: 0 by 0; 18/: 24 by 1; 19/: 24 by 1; " {
		t.Error(got)
	}
	if got := w.daysIncrease(digest.AllTogether, "14", "15", "17"); got != "/: 24 by 1; " {
		t.Errorf("in a total, got %s", got)
	}
	rows, err := w.feedersIncrease(digest.EachMeter, 1, []string{"1", "2"}, "15", "16")
	if err != nil || len(rows) != 2 || rows[0].Feeder != "15" || rows[0].Count != 0 || rows[1].Feeder != "16" || rows[1].Sum != 24 || rows[1].Count != 1 {
		t.Errorf("by meter, got %+v and %v", rows, err)
	}
}

// A feeder keeps the steps over readings that name none, so the empty feeder must not have them too.
func TestReadingsWithNoFeederAreNotBilledTwice(t *testing.T) {
	for name, c := range map[string]struct {
		named func(h int64) bool
		want  string
	}{
		"a stretch has none":     {func(h int64) bool { return h <= 6 || h >= 18 }, "/: 0 by 0; 14/: 24 by 1; "},
		"one a day has a feeder": {func(h int64) bool { return h%24 == 0 }, "/: 0 by 0; 14/: 24 by 1; "},
		"it is given one":        {func(h int64) bool { return h >= 12 }, "/: 11 by 1; 14/: 12 by 1; "},
	} {
		w := newWorld(t, 1, 5)
		for h := int64(-48); h <= 72; h++ {
			w.loadHours(map[bool]string{true: "14"}[c.named(h)], "1", h, h+1, steadily)
		}
		if got := w.daysIncrease(digest.EachFeeder, "", "14"); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// There are more meters than one look-up takes. Some have moved, and one id is on too many feeders to read.
func TestIncreaseOfManyMetersComesOnceAndInOrder(t *testing.T) {
	const meters = 2500
	w := newWorld(t, 1, 5)
	w.Cluster.FrameBytes = 1 << 12
	load := func(feeder, meter string, hours ...int64) {
		for _, h := range hours {
			w.loadHours(feeder, meter, h, h+1, steadily)
		}
	}
	for meter := range meters {
		if load("1", fmt.Sprint(meter), 0, 12, 24); meter%100 == 47 {
			load("2", fmt.Sprint(meter), 36)
		}
	}
	for feeder := range 20 {
		load(fmt.Sprint(feeder), "main", 0, 1, 2, 3, 4, 20, 21, 22, 23, 24)
		load(fmt.Sprint(feeder), "spare", 0, 12, 24)
	}
	w.cutAnywhere()
	rows, err := w.feedersIncrease(digest.EachMeter, 1, nil, "1")
	if err != nil || len(rows) != meters+2 || !slices.IsSortedFunc(rows, func(a, b routetest.Summary) int { return keys.CompareIDs(a.Meter, b.Meter) }) {
		t.Fatalf("%d rows and %v", len(rows), err)
	}
	named, err := w.feedersIncrease(digest.EachMeter, 1, []string{"47", "main", "spare"}, "1")
	if err != nil || len(named) != 3 {
		t.Fatalf("%+v and %v", named, err)
	}
	for _, row := range append(rows, named...) {
		if row.Feeder != "1" || math.Abs(row.Sum-24) > 1e-9 || (row.Count == 0) != (row.Meter == "main") {
			t.Errorf("got %+v", row)
		}
	}
}

// The other feeder has more readings than are kept at hand.
func TestALongStayElsewhereIsLeftOut(t *testing.T) {
	const days = 12
	w := newWorld(t, 1, 5)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1000, 1<<16
	for day := range int64(days + 1) {
		var times []int64
		var values []float64
		for at := day * dayLength; at < (day+1)*dayLength; at++ {
			times, values = append(times, at*second), append(values, 5000+float64(at)/hour)
		}
		w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(2 <= day && day < 10), Meter: "1", Channel: "kwh"}, times, values)
	}
	rows, err := w.feedersIncrease(digest.EachFeeder, days, nil, "false")
	var got []string
	for _, row := range rows {
		got = append(got, fmt.Sprintf("%d: %.0f by %d", row.Time/second/dayLength, row.Sum, row.Count))
	}
	if want := []string{"0: 24 by 1", "1: 24 by 1", "10: 24 by 1", "11: 24 by 1"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v", got, err)
	}
}

// The namesake's register passes through the values of the outage, which lasts from 06:00 to 18:00.
func TestANamesakeOnAnotherFeederTakesNoOutage(t *testing.T) {
	for every, want := range map[int64]string{1: "14/: 24 by 1; ", 4: "14/: 24 by 1; ", 36: "14/: 12 by 0; "} {
		w := newWorld(t, 1, 5)
		for k := int64(-400); k < 800; k++ {
			if hours := float64(k) / 12; hours <= 6 || hours >= 18 {
				w.Cluster.Load(keys.Series{Feeder: "14", Meter: "main", Channel: "kwh"}, []int64{k * 300 * second}, []float64{1000 + hours})
			}
			if k%every == 0 {
				w.Cluster.Load(keys.Series{Feeder: "15", Meter: "main", Channel: "kwh"}, []int64{(k*300 + 7) * second}, []float64{988 + float64(k)/6})
			}
		}
		if got := w.daysIncrease(digest.EachFeeder, "14"); got != want {
			t.Errorf("with a namesake that reports every %d intervals, got %s, want %s", every, got, want)
		}
	}
}

func TestOfManyShortGapsOnlyOneSpentElsewhereIsLeftOut(t *testing.T) {
	w := newWorld(t, 1, 5)
	var times []int64
	var values []float64
	for k := int64(0); k <= 24*hour; k++ {
		if k%16 < 6 || k%16 > 7 {
			times, values = append(times, k*second), append(values, 1000+float64(k)/hour)
		}
	}
	w.Cluster.Load(keys.Series{Feeder: "14", Meter: "1", Channel: "kwh"}, times, values)
	if got := w.daysIncrease(digest.EachFeeder, "14"); got != "14/: 24 by 1; " {
		t.Error(got)
	}
	w.Cluster.Load(keys.Series{Feeder: "15", Meter: "1", Channel: "kwh"}, []int64{(23*hour + 6) * second}, []float64{1023})
	if got := w.daysIncrease(digest.EachFeeder, "14"); got != "14/: 24 by 1; " {
		t.Errorf("with a reading elsewhere that is not of this register, got %s", got)
	}
	w.Cluster.Load(keys.Series{Feeder: "15", Meter: "1", Channel: "kwh"}, []int64{(23*hour + 6) * second}, []float64{1023 + 6.0/hour})
	if got := w.daysIncrease(digest.EachFeeder, "14"); got != "14/: 23.9991667 by 1; " {
		t.Errorf("with a reading elsewhere, got %s", got)
	}
}

// The meter uses 24 a day, and is on feeder 15 for half of each period. Both feeders have its readings around each changeover.
func TestAnOverlapAtAChangeoverMakesNoMirror(t *testing.T) {
	for _, every := range []int64{10, 900, hour} {
		for _, period := range []int64{4 * hour, dayLength, 20 * dayLength} {
			for _, overlap := range []int64{0, 1, 2, 3, 4, 10, 40, 500} {
				for _, skew := range []int64{0, 2} {
					if overlap*every > min(period/10, 8*hour) || period < 8*every {
						continue
					}
					w := newWorld(t, 1, 5)
					w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1000, 1<<16
					stay, owed := min(period/2, 12*hour), 24.0
					for at := int64(-2 * dayLength); at <= 3*dayLength; at += every {
						since, value := (at-6*hour+20*dayLength+overlap*every)%period-overlap*every, []float64{5000 + float64(at)/hour}
						if since <= 0 || since >= stay {
							w.Cluster.Load(keys.Series{Feeder: "14", Meter: "1", Channel: "kwh"}, []int64{at * second}, value)
						}
						if since <= stay+overlap*every {
							w.Cluster.Load(keys.Series{Feeder: "15", Meter: "1", Channel: "kwh"}, []int64{(at + skew) * second}, value)
						}
						if 0 <= at && at < dayLength && 0 <= since && since < stay {
							owed -= float64(every) / hour
						}
					}
					rows, err := w.feedersIncrease(digest.EachFeeder, 1, nil, "14")
					if err != nil || len(rows) != 1 || rows[0].Sum > owed+1e-6 || rows[0].Count > 0 && rows[0].Sum < owed-1e-6 {
						t.Errorf("every %d s, period %d s, overlap %d, skew %d: got %+v and %v, and it fed %v", every, period, overlap, skew, rows, err, owed)
					}
				}
			}
		}
	}
}

// The meter uses 24 a day, and is on feeder 15 from 06:00 to 18:00. The two feeders differ about the readings that both have.
func TestCopiesThatDifferAtAChangeoverMakeNoSecondMeter(t *testing.T) {
	for _, by := range []float64{0.01, -0.01, 0.9, 3, 4000} {
		for _, overlap := range [][2]int64{{1, 0}, {0, 1}, {1, 1}, {3, 3}} {
			if by > 1 && overlap[0] > 1 {
				continue
			}
			w := newWorld(t, 1, 5)
			w.loadHours("14", "1", -120, 7, steadily)
			w.loadHours("14", "1", 18, 144, steadily)
			w.loadHours("15", "1", 7-overlap[0], 18+overlap[1], func(h int64) float64 { return steadily(h) + when(h < 7 || h >= 18, by) })
			if got := w.daysIncrease(digest.AllTogether, "14", "15"); got != "/: 24 by 1; " {
				t.Errorf("with %v copies that are off by %v, got %s", overlap, by, got)
			}
		}
	}
}

// The meter uses 24 a day. Its readings name no feeder from 07:00 to 17:00, and at noon it begins again.
func TestAFallAmongReadingsWithNoFeederIsBilledOnceOrInDoubt(t *testing.T) {
	for start, want := range map[float64]string{99_988: "/: 0 by 0; 14/: 24 by 1; ", 5000: "/: 0 by 0; 14/: 18 by 0; "} {
		w := newWorld(t, 1, 5)
		for h := int64(-48); h <= 72; h++ {
			w.loadHours(map[bool]string{true: "14"}[h <= 6 || h >= 18], "1", h, h+1, func(h int64) float64 { return float64(h-12) + when(h < 12, start+12) })
		}
		if got := w.daysIncrease(digest.EachFeeder, "", "14"); got != want {
			t.Errorf("from %v, got %s, want %s", start, got, want)
		}
	}
}

// Each meter uses 24 a day, and both report for two days. One that is 5 behind gives the readings of a copy that lags by five hours.
func TestLikeMetersWhoseLivesOverlapAreTwo(t *testing.T) {
	for apart, want := range map[float64]string{5: "/: 48 by 0; ", 30: "/: 48 by 2; "} {
		w := newWorld(t, 1, 5)
		w.loadHours("14", "1", -216, 49, steadily)
		w.loadHours("15", "1", 0, 216, func(h int64) float64 { return steadily(h) + apart })
		if got := w.daysIncrease(digest.AllTogether, "14", "15"); got != want {
			t.Errorf("%v apart, got %s", apart, got)
		}
	}
}

// On its feeder it reads as a counter that sleeps. But it uses 28 more each evening, and those readings have no feeder.
func TestACounterThatOnlySeemsToSleepIsNotSurelyShort(t *testing.T) {
	w := newWorld(t, 1, 5)
	for day := int64(-6); day < 7; day++ {
		w.loadHours("14", "1", 24*day+6, 24*day+19, func(h int64) float64 { return float64(min(h-24*day-6, 7)) })
		w.loadHours("", "1", 24*day+19, 24*day+24, func(h int64) float64 { return float64(7 + 7*(h-24*day-19)) })
	}
	if got := w.daysIncrease(digest.AllTogether, "14"); got != "/: 7 by 0; " && !strings.HasPrefix(got, "/: 35 by ") {
		t.Errorf("it used 35, and the total is %s", got)
	}
}

func (w *world) increaseOtherThan(want string, feeders ...string) error {
	if got := w.daysIncrease(digest.AllTogether, feeders...); got != want {
		return fmt.Errorf("got %s", got)
	}
	return nil
}

func TestRoundedCopiesOverALongChangeoverAreOneMeter(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", -216, 16, func(h int64) float64 { return steadily(h) + 1.0/32 })
	w.loadHours("15", "1", 4, 216, steadily)
	if err := w.increaseOtherThan("/: 23.96875 by 1; ", "14", "15"); err != nil {
		t.Error(err)
	}
}

// One inverter whose copies are off by 0.25 would give the same readings.
func TestLikeInvertersWithOneIdAreInDoubt(t *testing.T) {
	w := newWorld(t, 1, 5)
	for day := int64(-6); day < 7; day++ {
		for feeder, hours := range map[string][]int64{"14": {6, 7, 9, 11, 13, 15, 17, 18}, "15": {6, 8, 10, 12, 14, 16, 18}} {
			for _, h := range hours {
				w.loadHours(feeder, "1", 24*day+h, 24*day+h+1, func(int64) float64 { return float64(12*(day+6)+h) + float64(feeder[1]-'4')/4 })
			}
		}
	}
	if got := w.daysIncrease(digest.AllTogether, "14", "15"); got != "/: 12 by 0; " && got != "/: 24 by 0; " {
		t.Errorf("two meters made 12 each, and the total is %s", got)
	}
}

// They use 24 and 24.1 a day, so they stay within a sixteenth of a step of each other.
func TestMetersThatDriftApartSlowlyAreNotSurelyOne(t *testing.T) {
	w := newWorld(t, 1, 5)
	for day := int64(-9); day <= 9; day++ {
		w.loadHours("14", "1", 24*day, 24*day+1, func(h int64) float64 { return steadily(h) + 0.01 })
		w.loadHours("15", "1", 24*day, 24*day+1, func(h int64) float64 { return steadily(h) + 0.51 + float64(day)/10 })
	}
	if got := w.daysIncrease(digest.AllTogether, "14", "15"); strings.Contains(got, " by 1") {
		t.Errorf("got %s", got)
	}
}

// Each has only two readings while the other reports, which could be corrected copies.
func TestSparseMetersThatOverlapForADayAreNotSurelyOne(t *testing.T) {
	w := newWorld(t, 1, 5)
	for h := int64(-96); h <= 120; h += 6 {
		if h < 0 || h == 12 || h == 36 {
			w.loadHours("14", "1", h, h+1, func(h int64) float64 { return 225.1 + 1.5*float64(h) })
		}
		if h > 0 {
			w.loadHours("15", "1", h, h+1, func(h int64) float64 { return 212.1 + 1.41*float64(h) })
		}
	}
	if got := w.daysIncrease(digest.AllTogether, "14", "15"); strings.Contains(got, " by 1") {
		t.Errorf("got %s", got)
	}
}

// A second meter that uses as much gives the same readings.
func TestACopyThatLagsByDaysIsNotSurelyASecondMeter(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", -216, 49, func(h int64) float64 { return steadily(h - 48) })
	w.loadHours("15", "1", 0, 216, steadily)
	if rows, err := w.feedersIncrease(digest.AllTogether, 1, nil, "14", "15"); err != nil || len(rows) != 1 || rows[0].Estimated != 2 {
		t.Errorf("one meter used 24, and the total is %+v, with %v", rows, err)
	}
}

// A total reads ten readings of each, so all are within a few of an end.
func TestLikeDailyMetersAreTwo(t *testing.T) {
	w := newWorld(t, 1, 5)
	for day := int64(-9); day <= 9; day++ {
		late := min((day+9)%3, 1)
		w.loadHours("14", "1", 24*day, 24*day+1, steadily)
		w.loadHours("15", "1", 24*day+late, 24*day+late+1, func(h int64) float64 { return steadily(h) + 100 })
	}
	if got := w.daysIncrease(digest.AllTogether, "14", "15"); got != "/: 48 by 2; " {
		t.Errorf("got %s", got)
	}
}
