package client_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/attribute"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// An answer is made of many reads. These tests fail each in turn, and require an error, a mark, or the calm answer.

// untidyFleet has a meter for each search that an answer may make, and a range for each feeder and kind of record.
type untidyFleet struct {
	*fake
	t    *testing.T
	warm *client.Client
}

var impatient = client.Config{Patience: 300 * time.Millisecond}

func untidyHour(hour int) time.Time { return fleetStart.Add(time.Duration(hour) * time.Hour) }

// file stores a reading every so many hours, from <= hour < to.
func (u untidyFleet) file(feeder, meter, channel string, from, to, every int, value func(hour int) int) {
	u.loadEvery(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}, untidyHour(from).UnixNano(), time.Duration(every)*time.Hour, (to-from+every-1)/every,
		func(i int) float64 { return float64(value(from + i*every)) })
}

// exchange is for a register of exchangedAt36.
func (u untidyFleet) exchange(feeder, meter string, final float64) {
	must(u.t, u.warm.DeclareExchanges(u.t.Context(), []client.Exchange{{Feeder: feeder, Meter: meter, Channel: "kwh", Time: swap.Time, Final: final, Initial: swap.Initial}}))
}

func exchangedAt36(hour int) int { return 1000 + hour + hour/37*3 }

func newUntidyFleet(t *testing.T, ids client.IDs) untidyFleet {
	f, c := startWithIDs(t, ids)
	u := untidyFleet{f, t, f.client(t, impatient)}
	u.addLoads()
	u.addRegisters()
	rows := []attribute.Row{{Meter: "1", Values: []string{"a"}}, {Meter: "3", Values: []string{"a"}}, {Meter: "3", From: untidyHour(37), Values: []string{"b"}}}
	for meter := 11; meter < 20; meter++ {
		rows = append(rows, attribute.Row{Meter: fmt.Sprint(meter), Values: []string{tariffs[1+meter/19]}})
	}
	(&town{t: t, db: c, rows: rows}).loadRows()
	for _, space := range []byte{keys.SpaceDirectory, keys.SpaceExchanges, keys.SpaceAttributes, keys.SpaceAttributeIndex, keys.SpaceSettings, keys.SpacePoints} {
		f.Split(keys.Space(space).Start)
	}
	for _, feeder := range townFeeders {
		f.Split(keys.Feeders(feeder, feeder).Start)
	}
	return u
}

func (u untidyFleet) addLoads() {
	must(u.t, u.warm.DeclareChannel(u.t.Context(), client.Channel{Name: "kw", Kind: client.KindLoad, Interval: time.Hour}))
	ten := func(int) int { return 10 }
	for _, channel := range []string{"kw", "undeclared"} {
		for hour := range 72 {
			u.file(map[bool]string{true: "2", false: "1"}[hour == 36], "1", channel, hour, hour+1, 1, ten)              // a stray
			u.file(map[bool]string{true: "3", false: "1"}[hour == 35 || hour > 36], "2", channel, hour, hour+1, 1, ten) // it flaps as it moves
		}
		u.file("1", "3", channel, 0, 38, 1, ten)
		u.file("2", "3", channel, 38, 72, 1, ten)
	}
	u.file("2", "4", "undeclared", -200, 200, 24, ten)
	u.file("3", "5", "undeclared", -200, 20, 24, ten)
	u.file("2", "5", "undeclared", 64, 200, 24, ten)
	u.file("4", "6", "kw", 35, 36, 1, ten)
}

