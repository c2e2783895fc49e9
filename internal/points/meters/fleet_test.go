package meters

import (
	"testing"
	"time"
)

var testNow = time.Date(2026, 10, 1, 12, 0, 0, 0, time.UTC)

func newFleet(t testing.TB, config Config) *Fleet {
	t.Helper()
	config.Now = testNow
	f, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func within(t *testing.T, what string, got, low, high float64) {
	t.Helper()
	if got < low || got > high {
		t.Errorf("%s is %.4g, want %g to %g", what, got, low, high)
	}
}

func TestFeedersOfTheWholeUtility(t *testing.T) {
	f := newFleet(t, Config{Seed: 1, Meters: 40_000_000})
	smallest, largest := f.Len(), 0
	for feeder := range f.Feeders() {
		first, end := f.Members(feeder)
		smallest, largest = min(smallest, end-first), max(largest, end-first)
		if f.Meter(first).Home != feeder || f.Meter(end-1).Home != feeder {
			t.Fatalf("feeder %d is not the home of its members", feeder)
		}
	}
	within(t, "mean feeder", float64(f.Len())/float64(f.Feeders()), 1450, 1550)
	within(t, "smallest feeder", float64(smallest), 1, 10)
	within(t, "largest feeder", float64(largest), 4900, 5000)
}

func TestNumbersAreUniqueAndSayNothingOfTheFeeder(t *testing.T) {
	f := newFleet(t, Config{Seed: 2, Meters: 4_000_000})
	seen := make([]bool, MaxMeters)
	rises := 0
	for i := range f.Len() {
		number := f.number(i)
		if seen[number-numberBase] {
			t.Fatalf("number %d is used twice", number)
		}
		seen[number-numberBase] = true
		if f.number(i+1) > number {
			rises++
		}
	}
	within(t, "share of neighbours in number order", float64(rises)/float64(f.Len()), 0.49, 0.51)
}

func TestSomeMetersChangeFeeder(t *testing.T) {
	f := newFleet(t, Config{Seed: 3, Meters: 100_000})
	moved := 0
	for i := range f.Len() {
		m := f.Meter(i)
		if m.Former == m.Home {
			continue
		}
		moved++
		if first, end := f.Nearby(m.Former); i < first || i >= end {
			t.Fatalf("meter %d is not near its former feeder", i)
		}
		if m.FeederAt(m.Moved-1) != m.Former || m.FeederAt(m.Moved) != m.Home {
			t.Fatalf("meter %d does not move at slot %d", i, m.Moved)
		}
		_, left := m.OnFeeder(m.Former, m.Moved-5, m.Moved+5)
		came, _ := m.OnFeeder(m.Home, m.Moved-5, m.Moved+5)
		if left != m.Moved || came != m.Moved {
			t.Fatalf("meter %d left at %d and came at %d, want %d", i, left, came, m.Moved)
		}
	}
	within(t, "share moved", float64(moved)/float64(f.Len()), 0.025, 0.035)
}

func TestFleetSizeIsChecked(t *testing.T) {
	for _, size := range []int{0, -1, MaxMeters + 1} {
		if _, err := New(Config{Meters: size}); err == nil {
			t.Errorf("a fleet of %d was accepted", size)
		}
	}
}
