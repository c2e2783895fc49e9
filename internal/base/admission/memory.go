package admission

import (
	"math"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Budget is the bytes of memory that a node may use, apart from the page cache. Each thing that
// load makes grow has a part of it. The rest is for connections, peers' messages, caches and garbage.
type Budget int64

const (
	// MinBudget has room for the largest write and the largest total.
	MinBudget Budget = 512 << 20
	// unshared allows for the limits that are the same under any budget, such as those on excerpts and recent writes.
	unshared Budget = 256 << 20
	// Beyond maxDefault, memory does more good as page cache.
	maxDefault Budget = 8 << 30
)

// DefaultBudget is five eighths of the machine's memory.
func DefaultBudget() Budget {
	if bytes, known := MachineMemory(); known {
		return min(max(Budget(bytes/8*5), MinBudget), maxDefault)
	}
	return maxDefault
}

// MachineMemory returns the machine's memory, or its control group's if that has less.
var MachineMemory = sync.OnceValues(func() (least int64, known bool) {
	least = math.MaxInt64
	for _, limit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if bytes, err := limit(); err == nil {
			least, known = int64(min(uint64(least), bytes)), true
		}
	}
	return least, known
})

// Heads is the part for points that are not yet in files.
func (b Budget) Heads() int64 { return int64((b - unshared) / 4) }

// KnownSeries is the part for the names of series that heads pass on to their successors.
func (b Budget) KnownSeries() int64 { return int64(b / 32) }

// Indexes is the part for the tables of files of points.
func (b Budget) Indexes() int64 { return int64(b / 64) }

// Calls is the part for clients' requests, and the replies not yet sent.
func (b Budget) Calls() int64 { return int64(b / 16) }

// HTTPQueries is the part for answers on their way to readers.
func (b Budget) HTTPQueries() int { return int(b / 4) }

// HTTPUnread is the part for the last bytes of answers whose readers have stalled.
func (b Budget) HTTPUnread() int { return int(b / 32) }

// Copies is the part for the feeders that the node follows for its HTTP readers.
func (b Budget) Copies() int64 { return int64(b / 16) }

// GatewayCopies is Copies where there are no heads and no calls to serve.
func (b Budget) GatewayCopies() int64 { return b.Copies() + b.Heads() + b.KnownSeries() + b.Calls() }

// HTTPWrites is the part for bodies and their points.
func (b Budget) HTTPWrites() int { return int(b / 16) }

// Gathered is the part for the scattered writes that meet at the node. It has 128 MiB at least.
func (b Budget) Gathered() int { return int(b / 16) }

// Settling is the part for the payers of debts. Surveys have as much again.
func (b Budget) Settling() int64 { return int64(b/64 + unshared/16) }

// Connections is how many may be open. One takes about 32 KiB, with TLS.
func (b Budget) Connections() int { return int(b / 8 / (32 << 10)) }