func (u untidyFleet) addRegisters() {
	must(u.t, u.warm.DeclareChannel(u.t.Context(), client.Channel{Name: "kwh", Kind: client.KindRegister, Valid: client.ValueRange{High: 60000}}))
	// Two are refiled after their exchanges.
	for meter, later := range map[string]string{"11": "3", "12": "2"} {
		u.file("1", meter, "kwh", 0, 72, 1, exchangedAt36)
		u.exchange("1", meter, swap.Final)
		u.file("2", meter, "kwh", 0, 37, 1, exchangedAt36)
		u.file(later, meter, "kwh", 37, 72, 1, exchangedAt36)
		u.unfile("1", meter)
	}
	// One sends placeholders around its exchange.
	u.file("2", "13", "kwh", 0, 72, 1, exchangedAt36)
	u.file("2", "13", "kwh", 32, 41, 1, func(int) int { return 65535 })
	u.exchange("2", "13", swap.Final)
	// One falls as it moves, one reads zero since it has moved, and one only moves.
	u.file("1", "14", "kwh", 0, 37, 1, inUse)
	u.file("3", "14", "kwh", 37, 72, 1, exchangedAt36)
	u.file("1", "15", "kwh", -400, -300, 6, inUse)
	u.file("4", "15", "kwh", -200, 72, 6, atZero)
	u.file("1", "16", "kwh", 0, 37, 1, inUse)
	u.file("2", "16", "kwh", 37, 72, 1, inUse)
	// One spends an outage on another feeder, one is read monthly, and one gets its feeder late.
	u.file("3", "17", "kwh", -900, 900, 450, inUse)
	u.file("1", "17", "kwh", 12, 60, 6, inUse)
	u.file("4", "18", "kwh", -2000, 2000, 720, inUse)
	u.file("", "19", "kwh", 0, 36, 1, inUse)
	u.file("3", "19", "kwh", 36, 72, 1, inUse)
}

// outcome has the text of an answer's rows, by their names. Those that are estimated end with a ?.
type outcome map[string]string

