package report

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// Outcome is how one request went.
type Outcome struct {
	// Period is nil outside the measured part of the run.
	Period *Period
	Kind   string
	Write  bool
	// Due is the scheduled send, counted from the start of the run. Wait runs from then.
	Due, Wait time.Duration
	Points    int64
	// Err makes the wait endless. Wrong says that it is about an answer which came and was wrong.
	Err              error
	Wrong, Unchecked bool
}

// Recorder fills in a report. It is safe for concurrent use.
//
// What every request notes goes through a queue to one goroutine. If they all took the lock, a
// driver that fell behind would have thousands waiting for it, and would never catch up.
type Recorder struct {
	outcomes chan Outcome
	lateness chan start
	workers  sync.WaitGroup

	mu     sync.Mutex
	report *Report
	ticks  map[tickKey]*Tick
	// samples counts the problems noted of each sort.
	samples map[string]int
}

type start struct {
	period *Period
	late   time.Duration
}

type tickKey struct {
	second int
	kind   string
}

// samplesOfEach keeps a flood of one error from hiding another, or a wrong answer.
const samplesOfEach = 2

const queueLength = 1 << 14

// NewRecorder starts a report. The caller may fill in the fields that the recorder has no method for, and must call Finish once.
func NewRecorder(r *Report) *Recorder {
	r.Version, r.Driver.Lateness = Version, newWaits(3)
	recorder := &Recorder{
		outcomes: make(chan Outcome, queueLength), lateness: make(chan start, queueLength),
		report: r, ticks: map[tickKey]*Tick{}, samples: map[string]int{},
	}
	recorder.workers.Go(func() {
		for o := range recorder.outcomes {
			recorder.count(o)
		}
	})
	recorder.workers.Go(func() {
		for s := range recorder.lateness {
			r.Driver.Lateness.add(s.late)
			s.period.lateness().add(s.late)
		}
	})
	return recorder
}

// Record counts a request.
func (r *Recorder) Record(o Outcome) { r.outcomes <- o }

func (r *Recorder) count(o Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := tickKey{int(o.Due / time.Second), o.Kind}
	tick := r.ticks[key]
	if tick == nil {
		tick = &Tick{Second: key.second, Kind: o.Kind, Waits: newWaits(1)}
		r.ticks[key] = tick
	}
	o.addTo(&tick.Waits)
	tick.Misses.add(&o)
	if o.Err != nil {
		r.problem(o.Kind, o.Wrong, timedError{o.Due, o.Err})
	}
	if o.Period == nil {
		return
	}
	row := o.Period.row(o.Kind, o.Write)
	o.addTo(&row.Waits)
	row.Misses.add(&o)
	switch {
	case o.Wrong:
		row.Wrong++
	case o.Err != nil:
		row.failures().add(o.Wait)
	case o.Unchecked:
		row.Unchecked++
		fallthrough
	default:
		row.Points += o.Points
	}
}

// timedError puts off its wording, which only the first few errors need.
type timedError struct {
	due time.Duration
	err error
}

func (e timedError) Error() string { return fmt.Sprintf("at %.1f s: %v", e.due.Seconds(), e.err) }

func (o *Outcome) addTo(w *Waits) {
	if o.Err != nil {
		w.endless++
	} else {
		w.add(o.Wait)
	}
}

// Problem notes an error or a wrong answer that was not timed.
func (r *Recorder) Problem(kind string, wrong bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.problem(kind, wrong, err)
}

func (r *Recorder) problem(kind string, wrong bool, err error) {
	sort := "error in " + kind
	if wrong {
		sort = "WRONG answer to " + kind
		r.report.Wrong++
	}
	if r.samples[sort]++; r.samples[sort] <= samplesOfEach {
		r.report.Problems = append(r.report.Problems, fmt.Sprintf("%s, %v", sort, err))
	}
}

// Began records how late a request began.
func (r *Recorder) Began(period *Period, late time.Duration) { r.lateness <- start{period, late} }

// Dropped counts a request that was never sent.
func (r *Recorder) Dropped() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Driver.Dropped++
}

// Event notes something done to the cluster.
func (r *Recorder) Event(at time.Duration, what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Events = append(r.report.Events, Event{at.Seconds(), what})
}

// Finish completes the report, once nothing more is being recorded.
func (r *Recorder) Finish() *Report {
	close(r.outcomes)
	close(r.lateness)
	r.workers.Wait()
	r.report.Timeline = mergeTicks(slices.Collect(maps.Values(r.ticks)))
	return r.report
}
