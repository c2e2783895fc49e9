package route_test

import (
	"errors"
	"fmt"
	"testing"

	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/knownbug"
	"meterline/internal/protocol"
	"meterline/internal/route"
	"meterline/internal/route/routetest"
)

// daysIncrease describes the first day's growth on some feeders.
func (w *world) daysIncrease(group digest.Group, feeders ...string) string {
	text, err := w.tryDaysIncrease(group, feeders...)
	if err != nil {
		w.t.Fatal(err)
	}
	return text
}

func (w *world) tryDaysIncrease(group digest.Group, feeders ...string) (text string, err error) {
	request := totalOfAll(24*hour, 0, 24*hour)
	request.Spans, request.Digest.Group, request.Digest.Increase, request.Digest.Absences = nil, group, true, true
	for _, feeder := range feeders {
		request.Spans = append(request.Spans, keys.Feeders(feeder, feeder))
	}
	var rows []routetest.Summary
	k := w.startDigest(request, &rows)
	w.run()
	for _, row := range rows {
		text += fmt.Sprintf("%s/%s: %.9g by %d; ", row.Feeder, row.Meter, row.Sum, row.Count)
	}
	return text, k.op.Err()
}

// Three meters use 24 a day, and are silent on feeder 14 from 06:00 to 18:00. Only the first is on 15 meanwhile.
func TestStayOnAnotherFeederCountsOnlyThere(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed, 5)
		w.cluster.FrameBytes = 1 << (5 + seed)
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
		w.serve = func(call *route.Call) reply {
			var scan protocol.ScanRequest
			if _, err := scan.UnmarshalMsg(call.Request); err == nil && keys.Space(keys.SpaceDirectory).Contains(scan.Selection.Span.Start) {
				return reply{}
			}
			return w.honest(call)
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

func TestFeedersIncreasesNeverOverlap(t *testing.T) {
	w := newWorld(t, 1, 5)
	var symptom error
	for h := range int64(25) {
		w.loadHours(fmt.Sprint(14+h%2), "1", h, h+1, steadily)
	}
	if got := w.daysIncrease(digest.EachFeeder, "14", "15"); got == "14/: 24 by 1; 15/: 22 by 1; " {
		symptom = fmt.Errorf("a meter that used 24 is given in full to each feeder: %s", got)
	}
	knownbug.Shows(t, symptom)
}

// The namesake's register passes through the values of the outage, which lasts from 06:00 to 18:00.
func TestANamesakeOnAnotherFeederTakesNoOutage(t *testing.T) {
	for every, want := range map[int64]string{1: "14/: 24 by 1; ", 4: "14/: 24 by 1; ", 36: "14/: 12 by 0; "} {
		w := newWorld(t, 1, 5)
		for k := int64(-400); k < 800; k++ {
			if hours := float64(k) / 12; hours <= 6 || hours >= 18 {
				w.cluster.Load(keys.Series{Feeder: "14", Meter: "main", Channel: "kwh"}, []int64{k * 300 * second}, []float64{1000 + hours})
			}
			if k%every == 0 {
				w.cluster.Load(keys.Series{Feeder: "15", Meter: "main", Channel: "kwh"}, []int64{(k*300 + 7) * second}, []float64{988 + float64(k)/6})
			}
		}
		if got := w.daysIncrease(digest.EachFeeder, "14"); got != want {
			t.Errorf("with a namesake that reports every %d intervals, got %s, want %s", every, got, want)
		}
	}
}

func TestManyShortGapsAreInDoubtOnlyIfTheMeterWasElsewhere(t *testing.T) {
	w := newWorld(t, 1, 5)
	var times []int64
	var values []float64
	for k := int64(0); k <= 24*hour; k++ {
		if k%16 < 6 || k%16 > 7 {
			times, values = append(times, k*second), append(values, 1000+float64(k)/hour)
		}
	}
	w.cluster.Load(keys.Series{Feeder: "14", Meter: "1", Channel: "kwh"}, times, values)
	if got := w.daysIncrease(digest.EachFeeder, "14"); got != "14/: 24 by 1; " {
		t.Error(got)
	}
	w.cluster.Load(keys.Series{Feeder: "15", Meter: "1", Channel: "kwh"}, []int64{(23*hour + 6) * second}, []float64{1023})
	if got := w.daysIncrease(digest.EachFeeder, "14"); got != "14/: 24 by 0; " {
		t.Errorf("with a reading elsewhere, got %s", got)
	}
}
