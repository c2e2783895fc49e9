package verify

import (
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/lab/check/history"
)

const hour = int64(time.Hour)

// billed is meter 1's readings of a channel from one step to another. Its register gains 1 in each, and its load is 2.
func billed(channel, feeder string, first, last int) history.Run {
	run := history.Run{Series: history.Series{Feeder: feeder, Meter: "1", Channel: channel}}
	for i := first; i <= last; i++ {
		value := 2.0
		if channel == history.Register {
			value = float64(100 + i)
		}
		run.Times, run.Values = append(run.Times, int64(i)*billingStep), append(run.Values, value)
	}
	return run
}

func billedRegister(feeder string, first, last int) history.Run {
	return billed(history.Register, feeder, first, last)
}

// billingStory has an hour and a half of a meter on feeder 7. From 10 s to 20 s all are refiled under feeder 8.
func billingStory() *story {
	s := &story{History: history.History{Epoch: time.Unix(1e9, 0), Billing: history.Unique}}
	s.write(1, 2, ack, billedRegister("7", 0, 6), billed(history.Load, "7", 0, 6))
	s.write(10, 14, ack, billedRegister("8", 0, 6), billed(history.Load, "8", 0, 6))
	s.erase(16, 20, ack, history.Query{Meters: []string{"1"}, FirstFeeder: "7", LastFeeder: "7", To: 2 * hour})
	s.read(900, 901, history.Query{All: true, From: math.MinInt64, To: math.MaxInt64}, billed(history.Load, "8", 0, 6), billedRegister("8", 0, 6))
	return s
}

func (s *story) export(at float64, runs ...history.Run) *history.Read {
	return s.read(at, at+1, history.Query{All: true, Channel: history.Register, To: 2 * hour}, runs...)
}

// bill adds an hourly increase of all meters, whose two rows are under a feeder.
func (s *story) bill(at float64, feeder string, first, second float64) *history.Read {
	r := s.export(at)
	r.Query.Increase, r.Query.Every = true, time.Hour
	name := history.Series{Feeder: feeder, Meter: "1", Channel: history.Register}
	r.Summaries = []history.Summary{{Series: name, Count: 1, Sum: first, Covered: 1}, {Series: name, Time: hour, Count: 1, Sum: second, Covered: 0.5}}
	return r
}

// loadTotal adds a right total. The last reading holds for a quarter of an hour.
func (s *story) loadTotal(at float64) *history.Read {
	r := s.bill(at, "", 2, 2)
	r.Query.Increase, r.Query.Total, r.Query.Channel = false, true, history.Load
	for i := range r.Summaries {
		r.Summaries[i].Series, r.Summaries[i].Covered = history.Series{Channel: history.Load}, 1
	}
	r.Summaries[1].Sum, r.Summaries[1].Covered = 1.5, 0.75
	return r
}

// exchange declares one in the first hour's second step, which then has the given growth. Zero withdraws it.
func (s *story) exchange(at float64, outcome history.Outcome, growth float64) {
	s.Exchanges = append(s.Exchanges, history.Exchange{
		Call: s.call(at, at+1, outcome), Series: billedRegister("8", 0, 0).Series,
		Time: billingStep * 3 / 2, Final: 101 + growth/2, Initial: 102 - growth/2, Withdraw: growth == 0,
	})
	s.Exchanges[len(s.Exchanges)-1].Hasty = outcome != ack
}

// report sends one more reading, after the story's last export.
func (s *story) report(step int, value float64) {
	run := billedRegister("8", step, step)
	run.Values[0] = value
	s.write(910, 911, ack, run)
	all := s.reads[0].Runs[1]
	s.read(990, 991, s.reads[0].Query, s.reads[0].Runs[0], all, run)
}

