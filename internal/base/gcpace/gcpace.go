// Package gcpace sets the garbage collector's pace by how fast the process
// allocates. Go's default collects whenever the heap has doubled, which on a busy
// node with a small heap is many times a second, and on one with a large heap
// doubles its memory.
package gcpace

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	interval = 250 * time.Millisecond
	// A second's garbage is let pile up, to usualHeadroom or half the live heap. Past that,
	// collections come up to maxPerSecond times a second before it grows further, to maxHeadroom.
	usualHeadroom, maxHeadroom = 32 << 20, 256 << 20
	maxPerSecond               = 8
	// A collection costs by the memory that has pointers, which points and series
	// have not. So a large heap gets as much headroom as that, or minPercent.
	minPercent = 15
	// A byte of stack costs many times as much to scan, which counts when thousands of requests are parked.
	stackWeight = 16
	// minHeap is the heap size that Go scales by the percentage when less is live.
	minHeap = 4 << 20
	// quietIntervals of little allocation give spare memory back to the system.
	quietIntervals = 20
	// Go's limit is a soft one, which large allocations during a collection may pass by about overshoot.
	overshoot = 128 << 20
)

// Limit has the collector work harder as the process nears so many bytes. It does nothing if GOMEMLIMIT is set.
func Limit(bytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(bytes - max(bytes/16, overshoot))
	}
}

// Run paces collections until ctx ends. It does nothing if GOGC is set.
func Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var allocated, headroom, peak uint64
	percent, quiet := 100, 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		total, live := samples[0].Value.Uint64(), max(samples[1].Value.Uint64(), minHeap)
		perSecond := (total - allocated) * uint64(time.Second/interval)
		allocated, headroom = total, min(max(min(perSecond, max(usualHeadroom, live/2)), perSecond/maxPerSecond, headroom/2), maxHeadroom)
		withPointers := min(samples[2].Value.Uint64(), live/2) + min(stackWeight*samples[3].Value.Uint64(), maxHeadroom)
		// Changing the pace stops the world, so only a large change is worth it.
		if wanted := max(int(100*max(headroom, withPointers)/live), minPercent); 2*wanted > 3*percent || 3*wanted <= 2*percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		if peak, quiet = max(peak, headroom), quiet+1; headroom > peak/8 {
			quiet = 0
		}
		if quiet == quietIntervals && peak > 4*minHeap {
			debug.FreeOSMemory()
			peak = 0
		}
	}
}
