package server

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meterline/internal/base/flow"
	"meterline/internal/node"
)

const (
	gaugeEvery = 250 * time.Millisecond
	// stalledAfter is how long a sync or a read may take before the node gives up leadership.
	stalledAfter = time.Second
)

func (r *runner) gauge(ctx context.Context) error {
	exported := burdenCollector{r}
	r.metrics.registry.MustRegister(exported)
	defer r.metrics.registry.Unregister(exported)
	var gauges node.Gauges
	var idleness idleGauge
	measure := func() error {
		now := r.clock()
		gauges.CPU, gauges.Cores = processCPU(), runtime.GOMAXPROCS(0)
		if free, total, err := r.disk.Space(); err == nil {
			gauges.Free, gauges.Total = free, total
		}
		if r.ballast.overQuota.Load() {
			gauges.Free = 0
		}
		began := time.Duration(r.syncBegan.Load())
		gauges.Stalled = r.node.Stores.CheckReads(int(stalledAfter/gaugeEvery)) || began != 0 && now-began > stalledAfter
		if gauges.LongestSync = time.Duration(r.longestSync.Swap(0)); began != 0 {
			gauges.LongestSync = max(gauges.LongestSync, now-began)
		}
		late := now - idleness.at.Truncate(gaugeEvery) - gaugeEvery
		measured, idle := gauges, idleness.measure(now, gauges.CPU)
		r.metrics.idle.Set(idle)
		r.gatherer.SetRoom(idle)
		r.gatherer.Gauge(idle, late)
		for class := range flow.Classes {
			measured.Refused += r.gate.Refused(class)
		}
		r.post(func(now time.Duration) {
			measured.Looped = r.looped
			measured.Refused += r.spaceReads(now, measured.Cores, idle)
			r.node.SetGauges(measured)
		})
		return nil
	}
	return r.every(ctx, gaugeEvery, measure)
}

// spaceReads sets how often clients may read. It counts the times that it has found them kept waiting, which the balancer takes for refusals.
func (r *runner) spaceReads(now time.Duration, cores int, idle float64) int64 {
	r.crowd.SetRoom(cores, idle)
	r.spacing.Store(r.throng.Gauge(now, cores, idle, r.checksWait() || r.gate.Load(flow.Scan).Congested))
	if r.spacing.Load() || max(r.gate.Load(flow.Small).RetryAfter, r.gate.Load(flow.Check).RetryAfter) > 0 {
		r.pressed++
	}
	return r.pressed
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var (
	keptBytes    = prometheus.NewDesc("meterline_kept_bytes", "Bytes that this node's copies will take once flushed.", nil, nil)
	loadCores    = prometheus.NewDesc("meterline_load_cores", "Cores that this node keeps busy, as the balancer estimates them.", nil, nil)
	workCores    = prometheus.NewDesc("meterline_work_cores", "Cores that this node's counted reads and writes should take.", nil, nil)
	leadersLost  = prometheus.NewDesc("meterline_leaders_lost_total", "Times that a seat here gave up on its leader, or resigned without handing over.", nil, nil)
	copyingSeats = prometheus.NewDesc("meterline_copying_seats", "Keepers on this node that are still copying history.", nil, nil)
)

// burdenCollector exports the figures that the balancer goes by.
type burdenCollector struct{ *runner }

func (c burdenCollector) Describe(out chan<- *prometheus.Desc) {
	out <- keptBytes
	out <- loadCores
	out <- workCores
	out <- copyingSeats
	out <- leadersLost
}

func (c burdenCollector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if counts, err := ask(ctx, c.runner, c.node.Seats.Counts); err == nil {
		out <- prometheus.MustNewConstMetric(leadersLost, prometheus.CounterValue, float64(counts.LeadersLost))
	}
	if m, err := ask(ctx, c.runner, c.node.Machine); err == nil {
		out <- prometheus.MustNewConstMetric(keptBytes, prometheus.GaugeValue, float64(m.Bytes))
		out <- prometheus.MustNewConstMetric(loadCores, prometheus.GaugeValue, m.Load*float64(m.Cores))
		out <- prometheus.MustNewConstMetric(workCores, prometheus.GaugeValue, m.Work)
		out <- prometheus.MustNewConstMetric(copyingSeats, prometheus.GaugeValue, float64(m.Copying))
	}
}
