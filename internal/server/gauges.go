package server

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"meterline/internal/node"
)

const (
	gaugeEvery = 250 * time.Millisecond
	// stalledAfter is how long a sync may take before the node gives up leadership.
	stalledAfter = time.Second
	// loadWeight is the share of the load that each new sample makes up.
	loadWeight = 0.1
)

func (r *runner) gauge(ctx context.Context) error {
	var gauges node.Gauges
	lastAt, lastCPU := r.clock(), processCPU()
	measure := func() error {
		now, cpu := r.clock(), processCPU()
		if now > lastAt {
			load := (cpu - lastCPU).Seconds() / (now - lastAt).Seconds() / float64(runtime.GOMAXPROCS(0))
			gauges.Load += loadWeight * (load - gauges.Load)
		}
		lastAt, lastCPU = now, cpu
		if free, total, err := r.disk.Space(); err == nil {
			gauges.Free, gauges.Total = free, total
		}
		began := time.Duration(r.syncBegan.Load())
		gauges.Stalled = began != 0 && now-began > stalledAfter
		measured := gauges
		r.post(func(time.Duration) { r.node.SetGauges(measured) })
		return nil
	}
	return every(ctx, gaugeEvery, measure)
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
