package client_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var (
	emptyFeeder    = []client.FeederSpan{client.Feeder("")}
	growthByFeeder = client.SummaryQuery{Query: client.Query{All: true}, ByFeeder: true, Increase: true}
)

// beforeTotalsOf has meanwhile run whenever some keys are about to be added up.
func (f *fake) beforeTotalsOf(span keys.Span, meanwhile func()) {
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if scan.Digest != nil && scan.Digest.Kind == digest.Totals && scan.Selection.Span.Covers(span) {
			meanwhile()
		}
	})
}

func (f *fake) removeMeter(meter string) {
	f.Remove(func(row routetest.Row) bool { return row.Meter == meter })
}

func TestATotalThatIsOvertakenEveryTimeFailsOrGoesWithoutTheEmptyFeeder(t *testing.T) {
	for _, partial := range []bool{false, true} {
		f, c := start(t, 5)
		for meter := range 20 {
			f.put("", fmt.Sprint(meter), "kw", 0, 1)
		}
		replaced := 0
		f.beforeTotalsOf(nine, func() {
			f.put("9", fmt.Sprint(replaced), "kw", 0, 1)
			replaced++
		})
		each, err := sumsOrError(t, c, client.SummaryQuery{Query: client.Query{All: true, Partial: partial}, ByFeeder: true})
		if _, given := each[""]; given || (len(each) > 0) != partial {
			t.Errorf("partial %v: got %v", partial, each)
		}
		if gaps, marked := errors.AsType[*client.PartialError](err); marked != partial {
			t.Fatalf("partial %v: got %v", partial, err)
		} else if marked {
			wantMention(t, gaps.Missing[0].From, `feeder ""`)
		} else {
			wantError(t, err, client.ErrUnavailable)
		}
		wantMention(t, err.Error(), "sent again with one during the query")
	}
}

func TestAnAnswerThatIsTooLongToHoldEndsWithAnErrorIfItMayHaveAReadingTwice(t *testing.T) {
	const meters = 5000
	for meter, fails := range map[string]bool{"1": true, "new": false} {
		f, c := start(t, 5)
		for meter := range meters {
			f.register("", fmt.Sprint(meter))
		}
		f.beforeTotalsOf(nine, func() { f.register("9", meter) })
		each, err := sumsOrError(t, c, client.SummaryQuery{Query: client.Query{All: true}, Increase: true})
		if errors.Is(err, client.ErrUnavailable) != fails || !maps.Equal(each, map[string]float64{"": 10 * meters}) {
			t.Errorf("meter %s: got %v and %v", meter, each, err)
		}
	}
}

func TestATotalThatOverlapsAReplacementAndItsDeleteHasTheGrowthOnce(t *testing.T) {
	for _, wide := range []bool{false, true} {
		f, c := start(t, 5)
		f.WideDeletes = wide
		f.register("", "1")
		f.register("", "2")
		var replaced, deleted bool
		f.beforeScans(func(scan *protocol.ScanRequest) {
			switch totals := scan.Digest != nil && scan.Digest.Kind == digest.Totals; {
			case !replaced && totals && scan.Selection.Span.Covers(nine):
				f.register("9", "1")
				replaced = true
			case replaced && !deleted && !totals:
				f.removeMeter("1")
				deleted = true
			}
		})
		if each := sums(t, c, growthByFeeder); !deleted || !maps.Equal(each, map[string]float64{"": 10}) {
			t.Errorf("wide %v: got %v", wide, each)
		}
	}
}

func TestAListOfMetersHasNoCopyThatLandsBehindItsReplacement(t *testing.T) {
	f, c := start(t, 5)
	f.put("", "1", "kw", 1, 1)
	f.put("9", "1", "kw", 5, 2)
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if scan.Digest != nil && scan.Digest.Kind == digest.Latest {
			f.put("", "1", "kw", 5, overtaken)
		}
	})
	rows, err := read(t.Context(), c, client.Query{Meters: []string{"1"}, Feeders: emptyFeeder, Latest: true, To: minute(10)})
	if must(t, err); len(rows) != 1 || rows[0].Value != 1 {
		t.Errorf("got %v", rows)
	}
}

