package admission

import (
	"time"

	"meterline/internal/base/flow"
)

// diskScans is how many scans may use the disk at once. Each takes a thread, and has a few dozen reads under way.
const diskScans = 8

// Disk is a second gate, in front of the disk. Without it a slow disk's queue would be in the
// kernel, where no wait can be seen, and would grow until every scan in it had been given up.
type Disk struct{ gate *Gate }

// NewDisk returns a Disk.
func NewDisk() Disk {
	g := NewGate()
	g.cores = diskScans
	return Disk{g}
}

// DiskUse is one scan's. It takes a place at its first wait and keeps it until End, so that a scan which has begun also ends.
type DiskUse struct {
	disk  Disk
	turn  *Turn
	place *Turn
}

// Use returns the DiskUse of a scan that runs in t.
func (d Disk) Use(t *Turn) DiskUse { return DiskUse{disk: d, turn: t} }

// Wait runs wait, which blocks on the disk, with the core given up.
func (u *DiskUse) Wait(wait func()) {
	u.turn.Aside(func() {
		if u.place == nil {
			u.place = u.disk.gate.Enter(u.turn.class)
		}
		wait()
	})
}

// Congested reports whether the scan has used the disk, and others of its class are queueing for it.
func (u *DiskUse) Congested() bool { return u.place != nil && u.disk.gate.Load(u.turn.class).Congested }

// End gives up the place, if it has one.
func (u *DiskUse) End() {
	if u.place != nil {
		u.place.Leave()
		u.place = nil
	}
}

// Busy is Gate.Busy for the disk. Scans that would not need it are refused too, so it is slower to say so.
func (d Disk) Busy(class flow.Class) (retryAfter time.Duration) {
	if retryAfter = d.gate.Load(class).RetryAfter; retryAfter < flow.Silence {
		return 0
	}
	return retryAfter
}
