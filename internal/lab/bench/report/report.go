package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// Version is that of the JSON form.
const Version = 1

// Report is the result of a run, or of some of its shards.
type Report struct {
	Version int `json:"version"`
	// Settings describes the run in words, and Start is when its first request
	// was due. The shards of one run agree on both.
	Settings []string  `json:"settings"`
	Start    time.Time `json:"start"`
	Shards   []int     `json:"shards"`
	OfShards int       `json:"of_shards"`
	// Machine describes the driver's.
	Machine string `json:"machine"`

	Load    Load      `json:"load"`
	Periods []*Period `json:"periods"`
	// Timeline has an entry for each second and kind, by scheduled send, warm-up included.
	Timeline []*Tick  `json:"timeline"`
	Events   []Event  `json:"events"`
	Driver   Driver   `json:"driver"`
	Storage  *Storage `json:"storage"`
	Audit    *Audit   `json:"final_check"`

	// RateAlone is the queries a second that a hot feeder's first keepers served.
	RateAlone float64 `json:"rate_alone,omitempty"`

	// PointsWritten counts each acknowledged point once, history included.
	PointsWritten int64 `json:"points_written"`
	// Wrong counts wrong answers in any part of the run. Problems is a sample of them and of the errors.
	Wrong    int64    `json:"wrong"`
	Problems []string `json:"problems"`
}

// Load is the writing of history.
type Load struct {
	Points  int64   `json:"points"`
	Seconds float64 `json:"seconds"`
	Retries int64   `json:"retries"`
}

// Period is a part of the run that is judged apart.
type Period struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Rows    []*Row  `json:"kinds"`
	// Server is nil if the nodes' use of their machines could not be read.
	Server *Server `json:"server"`
	// DriverCores is the driver's own CPU in an open loop; of merged shards, the first's.
	DriverCores float64 `json:"driver_cores,omitempty"`
	// DriverBusy is that as a share of its cores; of merged shards, the greatest.
	DriverBusy float64 `json:"driver_busy,omitempty"`
	// Lateness is the period's part of Driver.Lateness. It is nil for closed loops.
	Lateness *Waits `json:"driver_lateness,omitempty"`
	// Following is summed over the Go clients of all shards.
	Following Following `json:"following,omitzero"`
}

// Following has the counts of client.Following: the first two at a period's end, and the rest during it.
type Following struct {
	Feeders int64 `json:"feeders"`
	Bytes   int64 `json:"bytes"`
	Answers int64 `json:"answers"`
	Fills   int64 `json:"fills"`
	Detours int64 `json:"detours"`
	Lapses  int64 `json:"lapses"`
}

// Add takes in another client's counts.
func (f *Following) Add(other Following) {
	*f = Following{f.Feeders + other.Feeders, f.Bytes + other.Bytes, f.Answers + other.Answers, f.Fills + other.Fills, f.Detours + other.Detours, f.Lapses + other.Lapses}
}

// Since leaves out what had been counted earlier.
func (f Following) Since(earlier Following) Following {
	return Following{f.Feeders, f.Bytes, f.Answers - earlier.Answers, f.Fills - earlier.Fills, f.Detours - earlier.Detours, f.Lapses - earlier.Lapses}
}

// Row is one kind of request in one period.
type Row struct {
	Kind  string `json:"kind"`
	Write bool   `json:"write"`
	Waits Waits  `json:"waits"`
	// Points were returned or acknowledged.
	Points int64 `json:"points"`
	Wrong  int64 `json:"wrong"`
	// Failures has how long the errors took to come. It is nil if there were none.
	Failures  *Waits `json:"failures,omitempty"`
	Unchecked int64  `json:"unchecked"`
	Misses    Misses `json:"misses"`
}

// Server is what the nodes used in a period, with one entry a node.
type Server struct {
	CPUSeconds []float64 `json:"cpu_seconds"`
	// PeakMemory is in resident bytes.
	PeakMemory []int64 `json:"peak_memory"`
	// DiskBytes were read from the disk. They are known only of local processes.
	DiskBytes []int64 `json:"disk_bytes_read"`
}

