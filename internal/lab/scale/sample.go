package scale

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/internal/lab/bench/usage"
)

// Figures are measurements of one kind.
type Figures []float64

// Sum adds them up.
func (f Figures) Sum() (sum float64) {
	for _, x := range f {
		sum += x
	}
	return sum
}

// Mean is NaN if there are none.
func (f Figures) Mean() float64 { return f.Sum() / float64(len(f)) }

// Quantile is zero if there are none.
func (f Figures) Quantile(q float64) float64 {
	if len(f) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(f))[int(q*float64(len(f)-1))]
}

// Max is zero if there are none.
func (f Figures) Max() float64 { return f.Quantile(1) }

// sample is one node at one moment. Its metrics are nil if it did not answer.
type sample struct {
	at      time.Time
	metrics usage.Metrics
}

type samples []sample

// scraper keeps no connections, which would be counted as the nodes' own.
var scraper = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

func scrapeAll(ctx context.Context, addrs []string) samples {
	all := make(samples, len(addrs))
	var group errgroup.Group
	group.SetLimit(4 * workers)
	for i, addr := range addrs {
		group.Go(func() (err error) {
			all[i].metrics, err = scrape(ctx, addr)
			all[i].at = time.Now()
			return err
		})
	}
	_ = group.Wait() // a node that did not answer has no metrics
	return all
}

func scrape(ctx context.Context, addr string) (usage.Metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := scraper.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return usage.ParseMetrics(response.Body)
}

func (s samples) of(name string) (figures Figures) {
	for _, each := range s {
		if value, ok := each.metrics[name]; ok {
			figures = append(figures, value)
		}
	}
	return figures
}

// rates returns each node's growth a second in a counter.
func (s samples) rates(before samples, name string) (figures Figures) {
	for i, each := range s {
		if each.metrics != nil && before[i].metrics != nil {
			figures = append(figures, (each.metrics[name]-before[i].metrics[name])/each.at.Sub(before[i].at).Seconds())
		}
	}
	return figures
}

// stirring counts the nodes that did not answer, are copying, or hold other seats than before.
func (s samples) stirring(before samples) (count int) {
	for i, each := range s {
		changed := func(name string) bool { return each.metrics[name] != before[i].metrics[name] }
		if each.metrics == nil || each.metrics["meterline_copying_seats"] > 0 || changed("meterline_seats") || changed("meterline_keeper_seats") {
			count++
		}
	}
	return count
}

// countSockets leaves out the listener.
func countSockets(pid int) (float64, error) {
	dir := fmt.Sprintf("/proc/%d/fd", pid)
	files, err := os.ReadDir(dir)
	count := -1.0
	for _, file := range files {
		if target, _ := os.Readlink(filepath.Join(dir, file.Name())); strings.HasPrefix(target, "socket:") {
			count++
		}
	}
	return count, err
}