func TestDoctoredBills(t *testing.T) {
	const unknown = history.Unknown
	fallen := func(s *story) *history.Summary {
		s.report(7, 1)
		row := &s.bill(920, "8", 4, 3).Summaries[1]
		row.Covered, row.Estimated = 0.75, 1
		return row
	}
	// Feeder 8 is given an exchange and then a correction, and feeder 7 a smaller one after that.
	twoFeeders := func(s *story, ids history.IDs) {
		s.Billing = ids
		s.exchange(30, ack, 3)
		s.exchange(32, ack, 2)
		s.exchange(34, ack, 1.5)
		s.Exchanges[2].Feeder = "7"
	}
	heldInFull := func(r *history.Read) { r.Summaries[1].Sum, r.Summaries[1].Covered = 2, 1 }
	marked := func(r *history.Read) {
		for i := range r.Summaries {
			r.Summaries[i].Estimated, r.Summaries[i].Sum = 1, 3
		}
	}
	cases := []struct {
		name   string
		broken Rule
		doctor func(*story)
	}{
		{"sound", "", func(s *story) { s.bill(5, "7", 4, 2); s.bill(30, "8", 4, 2); s.loadTotal(17) }},
		{"either feeder's during the delete", "", func(s *story) { s.bill(17, "7", 4, 2); s.bill(17, "8", 4, 2) }},
		{"the later feeder's before the delete", WrongBill, func(s *story) { s.bill(14.5, "8", 4, 2) }},
		{"the old feeder's after it", WrongBill, func(s *story) { s.bill(30, "7", 4, 2) }},
		{"both feeders'", WrongBill, func(s *story) {
			r := s.bill(17, "7", 4, 2)
			r.Summaries = append(r.Summaries, s.bill(17, "8", 4, 2).Summaries...)
		}},
		{"neither feeder's", WrongBill, func(s *story) { s.bill(17, "7", 4, 2).Summaries = nil }},
		{"a step short", WrongBill, func(s *story) { s.bill(30, "8", 3, 2) }},
		{"a hold that does not lapse", WrongBill, func(s *story) { heldInFull(s.loadTotal(30)) }},
		{"one before an upgrade", "", func(s *story) { heldInFull(s.loadTotal(30)); s.upgrade(40) }},
		{"a row short", WrongBill, func(s *story) { r := s.loadTotal(30); r.Summaries = r.Summaries[:1] }},
		{"a row twice", WrongBill, func(s *story) { r := s.loadTotal(30); r.Summaries = append(r.Summaries, r.Summaries[1]) }},
		{"a short hour looks whole", WrongBill, func(s *story) { s.bill(30, "8", 4, 2).Summaries[1].Covered = 1 }},
		{"a load doubled", WrongBill, func(s *story) { s.loadTotal(15).Summaries[0].Sum = 4 }},
		{"a meter counted twice", WrongBill, func(s *story) { s.loadTotal(15).Summaries[0].Count = 2 }},
		{"a meter not counted", WrongBill, func(s *story) { s.loadTotal(15).Summaries[0].Count = 0 }},
		{"no value is missed", "", func(s *story) { s.report(7, 4e8); s.bill(920, "8", 4, 2) }},
		{"no value is booked", WrongBill, func(s *story) { s.report(7, 4e8); s.bill(920, "8", 4, 4e8-104).Summaries[1].Covered = 0.75 }},
		{"a new reading may count meanwhile", "", func(s *story) {
			s.report(7, 107)
			s.bill(910, "8", 4, 2)
			s.bill(910, "8", 4, 3).Summaries[1].Covered = 0.75
		}},
		{"and must afterwards", WrongBill, func(s *story) { s.report(7, 107); s.bill(920, "8", 4, 2) }},

		{"exchange", "", func(s *story) { s.exchange(30, ack, 1.5); s.bill(40, "8", 4.5, 2) }},
		{"exchange lost in a refiling", WrongBill, func(s *story) { s.exchange(3, ack, 1.5); s.bill(40, "8", 4, 2) }},
		{"exchange from the future", WrongBill, func(s *story) { s.exchange(50, ack, 1.5); s.bill(40, "8", 4.5, 2) }},
		{"correction undone", WrongBill, func(s *story) { s.exchange(30, ack, 1.5); s.exchange(32, ack, 2); s.bill(40, "8", 4.5, 2) }},
		{"withdrawal undone", WrongBill, func(s *story) { s.exchange(30, ack, 1.5); s.exchange(32, ack, 0); s.bill(40, "8", 4.5, 2) }},
		{"failed exchange lands, or not", "", func(s *story) { s.exchange(30, unknown, 1.5); s.bill(40, "8", 4.5, 2); s.bill(40, "8", 4, 2) }},
		{"a feeder's own exchange", "", func(s *story) { twoFeeders(s, history.Undeclared); s.bill(40, "8", 5, 2) }},
		{"but not its earlier one", WrongBill, func(s *story) { twoFeeders(s, history.Undeclared); s.bill(40, "8", 6, 2) }},
		{"nor with unique ids", WrongBill, func(s *story) { twoFeeders(s, history.Unique); s.bill(40, "8", 5, 2) }},
		{"refused exchange lands", WrongBill, func(s *story) { s.exchange(30, history.Refused, 1.5); s.bill(40, "8", 4.5, 2) }},

		{"fall is marked", "", func(s *story) { fallen(s) }},
		{"fall is not marked", WrongMark, func(s *story) { fallen(s).Estimated = 0 }},
		{"needless mark", WrongMark, func(s *story) { s.bill(30, "8", 4, 2).Summaries[0].Estimated = 1 }},
		{"all marked in calm", WrongMark, func(s *story) { r := s.loadTotal(30); marked(r) }},
		{"all marked in an outage", "", func(s *story) { s.fault(100, 200, []string{"a", "b", "c"}); marked(s.bill(120, "8", 4, 2)) }},
		{"undeclared ids may be marked", "", func(s *story) { s.Billing = history.Undeclared; marked(s.loadTotal(30)) }},
		{"but not wrong without a mark", WrongBill, func(s *story) { s.Billing = history.Undeclared; s.loadTotal(15).Summaries[0].Sum = 4 }},

		{"nor too high on one feeder", WrongBill, func(s *story) { s.Billing = history.Undeclared; s.bill(30, "8", 4.5, 2) }},

		{"filed as at some moment", "", func(s *story) {
			s.export(12, billedRegister("7", 0, 6))
			s.export(15, billedRegister("7", 0, 6), billedRegister("8", 0, 6))
			s.export(17, billedRegister("8", 0, 6))
		}},
		{"under no feeder", Misfiled, func(s *story) { s.export(12).End = seconds(18) }},
		{"deleted copy is back", Misfiled, func(s *story) { s.export(30, billedRegister("7", 0, 0), billedRegister("8", 0, 6)) }},
		{"one reading short", Misfiled, func(s *story) { s.export(30, billedRegister("8", 1, 6)) }},
		{"another value", Misfiled, func(s *story) { s.export(30, billedRegister("8", 0, 6)).Runs[0].Values[3]++ }},

		{"bill fails beside a refiling", NoService, func(s *story) { s.bill(17, "7", 4, 2).Outcome = history.Failed }},
		{"exchange fails in calm", NoService, func(s *story) { s.exchange(30, unknown, 1.5); s.Exchanges[0].Hasty = false }},
		{"never read back", Inconclusive, func(s *story) { s.exchange(950, ack, 1.5) }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := billingStory()
			c.doctor(s)
			want := slices.DeleteFunc([]Rule{c.broken}, func(r Rule) bool { return r == "" })
			if got := s.broken(t); !slices.Equal(got, want) {
				t.Errorf("broken rules are %v, want %v", got, want)
			}
		})
	}
}