// flaw says how an answer that came with no error misleads. One that is estimated throughout vouches for nothing, not even its set of rows.
func (got outcome) flaw(calm outcome) error {
	measured := len(got) == 0
	for _, name := range slices.Sorted(maps.Keys(got)) {
		if strings.HasSuffix(got[name], "?") {
			continue
		}
		if measured = true; got[name] != calm[name] {
			return fmt.Errorf("%s is %q, and not %q", name, got[name], calm[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(calm)) {
		if _, has := got[name]; !has && measured {
			return fmt.Errorf("it lacks %s, which is %q", name, calm[name])
		}
	}
	return nil
}

type question func(*client.Client) (outcome, error)

func (u untidyFleet) planned(p plan.Plan) question {
	return func(c *client.Client) (outcome, error) {
		got, answer := outcome{}, c.Run(u.t.Context(), &p)
		for answer.Next() {
			rows := answer.Rows()
			for i, at := range rows.Times {
				name := fmt.Sprint(rows.Series, rows.Attributes, time.Unix(0, at).Sub(fleetStart))
				for _, column := range rows.Figures {
					got[name] += fmt.Sprintf(" %.9g", column[i])
				}
				if p.Source >= plan.Loads && rows.Figures[plan.FigureEstimated][i] > 0 {
					got[name] += "?"
				}
			}
		}
		return got, answer.Err()
	}
}

func (u untidyFleet) pulled(feeders client.FeederSpan, cursor *string, next *string) question {
	return func(c *client.Client) (outcome, error) {
		got, pull := outcome{}, c.Changes(u.t.Context(), client.Query{Feeders: []client.FeederSpan{feeders}}, *cursor)
		for pull.Next() {
			run := pull.Columns()
			for i, at := range run.Times {
				got[fmt.Sprint(run.Feeder, run.Meter, run.Channel, time.Unix(0, at).Sub(fleetStart))] = fmt.Sprint(run.Values[i])
			}
		}
		*next = pull.Cursor()
		return got, pull.Err()
	}
}

// nameOfRead is the same for all the calls that one read makes to one range.
func nameOfRead(scan *protocol.ScanRequest) string {
	return fmt.Sprint(scan.Selection, " of kind ", digest.KindOf(scan.Digest), " since ", scan.ChangesSince)
}

// failure is a way in which some scans fail during one answer.
type failure struct {
	name string
	of   func(*protocol.ScanRequest) bool
	// busy fails one read at once, which a client does not hold against the range. Otherwise they fail until the answer has ended.
	busy bool
	// fresh is for a client that has read nothing yet.
	fresh bool
	// lost has them find nothing but the mark of an accepted loss.
	lost bool
}

// failures returns those of each read that a calm answer makes, and of each range.
func (u untidyFleet) failures(ask question) (calm outcome, all []failure) {
	var mu sync.Mutex
	reads, ranges := map[string]bool{}, map[cluster.RangeID]keys.Span{}
	stop := u.beforeScans(func(scan *protocol.ScanRequest) {
		mu.Lock()
		defer mu.Unlock()
		at := u.Route(scan.Selection.Span.Start)
		reads[nameOfRead(scan)], ranges[at.ID] = at.Span.Contains(keys.Space(keys.SpaceSettings).Start), at.Span
	})
	calm, err := ask(u.warm)
	stop()
	must(u.t, err)
	for _, name := range slices.Sorted(maps.Keys(reads)) {
		for _, busy := range []bool{false, true} {
			all = append(all, failure{name: name, of: func(scan *protocol.ScanRequest) bool { return nameOfRead(scan) == name }, busy: busy, fresh: reads[name]})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ranges)) {
		name, of := fmt.Sprint("all of ", ranges[id]), func(scan *protocol.ScanRequest) bool { return scan.Range == id }
		all = append(all, failure{name: name, of: of}, failure{name: name, of: of, fresh: true}, failure{name: name, of: of, lost: true})
	}
	return calm, all
}

func (u untidyFleet) askDuring(ask question, way failure) (outcome, error) {
	c := u.warm
	if way.fresh {
		c = u.client(u.t, impatient)
		defer c.Close()
	}
	// The reads that run beside it are left time to end, so that the keepers are busy for that one alone.
	strikesAt := sync.OnceValue(func() time.Time { return time.Now().Add(100 * callTime) })
	u.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		switch scan := routetest.Decode[protocol.ScanRequest](c.request); {
		case !way.of(scan), way.busy && time.Now().After(strikesAt()), way.lost && scan.ChangesSince > 0:
			return u.honest(c)
		case way.lost:
			frames, err := u.honest(c)
			for i := range frames {
				head := routetest.Decode[protocol.ScanFrame](frames[i])
				head.Lost = &head.Covered
				frames[i] = routetest.Encode(head)
			}
			return frames, err
		case way.busy:
			time.Sleep(time.Until(strikesAt()))
			u.busy.Store(cluster.Copies)
		}
		return nil, errors.New("stopped")
	})
	got, err := ask(c)
	u.handle(u.honest)
	u.busy.Store(0)
	time.Sleep(10 * time.Second) // for the client to forget it
	return got, err
}

// failEachRead adds to the counts of answers that have failed, and that have come all the same.
func (u untidyFleet) failEachRead(what string, ask question, failed, came *int) {
	calm, all := u.failures(ask)
	for _, way := range all {
		got, err := u.askDuring(ask, way)
		if _, partial := errors.AsType[*client.PartialError](err); partial || errors.Is(err, client.ErrUnavailable) {
			*failed++
			continue
		} else if err == nil {
			err = got.flaw(calm)
		}
		if *came++; err != nil {
			u.t.Errorf("%s, without %s (busy %v, fresh %v, lost %v): %v", what, way.name, way.busy, way.fresh, way.lost, err)
		}
	}
}

func untidyPlans() map[string]plan.Plan {
	feeders := func(first, last string) plan.Select {
		return plan.Select{Feeders: []plan.FeederSpan{{First: first, Last: last}}}
	}
	tariffA := attribute.Where{{Name: "tariff", Values: []string{"a"}}}
	if testing.Short() {
		return map[string]plan.Plan{"feeder 2": {Select: feeders("2", "2")}}
	}
	return map[string]plan.Plan{
		"all":              {Select: plan.Select{All: true}},
		"each feeder":      {Select: plan.Select{All: true}, Per: plan.PerFeeder},
		"feeder 2":         {Select: feeders("2", "2")},
		"feeder 4":         {Select: feeders("4", "4")},
		"feeders 2 and 3":  {Select: feeders("2", "3")},
		"meters of 3":      {Select: feeders("3", "3"), Per: plan.PerMeter},
		"some meters":      {Select: plan.Select{Meters: []string{"1", "5", "11", "14", "17"}}, Per: plan.PerMeter},
		"a meter on 2":     {Select: plan.Select{Meters: []string{"1", "12"}, Feeders: feeders("2", "2").Feeders}},
		"where on 2":       {Select: feeders("2", "2"), Where: tariffA},
		"by tariff on 2-3": {Select: feeders("2", "3"), By: []string{"tariff"}},
	}
}

func eachRuleOfIDs(t *testing.T, test func(u untidyFleet, failed, came *int)) {
	for _, ids := range []client.IDs{client.IDsUndeclared, client.IDsUnique, client.IDsPerFeeder} {
		t.Run(ids.String(), func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				var failed, came int
				if test(newUntidyFleet(t, ids), &failed, &came); failed == 0 {
					t.Error("no failure has reached an answer")
				}
				t.Logf("%d answers failed or were partial, and %d came", failed, came)
			})
		})
	}
}

