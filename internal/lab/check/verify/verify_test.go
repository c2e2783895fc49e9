package verify

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/lab/check/history"
)

// story builds a small history. Its times are in seconds.
type story struct {
	history.History
	writes  []*history.Write
	reads   []*history.Read
	listing strings.Builder
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (s *story) call(start, end float64, outcome history.Outcome) history.Call {
	return history.Call{ID: int64(1 + len(s.writes) + len(s.reads)), Start: seconds(start), End: seconds(end), Outcome: outcome}
}

func (s *story) write(start, end float64, outcome history.Outcome, runs ...history.Run) *history.Write {
	w := &history.Write{Call: s.call(start, end, outcome), Runs: runs}
	w.Hasty = outcome != history.Acknowledged
	s.writes = append(s.writes, w)
	return w
}

func (s *story) read(start, end float64, q history.Query, runs ...history.Run) *history.Read {
	r := &history.Read{Call: s.call(start, end, history.Complete), Query: q, Runs: runs}
	s.reads = append(s.reads, r)
	return r
}

func (s *story) erase(start, end float64, outcome history.Outcome, q history.Query) {
	s.Erasures = append(s.Erasures, history.Erasure{Call: s.call(start, end, outcome), Query: q})
}

func (s *story) retain(at float64, period time.Duration) {
	s.Erasures = append(s.Erasures, history.Erasure{Call: s.call(at, at+1, ack), SetsRetention: true, Period: period})
}

func (s *story) fault(start, end float64, down []string, sides ...[]string) {
	from, until := s.Epoch.Add(seconds(start)), s.Epoch.Add(seconds(end))
	s.Faults = append(s.Faults, history.Fault{Kind: "test", Down: down, Sides: sides, Start: from, From: from, Until: until, End: until})
}

func (s *story) broken(t *testing.T) []Rule {
	s.Writes = replay(s.writes)
	s.Reads = replay(s.reads)
	report, err := Check(&s.History, &s.listing)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n", report)
	return slices.Sorted(maps.Keys(report.Violations))
}

func replay[T any](items []*T) func(func(*T)) error {
	return func(each func(*T)) error {
		for _, item := range items {
			each(item)
		}
		return nil
	}
}

func point(feeder, meter string, time int64, value float64) history.Run {
	return history.Run{Series: history.Series{Feeder: feeder, Meter: meter, Channel: "kw"}, Times: []int64{time}, Values: []float64{value}}
}

func byFeeder(first, last string) history.Query {
	return history.Query{FirstFeeder: first, LastFeeder: last, From: math.MinInt64, To: math.MaxInt64}
}

func byMeter(meter string) history.Query {
	return history.Query{Meters: []string{meter}, From: math.MinInt64, To: math.MaxInt64}
}

func markPartial(r *history.Read, from, to string) {
	r.Outcome, r.Query.AllowPartial, r.Hasty, r.Gaps = history.Partial, true, true, []history.Interval{{From: from, To: to}}
}

// The sound history, which each case doctors.
var (
	early, late = point("9", "1", 10, 1), point("9", "1", 20, 2)
	neighbour   = point("10", "2", 10, 3)
	doubtful    = point("10", "3", 10, 4)
	rejected    = point("10", "4", 10, 5)
	// Meter 5 has one reading under two feeders, and meter 6 a corrected one.
	twinLeft, twinRight = point("11", "5", 10, 6), point("12", "5", 10, 6)
	wrong, right        = point("13", "6", 10, 7), point("13", "6", 10, 8)
)

const ack = history.Acknowledged

func soundStory() *story {
	s := &story{History: history.History{Epoch: time.Unix(1e9, 0)}}
	s.write(1, 2, ack, early, late, neighbour, twinLeft, twinRight, wrong)
	s.write(3, 4, history.Unknown, doubtful)
	s.write(3, 4, history.Refused, rejected)
	s.read(5, 6, byMeter("3"))
	s.read(7, 8, byFeeder("9", "10"), early, late, neighbour, doubtful)
	s.read(7, 8, byMeter("5"), twinLeft)
	s.write(10, 20, ack, right)
	s.read(11, 12, byMeter("6"), wrong)
	s.read(13, 14, byMeter("6"), right)
	s.read(900, 901, byFeeder("1", "99"), early, late, neighbour, doubtful, twinLeft, twinRight, right)
	for _, at := range []float64{0, 99, 110, 300} {
		s.Layouts = append(s.Layouts, history.Layout{Start: seconds(at), End: seconds(at + 0.5), Ranges: []history.Range{
			{ID: "left", Interval: history.Interval{From: "start", To: `feeder "10"`}, Seats: []string{"a", "b", "c", "d", "e"}},
			{ID: "right", Interval: history.Interval{From: `feeder "10"`, To: "end"}, Seats: []string{"a", "b", "f", "g", "h"}},
		}})
	}
	return s
}

func failedRead(s *story, at float64, feeder string) *history.Read {
	r := s.read(at, at+1, byFeeder(feeder, feeder))
	r.Outcome = history.Failed
	return r
}

// summary adds a read of one meter whose one bucket describes some points.
func summary(s *story, at float64, runs ...history.Run) *history.Summary {
	r := s.read(at, at+1, byMeter(runs[0].Meter))
	r.Query.Every = time.Hour
	row := history.Summary{Series: runs[0].Series, Min: math.Inf(1), Max: math.Inf(-1), First: runs[0].Values[0]}
	for _, run := range runs {
		v := run.Values[0]
		row.Count, row.Min, row.Max, row.Sum, row.Last = row.Count+1, min(row.Min, v), max(row.Max, v), row.Sum+v, v
	}
	r.Summaries = []history.Summary{row}
	return &r.Summaries[0]
}

// risingSeries adds a series that reads 100, 101 and so on, for 20 minutes from 0:50. It returns a read of its two hours.
func risingSeries(s *story, increase bool, first, second float64) *history.Read {
	run := history.Run{Series: history.Series{Feeder: "500", Meter: "50", Channel: "kwh"}}
	for i := range 20 {
		run.Times, run.Values = append(run.Times, int64(50+i)*int64(time.Minute)), append(run.Values, float64(100+i))
	}
	s.write(30, 31, ack, run)
	s.read(902, 903, byMeter("50"), run)
	r := s.read(32, 33, byFeeder("500", "500"))
	r.Query.Every, r.Query.Total, r.Query.Increase, r.Query.From, r.Query.To = time.Hour, true, increase, 0, int64(2*time.Hour)
	name := history.Series{Channel: "kwh"}
	r.Summaries = []history.Summary{{Series: name, Count: 1, Sum: first}, {Series: name, Time: int64(time.Hour), Count: 1, Sum: second}}
	return r
}

func increase(s *story) *history.Read { return risingSeries(s, true, 10, 9) }

// The last reading holds for one minute.
func total(s *story) *history.Read { return risingSeries(s, false, 1045.0/60, 1145.0/60) }

// totalOfVersion6 holds it for two and a half.
func totalOfVersion6(s *story) *history.Read {
	return risingSeries(s, false, 1045.0/60, (1145+119*1.5)/60)
}

// upgrade has the cluster finish one at some second.
func (s *story) upgrade(at float64) {
	when := s.Epoch.Add(seconds(at))
	s.Faults = append(s.Faults, history.Fault{Upgrades: 6, Finishes: true, Planned: true, Start: when, From: when, Until: when, End: when})
}

func latest(s *story, at float64, q history.Query, runs ...history.Run) {
	s.read(at, at+1, q, runs...).Query.Latest = true
}

func TestDoctoredHistories(t *testing.T) {
	two, three := []string{"a", "b"}, []string{"a", "b", "c"}
	cutTwo := func(s *story) { s.fault(100, 200, two, two, []string{"c", "d", "e", "f", "g", "h"}) }
	cutThree := func(s *story) { s.fault(100, 200, three, three, []string{"d", "e", "f", "g", "h"}) }
	cases := []struct {
		name   string
		broken Rule
		doctor func(*story)
	}{
		{"sound", "", func(*story) {}},

		{"deleted", "", func(s *story) {
			s.erase(30, 31, ack, byMeter("1"))
			s.read(32, 33, byMeter("1"))
			s.reads[5].Runs = s.reads[5].Runs[2:]
		}},
		{"deleted point is back", Resurrected, func(s *story) { s.erase(30, 31, ack, byMeter("1")) }},
		{"abandoned write crosses a delete", Resurrected, func(s *story) { s.erase(5.2, 5.5, ack, byMeter("3")) }},
		{"failed delete lands late, or never", "", func(s *story) { s.erase(0, 0.5, history.Unknown, byMeter("1")); s.read(950, 951, byMeter("1"), late) }},
		{"refused delete lands", Missing, func(s *story) { s.erase(910, 911, history.Refused, byMeter("1")); s.read(950, 951, byMeter("1")) }},
		{"delete takes a later write", Missing, func(s *story) { s.erase(0, 0.5, ack, byMeter("1")); s.read(950, 951, byMeter("1")) }},
		{"delete takes a neighbour", Missing, func(s *story) { s.erase(910, 911, ack, byMeter("1")); s.read(950, 951, byMeter("2")) }},
		{"deleted point is summarized", WrongSummary, func(s *story) { s.erase(910, 911, ack, byMeter("1")); summary(s, 950, early, late) }},
		{"erased key goes back", Stale, func(s *story) { s.erase(990, 991, ack, byMeter("6")); s.read(950, 951, byMeter("6"), wrong) }},
		{"expired", "", func(s *story) { s.retain(910, time.Hour); s.read(950, 951, byMeter("1")) }},
		{"expired point is back", Resurrected, func(s *story) { s.retain(910, time.Hour); s.read(950, 951, byMeter("1"), late) }},
		{"expired too soon", Missing, func(s *story) { s.retain(910, 2e9*time.Second); s.retain(920, 0); s.read(950, 951, byMeter("1")) }},
		{"refused for its age too soon", ExpiredEarly, func(s *story) { s.write(30, 31, history.Unknown, early).TooOld = true }},

		{"last point lost", Missing, func(s *story) { s.read(30, 31, byMeter("1"), early) }},
		{"range skipped", Missing, func(s *story) { s.read(30, 31, byFeeder("9", "10"), neighbour, doubtful) }},
		{"corrected key gone", Missing, func(s *story) { s.read(30, 31, byMeter("6")) }},
		{"twin hidden from its feeder", Missing, func(s *story) { s.read(30, 31, byFeeder("11", "12"), twinLeft) }},
		{"differing twin hidden", Missing, func(s *story) {
			s.write(30, 31, ack, point("5", "1", 10, 9))
			s.read(32, 33, byMeter("1"), early, late)
			s.reads[5].Query.FirstFeeder = "9"
			s.read(902, 903, byFeeder("5", "5"), point("5", "1", 10, 9))
		}},
		{"write still in flight", "", func(s *story) { s.read(1.5, 3, byMeter("1"), late) }},
		{"seen by feeder, then not by meter", Unseen, func(s *story) { s.read(30, 31, byMeter("3")) }},
		{"seen by a failed read, then not", Unseen, func(s *story) {
			r := s.read(3.5, 4.5, byMeter("3"), doubtful)
			r.Outcome, r.Hasty = history.Failed, true
		}},

		{"unknown key", Invented, func(s *story) { s.read(30, 31, byMeter("7"), point("9", "7", 10, 1)) }},
		{"one bit off", Invented, func(s *story) { s.read(30, 31, byMeter("2"), point("10", "2", 10, math.Nextafter(3, 4))) }},
		{"from the future", Invented, func(s *story) { s.read(0, 0.5, byMeter("2"), neighbour) }},
		{"not selected", Invented, func(s *story) { s.read(30, 31, byMeter("1"), early, late, neighbour) }},
		{"at the window's end", Invented, func(s *story) { s.read(30, 31, byMeter("1"), early, late).Query.To = 20 }},
		{"refused write appears", RefusedSeen, func(s *story) { s.read(30, 31, byMeter("4"), rejected) }},

		{"times swapped", Disorder, func(s *story) { s.read(30, 31, byMeter("1"), late, early) }},
		{"10 before 9", Disorder, func(s *story) { s.read(30, 31, byFeeder("9", "10"), neighbour, doubtful, early, late) }},
		{"point twice", Duplicate, func(s *story) { s.read(30, 31, byFeeder("9", "9"), early, early, late) }},
		{"equal twins both given", Duplicate, func(s *story) { s.read(30, 31, byMeter("5"), twinLeft, twinRight) }},

		{"old value after the correction", Stale, func(s *story) { s.read(30, 31, byMeter("6"), wrong) }},
		{"old value after the new was seen", Stale, func(s *story) { s.read(15, 16, byFeeder("13", "13"), wrong) }},
		{"retry applied twice", Stale, func(s *story) {
			delayed := point("13", "6", 10, 9)
			s.write(5, 6, history.Unknown, delayed)
			s.write(7, 8, ack, wrong)
			s.read(6.1, 6.2, byMeter("6"), delayed)
			s.read(902, 903, byMeter("6"), delayed)
		}},
		{"unknown write lands late", "", func(s *story) {
			s.write(5, 6, history.Unknown, point("13", "6", 10, 9))
			s.read(902, 903, byMeter("6"), point("13", "6", 10, 9))
		}},

		{"right summary", "", func(s *story) { summary(s, 30, early, late) }},
		{"summary during the write", "", func(s *story) { summary(s, 1.5, late) }},
		{"summary during a correction", "", func(s *story) { summary(s, 11, wrong); summary(s, 11, right) }},
		{"summary short of a point", WrongSummary, func(s *story) { summary(s, 30, early) }},
		{"summary counts one more", WrongSummary, func(s *story) { summary(s, 30, early, late).Count++ }},
		{"summary's sum is off", WrongSummary, func(s *story) { summary(s, 30, early, late).Sum += 1e-12 }},
		{"summary's least is off", WrongSummary, func(s *story) { summary(s, 30, early, late).Min = 2 }},
		{"summary's greatest is off", WrongSummary, func(s *story) { summary(s, 30, early, late).Max = 1 }},
		{"summary's first is off", WrongSummary, func(s *story) { summary(s, 30, early, late).First = 2 }},
		{"summary's last is off", WrongSummary, func(s *story) { summary(s, 30, early, late).Last = 1 }},
		{"summary in the wrong hour", WrongSummary, func(s *story) { summary(s, 30, early, late).Time = int64(time.Hour) }},
		{"summary from before a correction", WrongSummary, func(s *story) { summary(s, 30, wrong) }},
		{"summary of a refused write", WrongSummary, func(s *story) { summary(s, 30, rejected) }},
		{"summary lacks a bucket that was seen", WrongSummary, func(s *story) { s.read(30, 31, byMeter("3")).Query.Every = time.Hour }},
		{"summary has a bucket twice", WrongSummary, func(s *story) {
			row := summary(s, 30, early, late)
			s.reads[6].Summaries = append(s.reads[6].Summaries, *row)
		}},

		{"right total", "", func(s *story) { total(s) }},
		{"total holds the last reading too briefly", WrongTotal, func(s *story) { total(s).Summaries[1].Sum = (1145 - 119*0.5) / 60 }},
		{"total holds it for too long", WrongTotal, func(s *story) { totalOfVersion6(s) }},
		{"total before an upgrade", "", func(s *story) { totalOfVersion6(s); s.upgrade(40) }},
		{"total cuts a hold before an upgrade", WrongTotal, func(s *story) { total(s); s.upgrade(40) }},
		{"totals beside an upgrade", "", func(s *story) { totalOfVersion6(s); s.upgrade(32.5) }},
		{"total holds for too long after an upgrade", WrongTotal, func(s *story) { totalOfVersion6(s); s.upgrade(20) }},
		{"total counts a meter twice", WrongTotal, func(s *story) { total(s).Summaries[0].Count++ }},
		{"total lacks a row", WrongTotal, func(s *story) { r := total(s); r.Summaries = r.Summaries[:1] }},
		{"total has a row twice", WrongTotal, func(s *story) { r := total(s); r.Summaries = append(r.Summaries, r.Summaries[1]) }},
		{"total during the write", "", func(s *story) { r := total(s); r.Start, r.Summaries = seconds(30.5), nil }},
		{"total from the future", WrongTotal, func(s *story) { r := total(s); r.Start, r.End = 0, 1 }},
		{"right increase", "", func(s *story) { increase(s) }},
		{"increase lacks the step across the hour", WrongTotal, func(s *story) { increase(s).Summaries[0].Sum = 9 }},
		{"increase from before a correction", WrongTotal, func(s *story) {
			increase(s)
			run := s.reads[6].Runs[0]
			s.write(31.2, 31.4, ack, history.Run{Series: run.Series, Times: run.Times[:1], Values: []float64{100.5}})
			s.reads[6].Runs[0].Values = append([]float64{100.5}, run.Values[1:]...)
		}},

		{"right last readings", "", func(s *story) {
			latest(s, 30, byFeeder("9", "10"), late, neighbour, doubtful)
			latest(s, 30, byMeter("5"), twinRight)
		}},
		{"last reading is not the last", Missing, func(s *story) { latest(s, 30, byMeter("1"), early) }},
		{"last readings lack a series", Unseen, func(s *story) { latest(s, 30, byFeeder("9", "10"), late, neighbour) }},
		{"last reading from before a correction", Stale, func(s *story) { latest(s, 30, byMeter("6"), wrong) }},
		{"two last readings", Duplicate, func(s *story) { latest(s, 30, byMeter("1"), early, late) }},

		{"garbled in a fault", Garbled, func(s *story) { cutThree(s); failedRead(s, 120, "9").Garbled = true }},

		{"gap covers the loss", "", func(s *story) {
			markPartial(s.read(30, 31, byFeeder("9", "10"), early, doubtful), `feeder "9" meter "1" channel "kw" at 11`, `end of feeder "10" meter "2"`)
		}},
		{"gap ends at the loss", OutsideGap, func(s *story) {
			markPartial(s.read(30, 31, byMeter("1")), `feeder "9"`, `feeder "9" meter "1" channel "kw" at 20`)
		}},
		{"directory gap", "", func(s *story) {
			markPartial(s.read(30, 31, byMeter("1")), `directory meter "1"`, `end of directory meter "1"`)
		}},
		{"another meter's directory gap", OutsideGap, func(s *story) { markPartial(s.read(30, 31, byMeter("1")), `directory meter "2"`, "points") }},
		{"unreadable gap", BadMark, func(s *story) { markPartial(s.read(30, 31, byMeter("1")), "somewhere", "end") }},
		{"partial unasked", BadMark, func(s *story) {
			r := s.read(30, 31, byMeter("1"))
			markPartial(r, "start", "end")
			r.Query.AllowPartial = false
		}},

		{"two nodes acknowledge", MinorityAck, func(s *story) { cutTwo(s); s.write(120, 121, ack, early).Gateway = "a" }},
		{"majority acknowledges", "", func(s *story) { cutTwo(s); s.write(120, 121, ack, early).Gateway = "c" }},
		{"acknowledged after healing", "", func(s *story) { cutTwo(s); s.write(199, 201, ack, early).Gateway = "a" }},
		{"five nodes with two seats acknowledge", MinorityAck, func(s *story) { cutThree(s); s.write(120, 121, ack, early).Gateway = "f" }},
		{"three seats acknowledge", "", func(s *story) { cutThree(s); s.write(120, 121, ack, early).Gateway = "a" }},
		{"last two standing acknowledge", MinorityAck, func(s *story) { s.fault(100, 200, []string{"c", "d", "e"}, two); s.write(120, 121, ack, early) }},

		{"fails in calm", NoService, func(s *story) { failedRead(s, 30, "9") }},
		{"refuses in calm", NoService, func(s *story) { s.write(30, 31, history.Refused, rejected).Hasty = false }},
		{"fails during failover", "", func(s *story) { cutTwo(s); failedRead(s, 104.9, "9") }},
		{"fails after failover", NoService, func(s *story) { cutTwo(s); failedRead(s, 105.1, "9") }},
		{"gateway is down", "", func(s *story) { cutTwo(s); failedRead(s, 120, "9").Gateway = "a" }},
		{"three seats down", "", func(s *story) { cutThree(s); failedRead(s, 120, "9") }},
		{"three nodes but two seats down", NoService, func(s *story) { cutThree(s); failedRead(s, 120, "10") }},
		{"increase with its directory down", "", func(s *story) { cutThree(s); failedRead(s, 120, "10").Query.Increase = true }},
		{"increase with its directory up", NoService, func(s *story) { cutTwo(s); failedRead(s, 120, "10").Query.Increase = true }},
		{"total with the directory down", NoService, func(s *story) { cutThree(s); failedRead(s, 120, "10").Query.Total = true }},
		{"increase of meters that come later", NoService, func(s *story) {
			cutThree(s)
			failedRead(s, 120, "100").Query.Increase = true
			s.write(300, 301, ack, point("100", "8", 10, 1))
			s.read(902, 903, byMeter("8"), point("100", "8", 10, 1))
		}},
		{"recovering", "", func(s *story) { cutThree(s); failedRead(s, 214.9, "9") }},
		{"not recovered", NoService, func(s *story) { cutThree(s); failedRead(s, 215.1, "9") }},
		{"fails in a planned stop", NoService, func(s *story) { s.fault(100, 200, two[:1]); s.Faults[0].Planned = true; failedRead(s, 100, "9") }},
		{"gateway fails once it is ready", NoService, func(s *story) { cutTwo(s); s.Faults[0].Planned = true; failedRead(s, 200.1, "9").Gateway = "a" }},
		{"fails in an overload", "", func(s *story) { s.fault(100, 200, nil); s.Faults[0].Overload = true; failedRead(s, 201.9, "9") }},
		{"fails after an overload", NoService, func(s *story) { s.fault(100, 200, nil); s.Faults[0].Overload = true; failedRead(s, 202.1, "9") }},
		{"point lost in an overload", Missing, func(s *story) {
			s.fault(100, 200, nil)
			s.Faults[0].Overload = true
			s.read(150, 151, byMeter("1"), early)
		}},

		{"node died", Unhealthy, func(s *story) { cutTwo(s); s.Faults[0].Problem = "panic" }},
		{"never read back", Inconclusive, func(s *story) { s.fault(950, 960, two) }},
		{"seen point never read back", Inconclusive, func(s *story) {
			s.fault(100, 200, two)
			s.write(30, 31, history.Unknown, point("100", "8", 10, 1))
			s.read(32, 33, byMeter("8"), point("100", "8", 10, 1))
		}},
		{"late write never read back", Inconclusive, func(s *story) { s.write(950, 951, ack, point("100", "8", 10, 1)) }},
		{"first seen by the last read", "", func(s *story) {
			s.write(30, 31, history.Unknown, point("100", "8", 10, 1))
			s.read(902, 903, byMeter("8"), point("100", "8", 10, 1))
		}},
		{"no writes", Inconclusive, func(s *story) { s.writes, s.reads = nil, s.reads[:1] }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := soundStory()
			c.doctor(s)
			var want []Rule
			if c.broken != "" {
				want = []Rule{c.broken}
			}
			if got := s.broken(t); !slices.Equal(got, want) {
				t.Errorf("broken rules are %v, want %v", got, want)
			}
		})
	}
}

