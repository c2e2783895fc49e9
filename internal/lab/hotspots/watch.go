package hotspots

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/ctxtime"
)

// Window is what happened between two samples, on the nodes that answered both.
type Window struct {
	// End counts from the shift.
	End time.Duration
	// Cores, KeptBytes, FileBytes and Partners have a figure for each node, sorted.
	Cores, KeptBytes, FileBytes, Partners []float64
	// Served has the points that each node sent to readers.
	Served []float64
	// Work is the cores that the nodes' counted reads and writes should take.
	Work float64
	// Copied is the bytes of history copied, and Copiers how many nodes took some.
	Copied  float64
	Copiers int
	// Changes by the balancers, counted from the logs.
	Splits, Moves, Leads    int
	Ranges, UnderReplicated int
	// Crowded ranges have three seats in one zone, and Exposed ones running keepers in under three zones.
	Crowded, Exposed int
	// Thin ranges have under three keepers on running nodes. Copying counts keepers that are not whole.
	Thin, Copying      int
	Done, Failed, Read int64
}

func total(figures []float64) (sum float64) {
	for _, f := range figures {
		sum += f
	}
	return sum
}

// OverMedian returns the greatest of sorted figures over their median.
func OverMedian(sorted []float64) float64 { return slices.Max(sorted) / sorted[len(sorted)/2] }

// OverMean returns the greatest figure over the mean.
func OverMean(figures []float64) float64 {
	return slices.Max(figures) * float64(len(figures)) / total(figures)
}

const heading = "     s  cores counted max/median 6th/median  kept max/mean min/mean  files max/mean  ranges short thin copying crowded exposed  splits moves leads  copied MB by  partners  requests/s failed  M read/s top share"

func (w *Window) line(seconds float64) string {
	n := len(w.Cores)
	return fmt.Sprintf("%6.0f %6.2f %7.2f %10.2f %10.2f %14.2f %8.2f %15.2f %7d %5d %4d %7d %7d %7d %7d %5d %5d %10.1f %2d %5.0f-%-3.0f %11.0f %6d %9.1f %9.2f",
		w.End.Seconds(), total(w.Cores), w.Work, OverMedian(w.Cores), w.Cores[max(n-6, 0)]/w.Cores[n/2],
		OverMean(w.KeptBytes), w.KeptBytes[0]*float64(n)/total(w.KeptBytes), OverMean(w.FileBytes), w.Ranges, w.UnderReplicated, w.Thin, w.Copying, w.Crowded, w.Exposed,
		w.Splits, w.Moves, w.Leads, w.Copied/1e6, w.Copiers, w.Partners[0], w.Partners[n-1], float64(w.Done)/seconds, w.Failed, float64(w.Read)/seconds/1e6,
		slices.Max(w.Served)/total(w.Served))
}

// sample is one node at one moment. Its metrics are nil if it did not answer.
type sample struct {
	at      time.Time
	metrics usage.Metrics
	log     []byte
}

func (r *run) sample(ctx context.Context) []sample {
	addrs := r.cluster.Addrs()
	samples := make([]sample, len(addrs))
	for i, addr := range addrs {
		samples[i] = sample{metrics: scrape(ctx, addr), at: time.Now()}
		samples[i].log, _ = os.ReadFile(r.cluster.Log(i)) // an unreadable log counts nothing
	}
	return samples
}

func scrape(ctx context.Context, addr string) usage.Metrics {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	metrics, _ := usage.ParseMetrics(response.Body)
	return metrics
}

// watch prints a line for each window between two times, which count from the shift.
func (r *run) watch(ctx context.Context, from, to time.Duration) ([]Window, error) {
	fmt.Fprintln(r.out, heading)
	var windows []Window
	began, before := time.Now(), r.sample(ctx)
	for end := from + r.Window; end <= to; end += r.Window {
		if err := ctxtime.Sleep(ctx, time.Until(began.Add(end-from))); err != nil {
			return windows, err
		}
		after := r.sample(ctx)
		w := Window{End: end, Done: r.done.Swap(0), Failed: r.failed.Swap(0), Read: r.pointsRead.Swap(0)}
		r.inspect(ctx, &w)
		for i := range before {
			w.add(&before[i], &after[i])
		}
		if before = after; len(w.Cores) == 0 {
			return windows, fmt.Errorf("no node answers: %w", r.cluster.Failure())
		}
		for _, figures := range [][]float64{w.Cores, w.KeptBytes, w.FileBytes, w.Partners} {
			slices.Sort(figures)
		}
		fmt.Fprintln(r.out, w.line(r.Window.Seconds()))
		if windows = append(windows, w); end > 0 && r.Until != nil && r.Until(&w) {
			break
		}
	}
	return windows, nil
}

// inspect leaves -1 in its counts if the ranges cannot be listed.
func (r *run) inspect(ctx context.Context, w *Window) {
	running := map[string]bool{}
	for i, addr := range r.cluster.Addrs() {
		running[addr] = r.cluster.PID(i) != 0
	}
	ranges, err := r.store.Ranges(ctx)
	if err != nil {
		w.Crowded, w.Exposed, w.Thin = -1, -1, -1
	}
	for _, each := range ranges {
		seats, kept, most, keepers := map[string]int{}, map[string]bool{}, 0, 0
		for _, seat := range each.Seats {
			if zone := cmp.Or(seat.Node.Zone, seat.Node.Name); seat.Standing == "voter" || seat.Standing == "incoming" {
				seats[zone]++
				if most = max(most, seats[zone]); seat.Role == "keeper" && running[seat.Node.Addr] {
					kept[zone], keepers = true, keepers+1
				}
			}
		}
		if most >= cluster.Quorum {
			w.Crowded++
		}
		if keepers < cluster.Copies {
			w.Thin++
		}
		if len(kept) < cluster.Copies {
			w.Exposed++
		}
	}
}

func (w *Window) add(before, after *sample) {
	logged := func(text string) int {
		return bytes.Count(after.log, []byte(text)) - bytes.Count(before.log, []byte(text))
	}
	w.Splits += logged("splitting")
	w.Moves += logged("moving a seat") + logged("making a keeper")
	w.Leads += logged("passing the lead")
	if before.metrics == nil || after.metrics == nil {
		return
	}
	now := after.metrics
	grown := func(name string) float64 { return max(now[name]-before.metrics[name], 0) }
	w.Cores = append(w.Cores, grown("process_cpu_seconds_total")/after.at.Sub(before.at).Seconds())
	w.KeptBytes = append(w.KeptBytes, now["meterline_kept_bytes"])
	w.FileBytes = append(w.FileBytes, now["meterline_segment_bytes"])
	w.Partners = append(w.Partners, now["meterline_partners"])
	w.Copying += int(now["meterline_copying_seats"])
	w.Served = append(w.Served, grown("meterline_points_read_total"))
	w.Work += now["meterline_work_cores"]
	if copied := grown("meterline_repair_bytes_total"); copied > 0 {
		w.Copied, w.Copiers = w.Copied+copied, w.Copiers+1
	}
	w.Ranges = max(w.Ranges, int(now["meterline_cluster_ranges"]))
	w.UnderReplicated = max(w.UnderReplicated, int(now["meterline_cluster_ranges_under_replicated"]))
}