// The copy lands after the search, is read, and is deleted with its replacement before that is looked up.
func TestACopyThatLandsBehindItsReplacementIsNotGivenForBeingDeleted(t *testing.T) {
	for _, kind := range []string{"points", "latest", "summaries"} {
		for _, wide := range []bool{false, true} {
			f, c := start(t, 5)
			f.WideDeletes = wide
			f.put("", "1", "kw", 0, 1)
			f.put("9", "1", "kw", 1, 2)
			step := 0
			f.beforeScans(func(scan *protocol.ScanRequest) {
				switch isRead := scan.Selection.Span == keys.EmptyFeeder && (scan.Digest == nil || !scan.Digest.Kind.Lists()); {
				case step == 0 && isRead:
					f.put("", "1", "kw", 1, overtaken)
					step++
				case step == 1:
					f.Remove(func(row routetest.Row) bool { return row.Time == minute(1).UnixNano() })
					step++
				}
			})
			q, sum := client.Query{Feeders: emptyFeeder, Latest: kind == "latest", To: minute(10)}, 0.0
			if kind == "summaries" {
				sum = sums(t, c, client.SummaryQuery{Query: q})[""]
			} else {
				rows, err := read(t.Context(), c, q)
				must(t, err)
				for _, row := range rows {
					sum += row.Value
				}
			}
			if sum != 1 || step != 2 {
				t.Errorf("%s, wide %v: the values add up to %v after step %d", kind, wide, sum, step)
			}
		}
	}
}

// Meter "both" has been on both. Before every scan, two collectors write, and others' readings are deleted.
func TestOrdinaryWritesAndDeletesFailNoQuery(t *testing.T) {
	client.BorrowEveryClaim(t)
	for _, wide := range []bool{false, true} {
		f, c := start(t, 5)
		f.register("", "kept")
		if f.WideDeletes = wide; !wide {
			f.register("", "both")
			f.register("9", "both")
		}
		n := 0
		f.beforeScans(func(*protocol.ScanRequest) {
			n++
			for feeder, meter := range map[string]string{"": "never", "9": "always"} {
				f.put(feeder, meter, "kw", n%10, 1)
				f.put(feeder, fmt.Sprint(meter, n), "kw", 0, 1)
				f.removeMeter(fmt.Sprint(meter, n-1))
			}
		})
		for _, q := range []client.SummaryQuery{growthByFeeder, {Query: client.Query{All: true}, Increase: true}, {Query: client.Query{Feeders: emptyFeeder}, Total: true, Increase: true}} {
			if each := sums(t, c, q); each[""] != 10 {
				t.Errorf("wide %v: got %v for %+v", wide, each, q)
			}
		}
		_, err := read(admission.WithSpare(t.Context(), func(int) bool { return false }), c, client.Query{All: true})
		must(t, err)
	}
}

// whileRetentionSteps asks for a long increase, and for points that are too many to remember. Meter "both" has an expiring reading with no feeder.
func whileRetentionSteps(t *testing.T, meanwhile func(*fake)) (errs [2]error) {
	t.Helper()
	client.NarrowSieve(t, 1<<16, 1)
	for i := range errs {
		f, c := start(t, 5)
		for meter := range 5000 {
			f.put("", fmt.Sprint(meter), "kwh", 5, 1)
			f.put("", fmt.Sprint(meter), "kwh", 6, 2)
		}
		f.put("", "both", "kwh", 0, 1)
		f.put("9", "both", "kwh", 6, 2)
		step := 0
		f.beforeScans(func(scan *protocol.ScanRequest) {
			switch isRead := scan.Digest == nil || scan.Digest.Kind == digest.Totals; {
			case step == 0 && isRead && scan.Selection.Span.Covers(nine):
				meanwhile(f)
				step++
			case step == 1 && !isRead:
				f.Expire(minute(1).UnixNano())
				step++
			}
		})
		if i == 0 {
			_, errs[i] = sumsOrError(t, c, client.SummaryQuery{Query: client.Query{All: true}, Increase: true})
		} else {
			_, errs[i] = read(t.Context(), c, client.Query{All: true})
		}
		if step != 2 {
			t.Fatalf("query %d ended at step %d", i, step)
		}
	}
	return errs
}

func TestAStepOfRetentionFailsNoLongQuery(t *testing.T) {
	for _, err := range whileRetentionSteps(t, func(f *fake) { f.put("9", "both", "kwh", 1, 1) }) {
		if err != nil {
			t.Error(err)
		}
	}
}

func TestAStepOfRetentionHidesNoReplacement(t *testing.T) {
	for _, err := range whileRetentionSteps(t, func(f *fake) { f.put("9", "both", "kwh", 0, 1) }) {
		wantError(t, err, client.ErrUnavailable)
	}
}
