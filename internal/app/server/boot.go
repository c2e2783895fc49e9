package server

import (
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/node"
)

// storedCount is retention's, as the folder has it.
type storedCount struct {
	sync.Mutex
	text string
	// version is that of the last setting that a call has brought.
	version atomic.Int64
}

// saveCount is repeated, so it ignores errors.
func (r *runner) saveCount(ctx context.Context) {
	if !r.count.TryLock() { // the disk may hang
		return
	}
	defer r.count.Unlock()
	count, err := ask(ctx, r, func() string { return r.node.Count(r.clock()) })
	if err == nil && count != r.count.text && r.node.SaveCount(count) == nil {
		r.count.text = count
	}
}

// thisBoot is known only on Linux.
func (r *runner) thisBoot() node.Boot {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var up unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &up) != nil {
		return node.Boot{}
	}
	return node.Boot{ID: strings.TrimSpace(string(id)), Uptime: time.Duration(up.Nano()) - r.clock()}
}
