// Package samples gives the codec's tests and experiments series to work on:
// made-up fleets, and public meter files if they are at hand.
package samples

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"meterline/internal/points/meters"
)

// Run is points of one series, in time order.
type Run struct {
	Times  []int64
	Values []float64
}

// Set is runs that are each meant for one block.
type Set []Run

// Points returns the number of points in s.
func (s Set) Points() (n int) {
	for _, run := range s {
		n += len(run.Times)
	}
	return n
}

// Fleet is a kind of made-up meter.
type Fleet struct {
	Name    string
	channel meters.Channel
	clock   meters.Clock
	headEnd meters.HeadEnd
}

// Fleets covers each channel, clock and head-end. All lose some readings.
var Fleets = []Fleet{
	{"mixed", meters.Power, meters.MixedClocks, meters.MixedHeadEnds},
	{"grid", meters.Power, meters.GridClock, meters.ExactHeadEnd},
	{"jitter", meters.Power, meters.JitterClock, meters.ExactHeadEnd},
	{"arrival", meters.Power, meters.ArrivalClock, meters.ExactHeadEnd},
	{"float32", meters.Power, meters.GridClock, meters.Float32HeadEnd},
	{"noisy", meters.Power, meters.GridClock, meters.NoisyHeadEnd},
	{"voltage", meters.Voltage, meters.GridClock, meters.ExactHeadEnd},
	{"energy", meters.Energy, meters.GridClock, meters.ExactHeadEnd},
}

// Start is when the made-up readings begin.
var Start = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

// Runs returns up to length points from each of count meters, at staggered times.
func (f Fleet) Runs(count, length int) (s Set) {
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: count, Now: Start, Clock: f.clock, HeadEnd: f.headEnd})
	if err != nil {
		panic(err)
	}
	for i := range count {
		m, from := fleet.Meter(i), meters.SlotOf(Start.UnixNano())+meters.Slot(i*977)
		if times, values := m.Append(nil, nil, f.channel, from, from+meters.Slot(length)); len(times) > 0 {
			s = append(s, Run{times, values})
		}
	}
	return s
}

// File is one column of a public meter file.
type File struct {
	Name, path, separator    string
	headers, timeAt, valueAt int
}

// Files are looked for in Folder.
var Files = []File{
	{"ukdale", "ukdale_house1_mains_6s.dat", " ", 0, 0, 1},
	{"refit", "refit_house4_8s.csv", ",", 1, 1, 2},
	{"ausgrid-use", "ausgrid_customer12_30min.csv", ",", 1, 0, 1},
	{"ausgrid-solar", "ausgrid_customer12_30min.csv", ",", 1, 0, 2},
}

// Folder returns where the public files are, or "" if they are not at hand.
func Folder() string { return os.Getenv("METERLINE_TEST_DATA") }

// Runs cuts the file into runs of the given length. It skips rows whose time does not rise.
func (f File) Runs(length int) (s Set, err error) {
	text, err := os.ReadFile(filepath.Join(Folder(), f.path))
	if err != nil {
		return nil, err
	}
	var all Run
	for _, line := range strings.Split(strings.TrimSpace(string(text)), "\n")[f.headers:] {
		at, value, err := f.parse(strings.Split(strings.TrimSpace(line), f.separator))
		if err != nil {
			return nil, fmt.Errorf("%s: %q: %w", f.path, line, err)
		}
		if n := len(all.Times); n == 0 || at > all.Times[n-1] {
			all.Times, all.Values = append(all.Times, at), append(all.Values, value)
		}
	}
	for from := 0; from < len(all.Times); from += length {
		to := min(from+length, len(all.Times))
		s = append(s, Run{all.Times[from:to], all.Values[from:to]})
	}
	return s, nil
}

func (f File) parse(fields []string) (nanos int64, value float64, err error) {
	if len(fields) <= f.valueAt {
		return 0, 0, fmt.Errorf("only %d fields", len(fields))
	}
	if value, err = strconv.ParseFloat(fields[f.valueAt], 64); err != nil {
		return 0, 0, err
	}
	if seconds, err := strconv.ParseInt(fields[f.timeAt], 10, 64); err == nil {
		return seconds * 1e9, value, nil
	}
	at, err := time.Parse(time.DateTime, fields[f.timeAt])
	return at.UnixNano(), value, err
}
