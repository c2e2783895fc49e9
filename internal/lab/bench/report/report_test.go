package report

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"time"
)

// shardReport has waits of 1 to count ms, and then some errors.
func shardReport(shard, count, failures int) *Report {
	period := &Period{Name: "calm", Seconds: 10}
	if shard == 0 {
		period.Server = &Server{CPUSeconds: []float64{1, 4, 2, 2, 1}, PeakMemory: []int64{1e6, 5e6, 1e6, 1e6, 1e6}}
	}
	r := NewRecorder(&Report{
		Settings: []string{"test"}, Shards: []int{shard}, OfShards: 2, Periods: []*Period{period},
		Driver: Driver{MaxLateness: 10}, PointsWritten: 500, Storage: &Storage{CopyBytes: 1100, Copies: 3},
	})
	for i := range count + failures {
		o := Outcome{Period: period, Kind: "meter-1h", Wait: time.Duration(i+1) * time.Millisecond, Points: 360}
		if i >= count {
			o.Err = errors.New("unavailable")
		}
		r.Record(o)
		r.Began(new(Period), time.Millisecond)
	}
	return r.Finish()
}

func TestErrorsAreEndlessWaits(t *testing.T) {
	waits := shardReport(0, 995, 5).Periods[0].Rows[0].Waits
	for percent, want := range map[float64]float64{50: 500, 99: 990, 99.5: 995, 99.6: math.Inf(1), 100: math.Inf(1)} {
		if got := float64(waits.Percentile(percent)); got < want || got > want*1.001 {
			t.Errorf("p%v is %v, want %v", percent, got, want)
		}
	}
}

func TestMissesAllowForTheSizeOfTheAnswer(t *testing.T) {
	// 360 points add under 0.1 ms, so 25 and 100 of each shard's waits are in time.
	merged := throughJSON(t, shardReport(0, 200, 5))
	if err := merged.Merge(throughJSON(t, shardReport(1, 200, 0))); err != nil {
		t.Fatal(err)
	}
	want := Misses{Tight: 355, Loose: 205}
	if row, tick := merged.Periods[0].Rows[0].Misses, merged.Timeline[0].Misses; row != want || tick != want {
		t.Errorf("the row has %+v and the timeline %+v, want %+v", row, tick, want)
	}
	if large := (Outcome{Wait: 75 * time.Millisecond, Points: 1e6}); tight.missedBy(&large) {
		t.Errorf("%+v missed %v", large, tight)
	}
}

func throughJSON(t *testing.T, r *Report) *Report {
	t.Helper()
	var text bytes.Buffer
	if err := r.WriteJSON(&text); err != nil {
		t.Fatal(err)
	}
	back, err := ReadJSON(&text)
	if err != nil {
		t.Fatal(err)
	}
	return back
}

func TestShardsMergeThroughJSON(t *testing.T) {
	merged := throughJSON(t, shardReport(1, 100, 1))
	if err := merged.Merge(throughJSON(t, shardReport(0, 900, 0))); err != nil {
		t.Fatal(err)
	}
	waits := merged.Periods[0].Rows[0].Waits
	if median := waits.Percentile(50); waits.Count() != 1001 || waits.Endless() != 1 || median < 401 || median > 402 {
		t.Errorf("merged %d waits, %d endless, median %v", waits.Count(), waits.Endless(), median)
	}
	if len(merged.Timeline) != 1 || merged.Timeline[0].Waits.Count() != 1001 {
		t.Errorf("the timeline is %+v", merged.Timeline)
	}
	figures := merged.Figures()
	want := PeriodFigures{Name: "calm", Cores: 1, ReadPerCPUSecond: 36000, CPUMillisPerQuery: 10, BusiestOverMedian: 2, Memory: 9e6, LargestMemory: 5e6}
	if figures.Periods[0] != want || figures.BytesPerPoint != 1.1 {
		t.Errorf("the figures are %+v", figures)
	}
	var table strings.Builder
	if err := merged.WriteTable(&table); err != nil || !strings.Contains(table.String(), "endless") {
		t.Errorf("the table hides the error: %v\n%s", err, &table)
	}

	if merged.Merge(shardReport(1, 1, 0)) == nil {
		t.Error("a shard was merged twice")
	}
	other := shardReport(1, 1, 0)
	other.Start = time.Unix(1, 0)
	if shardReport(0, 1, 0).Merge(other) == nil {
		t.Error("two different runs were merged")
	}
}

func TestWhatFailsARun(t *testing.T) {
	if err := shardReport(0, 10, 5).Err(); err != nil {
		t.Errorf("errors alone failed a run: %v", err)
	}
	for name, spoil := range map[string]func(*Report){
		"late":       func(r *Report) { r.Driver.Lateness.add(time.Second) },
		"dropped":    func(r *Report) { r.Driver.Dropped = 1 },
		"busy":       func(r *Report) { r.Driver.Busy = 0.95 },
		"wrong":      func(r *Report) { r.Wrong = 1 },
		"unanswered": func(r *Report) { r.Audit = &Audit{Unanswered: 1} },
	} {
		r := shardReport(0, 10, 0)
		if spoil(r); throughJSON(t, r).Err() == nil {
			t.Errorf("a %s run passed", name)
		}
	}
}

func TestBadReportsAreRefused(t *testing.T) {
	for _, text := range []string{``, `{"version":2}`, `{"version":1}`, `{"version":1,"driver":{"lateness":{"histogram":"AAAA"}}}`} {
		if _, err := ReadJSON(strings.NewReader(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestALateDriverIsToldFromASlowStore(t *testing.T) {
	slow, late := &Period{Name: "slow"}, &Period{Name: "late"}
	recorder := NewRecorder(&Report{Periods: []*Period{slow, late}, Driver: Driver{MaxLateness: 10}})
	for period, lateness := range map[*Period]time.Duration{slow: time.Millisecond, late: time.Second} {
		recorder.Began(period, lateness)
		recorder.Record(Outcome{Period: period, Kind: "query", Wait: time.Second})
	}
	var table strings.Builder
	throughJSON(t, recorder.Finish()).writeDriver(&table)
	if rows := strings.Split(strings.TrimSpace(table.String()), "\n"); len(rows) != 3 || !strings.HasSuffix(rows[1], "the store's") || !strings.HasSuffix(rows[2], "fell behind") {
		t.Error(table.String())
	}
}