func TestNoFigureTakesAFailedReadForNothing(t *testing.T) {
	t.Parallel()
	for source, channels := range map[plan.Source][]string{plan.Loads: {"kw", "undeclared"}, plan.Increases: {"kwh"}} {
		for _, partial := range []bool{false, true} {
			t.Run(fmt.Sprint(channels[0], " partial ", partial), func(t *testing.T) {
				t.Parallel()
				eachRuleOfIDs(t, func(u untidyFleet, failed, came *int) {
					for name, p := range untidyPlans() {
						p.Source, p.Bucket.Every, p.Select.Channels, p.Select.Partial = source, time.Hour, channels, partial
						p.Select.From, p.Select.To = untidyHour(35).Add(30*time.Minute).UnixNano(), untidyHour(40).UnixNano()
						u.failEachRead(name, u.planned(p), failed, came)
					}
				})
			})
		}
	}
}

// Only its declared interval has meter 6's one reading hold into the window.
func TestKnownBugATotalLacksRowsWhileDeclarationsAreUnread(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		u := newUntidyFleet(t, client.IDsPerFeeder)
		must(t, u.warm.DeclareChannel(t.Context(), client.Channel{Name: "daily", Kind: client.KindLoad, Interval: 24 * time.Hour}))
		u.file("4", "6", "daily", 20, 21, 1, inUse)
		u.file("4", "7", "daily", 0, 72, 1, inUse)
		p := plan.Plan{Source: plan.Loads, Per: plan.PerMeter, Select: plan.Select{All: true, Channels: []string{"daily"}}}
		p.Bucket.Every, p.Select.From, p.Select.To = time.Hour, untidyHour(35).UnixNano(), untidyHour(40).UnixNano()
		calm, err := u.planned(p)(u.warm)
		must(t, err)
		settings := u.Route(keys.Space(keys.SpaceSettings).Start).ID
		got, err := u.askDuring(u.planned(p), failure{of: func(scan *protocol.ScanRequest) bool { return scan.Range == settings }, fresh: true})
		var symptom error
		if err == nil && len(got) < len(calm) {
			symptom = fmt.Errorf("it has %d of %d rows, and names no gap", len(got), len(calm))
		}
		knownbug.Shows(t, symptom)
	})
}

func TestNoReadingsOrSummariesTakeAFailedReadForNothing(t *testing.T) {
	t.Parallel()
	eachRuleOfIDs(t, func(u untidyFleet, failed, came *int) {
		for name, p := range untidyPlans() {
			if len(p.By) > 0 || p.Per == plan.PerFeeder {
				continue
			}
			p.Per, p.Select.From, p.Select.To = 0, untidyHour(35).UnixNano(), untidyHour(40).UnixNano()
			for _, p.Source = range []plan.Source{plan.Readings, plan.Latest, plan.Summaries} {
				if p.Source == plan.Summaries {
					p.Bucket.Every = time.Hour
				}
				for _, p.Select.Partial = range []bool{false, true} {
					u.failEachRead(fmt.Sprint(name, " of source ", p.Source, ", partial ", p.Select.Partial), u.planned(p), failed, came)
				}
			}
		}
	})
}

func TestNoPullTakesAFailedReadForNothing(t *testing.T) {
	t.Parallel()
	eachRuleOfIDs(t, func(u untidyFleet, failed, came *int) {
		for i, feeders := range []client.FeederSpan{client.Feeder("2"), {First: "2", Last: "3"}} {
			var cursor string
			_, err := u.pulled(feeders, &cursor, &cursor)(u.warm)
			must(u.t, err)
			u.exchange("2", "13", swap.Final+0.125*float64(i+1))
			u.failEachRead(fmt.Sprint("a pull of ", feeders), u.pulled(feeders, &cursor, new(string)), failed, came)
		}
	})
}
