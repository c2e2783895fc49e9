package params

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
)

func TestSelection(t *testing.T) {
	now := time.Date(2026, 4, 1, 12, 0, 0, 0, time.UTC)
	const newYork = "America/New_York"
	one := []string{"1"}
	for _, c := range []struct {
		selection Selection
		want      string
	}{
		{Selection{Meters: []string{"8812, 007", `a\,b,c\d\ `}}, `["8812" "007" "a,b" "c\\d "]`},
		{Selection{Feeders: []string{`9..10,"",a\..b`}}, `[{"9" "10"} {"" ""} {"a..b" "a..b"}]`},
		{Selection{Meters: one, Channels: []string{"p.kw,phase=a", `p.a\,b`, `"a,b"`, `""`, "Power (kW)"}}, `["1"] [] ["p.kw,phase=a" "p.a\\,b" "a,b" "" "Power (kW)"]`},
		{Selection{Meters: []string{`\{1\,2\},1\.\.2,1\ 2,St John's (north),12-4`}}, `["{1,2}" "1..2" "1 2" "St John's (north)" "12-4"]`},
		{Selection{Meters: one, Feeders: []string{""}}, "feeder: an id is empty"},
		{Selection{Meters: one, Channels: []string{""}}, "channel: it is empty"},
		{Selection{Meters: one, From: "1970-01-01T00:00:01Z"}, "1970-01-01T00:00:01Z to"},
		{Selection{Meters: one, From: "2026-01-01", To: "2026-01-01T03:00:00.5 01:00"}, "2026-01-01T00:00:00Z to 2026-01-01T02:00:00.5Z"},
		{Selection{Meters: one, From: "now-90d", To: "now 1h"}, "2026-01-01T12:00:00Z to 2026-04-01T13:00:00Z"},
		{Selection{Meters: one, Last: "1w1d12h", To: "2026-01-10 12:00Z"}, "2026-01-02T00:00:00Z to"},
		{Selection{}, "give a meter or a feeder"},
		{Selection{Meters: []string{"1,"}}, "meter: an id is empty"},
		{Selection{Feeders: []string{"10..9"}}, "feeder: the span"},
		{Selection{Feeders: []string{"10.."}}, "is not a span"},
		{Selection{Meters: one, From: "2026-01-01T02:00:00", To: "2026-01-01 03:00"}, "2026-01-01T02:00:00Z to 2026-01-01T03:00:00Z"},
		{Selection{Meters: one, From: "2026-01-01", To: "2026-07-01T02:00", Zone: newYork}, "2026-01-01T05:00:00Z to 2026-07-01T06:00:00Z"},
		{Selection{Meters: one, From: "2026-11-01T01:30-04:00", To: "2026-11-01T02:00", Zone: newYork}, "2026-11-01T05:30:00Z to 2026-11-01T07:00:00Z"},
		{Selection{Meters: one, From: "2026-11-01T01:30", Zone: newYork}, "write 2026-11-01T01:30:00-04:00 for the first, or 2026-11-01T01:30:00-05:00"},
		{Selection{Meters: one, To: "2026-03-08T02:30", Zone: newYork}, "never happened in America/New_York, where the clocks went forward to 2026-03-08T03:00:00-04:00"},
		// Havana skips one midnight, and has the other twice.
		{Selection{Meters: one, From: "2026-03-08", To: "2026-11-01", Zone: "America/Havana"}, "2026-03-08T05:00:00Z to 2026-11-01T04:00:00Z"},
		{Selection{Meters: one, From: "2026-01-01", Zone: " 05:30"}, "2025-12-31T18:30:00Z to"},
		{Selection{Meters: one, From: "2026-01-01+01:00"}, "from: "},
		{Selection{Meters: one, From: "2026-11-31"}, "from: "},
		{Selection{Meters: one, From: "2026-01-31", To: "2026-01-31"}, "give 2026-02-01"},
		{Selection{Meters: one, Zone: "Mars"}, "tz: "},
		{Selection{Meters: one, Last: "5m"}, "2026-04-01T11:55:00Z to 2026-04-01T12:00:00Z"},
		{Selection{All: true}, "[] [] []"},
		{Selection{All: true, Meters: one}, "name none beside it"},
		{Selection{Meters: one, To: "now-999999w"}, "to: "},
		{Selection{Meters: one, Last: "90"}, "last: "},
		{Selection{Meters: one, Last: "1d", From: "now"}, "not both"},
		{Selection{Meters: one, From: "now", To: "now-1s"}, "is after to"},
	} {
		q, err := c.selection.Query(now)
		got := fmt.Sprintf("%q %q %q %s to %s", q.Meters, q.Feeders, q.Channels, q.From.UTC().Format(time.RFC3339Nano), q.To.UTC().Format(time.RFC3339Nano))
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s, want %s", c.selection, got, c.want)
		}
	}
}