func TestEveryViolationIsListed(t *testing.T) {
	const failures = 3 * maxExamples
	s := soundStory()
	for range failures {
		failedRead(s, 30, "9")
	}
	s.broken(t)
	if got := strings.Count(s.listing.String(), "no-service: call #"); got != failures {
		t.Errorf("%d violations are listed, want %d:\n%s", got, failures, &s.listing)
	}
}

func TestKeyOrder(t *testing.T) {
	ascending := []string{
		"start", "directory", `directory meter "9"`, `directory meter "9" feeder "1"`, `end of directory meter "9"`, `directory meter "10"`,
		`settings ""`, "points", `feeder ""`, `feeder "7"`, `feeder "007"`, `feeder "007" meter "a"`, `feeder "007" meter "a" channel "k\"w"`,
		`feeder "007" meter "a" channel "k\"w" at -5`, `end of feeder "007" meter "a"`, `end of feeder "007"`, `feeder "a"`, "end of points", "end",
	}
	var places []place
	for _, words := range ascending {
		p, err := parsePlace(words)
		if err != nil {
			t.Fatal(err)
		}
		for i, earlier := range places {
			if earlier.compare(p) >= 0 || p.compare(earlier) <= 0 {
				t.Errorf("%s does not come before %s", ascending[i], words)
			}
		}
		places = append(places, p)
	}
}