// Tick is one kind of request in one second.
type Tick struct {
	Second int    `json:"second"`
	Kind   string `json:"kind"`
	Waits  Waits  `json:"waits"`
	Misses Misses `json:"misses"`
}

// Event is something done to the cluster.
type Event struct {
	Second float64 `json:"second"`
	What   string  `json:"what"`
}

// Driver says whether the load was really offered.
type Driver struct {
	// Lateness runs from a request's scheduled send to when it began.
	Lateness    Waits  `json:"lateness"`
	MaxLateness Millis `json:"max_lateness_p99_ms"`
	// Dropped requests were not sent, because too many were outstanding.
	Dropped    int64   `json:"dropped"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// Busy is the share of its cores that a driver used, in the worst period of an open-loop run.
	Busy float64 `json:"busy"`
}

// maxBusy is where answers start to queue in the driver, even if requests still leave on time.
const maxBusy = 0.9

// Storage is the store's size after the run. Zero means unknown.
type Storage struct {
	// CopyBytes is the store's own figure for one copy of the data.
	CopyBytes int64 `json:"copy_bytes"`
	// DiskBytes is every file of every node, logs included.
	DiskBytes int64 `json:"disk_bytes"`
	Copies    int   `json:"copies"`
	Ranges    int   `json:"ranges"`
}

// Audit is the final reading of all that was written.
type Audit struct {
	Queries    int64 `json:"queries"`
	Points     int64 `json:"points"`
	Wrong      int64 `json:"wrong"`
	Unanswered int64 `json:"unanswered"`
}

// Void says why the run's waits must not be quoted, if they must not.
func (r *Report) Void() string {
	switch late := r.Driver.Lateness.Percentile(99); {
	case len(r.Shards) < r.OfShards && len(r.Shards) > 1:
		return fmt.Sprintf("only %d of %d shards were merged", len(r.Shards), r.OfShards)
	case r.Driver.Dropped > 0:
		return fmt.Sprintf("the driver dropped %d requests, since too many were unanswered", r.Driver.Dropped)
	case r.Driver.Busy > maxBusy:
		return fmt.Sprintf("the driver used %.0f%% of its cores", 100*r.Driver.Busy)
	case late > r.Driver.MaxLateness:
		return fmt.Sprintf("the driver fell behind: its p99 lateness is %.1f ms, over the limit of %g", late, r.Driver.MaxLateness)
	}
	return ""
}

// Err reports a run that found a wrong answer, left data unread, or is void.
// Failed requests are no reason: they show as endless waits.
func (r *Report) Err() error {
	var problems []error
	if r.Wrong > 0 {
		problems = append(problems, fmt.Errorf("%d answers were wrong", r.Wrong))
	}
	if r.Audit != nil && r.Audit.Unanswered > 0 {
		problems = append(problems, fmt.Errorf("%d queries of the final check got no answer", r.Audit.Unanswered))
	}
	if reason := r.Void(); reason != "" {
		problems = append(problems, errors.New("the run is void: "+reason))
	}
	return errors.Join(problems...)
}

// WriteJSON writes the report, with the figures derived from it.
func (r *Report) WriteJSON(out io.Writer) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", " ")
	return encoder.Encode(struct {
		Void    string  `json:"void"`
		Figures Figures `json:"figures"`
		*Report
	}{r.Void(), r.Figures(), r})
}

// ReadJSON reads what WriteJSON wrote.
func ReadJSON(in io.Reader) (*Report, error) {
	var r Report
	if err := json.NewDecoder(in).Decode(&r); err != nil {
		return nil, err
	}
	if r.Version != Version {
		return nil, fmt.Errorf("the report has version %d; this program reads version %d", r.Version, Version)
	}
	whole := r.Driver.Lateness.finite != nil && !slices.ContainsFunc(r.Timeline, func(t *Tick) bool { return t == nil || t.Waits.finite == nil })
	for _, p := range r.Periods {
		whole = whole && p != nil && !slices.ContainsFunc(p.Rows, func(row *Row) bool { return row == nil || row.Waits.finite == nil })
	}
	if !whole {
		return nil, errors.New("the report lacks some of its histograms")
	}
	return &r, nil
}

// Merge adds another shard's report of the same run, and takes over its parts.
func (r *Report) Merge(other *Report) error {
	if !slices.Equal(r.Settings, other.Settings) || !r.Start.Equal(other.Start) || len(r.Periods) != len(other.Periods) {
		return errors.New("the reports are of different runs")
	}
	for _, shard := range other.Shards {
		if slices.Contains(r.Shards, shard) {
			return fmt.Errorf("shard %d is given twice", shard)
		}
	}
	r.Shards = append(r.Shards, other.Shards...)
	slices.Sort(r.Shards)
	for i, period := range other.Periods {
		r.Periods[i].merge(period)
	}
	r.Timeline = mergeTicks(append(r.Timeline, other.Timeline...))
	r.Events = append(r.Events, other.Events...)
	r.Load = Load{r.Load.Points + other.Load.Points, max(r.Load.Seconds, other.Load.Seconds), r.Load.Retries + other.Load.Retries}
	r.Driver.Lateness.merge(other.Driver.Lateness)
	r.Driver.Dropped += other.Driver.Dropped
	r.Driver.CPUSeconds += other.Driver.CPUSeconds
	r.Driver.Busy = max(r.Driver.Busy, other.Driver.Busy)
	r.Storage = cmp.Or(r.Storage, other.Storage)
	if a, b := r.Audit, other.Audit; a != nil && b != nil {
		r.Audit = &Audit{a.Queries + b.Queries, a.Points + b.Points, a.Wrong + b.Wrong, a.Unanswered + b.Unanswered}
	}
	r.PointsWritten += other.PointsWritten
	r.Wrong += other.Wrong
	r.Problems = append(r.Problems, other.Problems...)
	return nil
}

func (p *Period) merge(other *Period) {
	p.Server = cmp.Or(p.Server, other.Server)
	p.DriverBusy = max(p.DriverBusy, other.DriverBusy)
	p.Following.Add(other.Following)
	if other.Lateness != nil {
		p.lateness().merge(*other.Lateness)
	}
	for _, row := range other.Rows {
		mine := p.row(row.Kind, row.Write)
		mine.Waits.merge(row.Waits)
		if row.Failures != nil {
			mine.failures().merge(*row.Failures)
		}
		mine.Points += row.Points
		mine.Misses.merge(row.Misses)
		mine.Wrong += row.Wrong
		mine.Unchecked += row.Unchecked
	}
}

func (p *Period) lateness() *Waits {
	if p.Lateness == nil {
		p.Lateness = new(newWaits(3))
	}
	return p.Lateness
}

func (r *Row) failures() *Waits {
	if r.Failures == nil {
		r.Failures = new(newWaits(2))
	}
	return r.Failures
}

// row finds or adds a row, keeping queries before writes, and each in order of name.
func (p *Period) row(kind string, write bool) *Row {
	at := slices.IndexFunc(p.Rows, func(r *Row) bool { return r.Write && !write || r.Write == write && r.Kind >= kind })
	if at < 0 {
		at = len(p.Rows)
	} else if p.Rows[at].Kind == kind {
		return p.Rows[at]
	}
	p.Rows = slices.Insert(p.Rows, at, &Row{Kind: kind, Write: write, Waits: newWaits(3)})
	return p.Rows[at]
}

func mergeTicks(ticks []*Tick) (merged []*Tick) {
	order := func(a, b *Tick) int { return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Kind, b.Kind)) }
	slices.SortFunc(ticks, order)
	for _, tick := range ticks {
		if n := len(merged); n > 0 && order(merged[n-1], tick) == 0 {
			merged[n-1].Waits.merge(tick.Waits)
			merged[n-1].Misses.merge(tick.Misses)
		} else {
			merged = append(merged, tick)
		}
	}
	return merged
}