// Whatever an id or a channel holds, there is a way to name it.
func FuzzEveryNameIsReachable(f *testing.F) {
	for _, seed := range []string{`{1,2}`, `a..b`, ` 1 2 `, `"`, `""`, "a\\\n", `F9`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if name == "" || keys.CheckName("id", name, keys.MaxIDLength) != nil {
			return
		}
		list := []string{regexp.MustCompile(`[[:punct:][:space:]]`).ReplaceAllString(name, `\$0`)}
		if lines, err := MeterLines(strings.NewReader(name)); err == nil {
			if q, err := (Selection{Meters: lines}).Query(time.Time{}); err == nil && len(q.Meters) != len(lines) {
				t.Errorf("the lines %q became %q", lines, q.Meters)
			}
		}
		q, err := Selection{Meters: list, Feeders: list, Channels: []string{`"` + name + `"`}}.Query(time.Time{})
		if got, want := fmt.Sprintf("%q", []any{q.Meters, q.Feeders, q.Channels}), fmt.Sprintf("[[%q] [{%[1]q %[1]q}] [%[1]q]]", name); err != nil || got != want {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	})
}

func TestBytes(t *testing.T) {
	for text, want := range map[string]int64{"4096": 4096, "64MiB": 64 << 20, "2 GB": 2e9, "0": 0, "-1": 0, "1.5GiB": 3 << 29, "1,5GB": 0, "": 0, "99999999TiB": 0} {
		if got, err := Bytes(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q: got %d, %v", text, got, err)
		}
	}
}

func FuzzSelection(f *testing.F) {
	f.Add(`a\,b,""`, "1..2", "now-1d", "2026-01-01 00:00Z")
	f.Fuzz(func(t *testing.T, meters, feeders, from, to string) {
		q, err := Selection{Meters: []string{meters}, Feeders: []string{feeders}, From: from, To: to}.Query(time.Unix(1e9, 0))
		if err == nil && (q.From.IsZero() != (from == "") || q.To.IsZero() != (to == "")) {
			t.Fatalf("%q to %q became %v to %v", from, to, q.From, q.To)
		}
	})
}

func FuzzValues(f *testing.F) {
	for _, seed := range []string{"2w1d3h", "64MiB", "+01:00", "Europe/Berlin", "3mo", "999999w"} {
		f.Add(seed, "UTC")
	}
	f.Fuzz(func(t *testing.T, text, zone string) {
		if length, err := Duration(text); err == nil && length <= 0 {
			t.Errorf("%q lasts %v", text, length)
		}
		if size, err := Bytes(text); err == nil && size <= 0 {
			t.Errorf("%q is %d bytes", text, size)
		}
		location, err := Selection{Zone: zone}.Location()
		if err != nil {
			return
		}
		summary, err := Summary{Every: text}.Query(client.Query{Meters: []string{"1"}}, location)
		if err == nil && (summary.Zone == nil || (summary.Every > 0) == (summary.Months > 0)) {
			t.Errorf("%q in %q became %+v", text, zone, summary)
		}
	})
}

func TestTheMachinesOwnZoneIsRefused(t *testing.T) {
	for _, name := range []string{"Local", "localtime", "./localtime"} {
		if _, err := (Selection{Zone: name}).Location(); err == nil || !strings.Contains(err.Error(), "differs from one machine") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// With no end, the client goes by the cluster's present, which a slow clock here does not hold back.
func TestLastHasNoEffectOnLatest(t *testing.T) {
	q, err := Selection{All: true, Latest: true, Last: "1h"}.Query(time.Date(2026, 4, 1, 12, 0, 0, 0, time.UTC))
	if err != nil || !q.To.IsZero() {
		t.Errorf("the query ends at %v: %v", q.To, err)
	}
}
