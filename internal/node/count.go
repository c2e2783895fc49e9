package node

import (
	"fmt"
	"hash/crc32"
	"time"

	"meterline/internal/node/replica/expiry"
	"meterline/internal/storage/vfs"
)

// Boot is a machine's own monotonic clock, which runs on while no process does. Retention's count is stored against it.
type Boot struct {
	// ID names this run of the machine. It is empty if that is not known.
	ID string
	// Uptime is what it read when the node's own clock read zero.
	Uptime time.Duration
}

func countLine(boot string, version, atBoot int64) string {
	text := fmt.Sprint(boot, " ", version, " ", atBoot)
	return fmt.Sprintf("%s %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// Count returns what SaveCount stores, which is empty if no retention was ever set.
func (n *Node) Count(now time.Duration) string {
	count := n.Seats.FreshCount(now)
	if count.Version == 0 || n.boot.ID == "" {
		return ""
	}
	return countLine(n.boot.ID, count.Version, int64((time.Duration(count.At)-now-n.boot.Uptime)/time.Second))
}

// SaveCount may be called by any one goroutine.
func (n *Node) SaveCount(count string) error {
	return vfs.WriteAtomic(n.disk, countFile, []byte(count))
}

// resumeCount counts the time since the last process ended, unless the machine has been started since.
func (n *Node) resumeCount() {
	if n.boot.ID == "" || n.settings.ID == "" {
		return
	}
	stored, _ := vfs.ReadFile(n.disk, countFile) // without it points only expire later
	var version, atBoot int64
	if _, err := fmt.Sscan(string(stored), new(string), &version, &atBoot); err == nil && string(stored) == countLine(n.boot.ID, version, atBoot) {
		n.Seats.Clock.Note(n.now, expiry.Count{Version: version, At: int64(time.Duration(atBoot)*time.Second + n.boot.Uptime + n.now)})
	}
}
