package admission

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// While every core has work, Go looks at the network only each 10 ms, and a commit takes
// six such hops. runtime.Gosched does not make it look. Waiting on a pipe that is ready does.
var pipe = sync.OnceValues(func() (syscall.RawConn, *os.File) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, nil
	}
	raw, _ := r.SyscallConn() // fails only for nil
	return raw, w
})

var (
	processStart = time.Now()
	// gaveWayAt is when GiveWay last did, since processStart.
	gaveWayAt atomic.Int64
)

// GiveWay is for long work that takes no turns, such as compaction, to call often. Once in each
// slice it lets in what has arrived, which would otherwise wait 10 ms or more for a lone core.
func GiveWay() {
	if time.Since(processStart)-time.Duration(gaveWayAt.Load()) >= slice {
		awaitNetworkPoll()
		gaveWayAt.Store(int64(time.Since(processStart)))
	}
}

// awaitNetworkPoll returns once the goroutines whose sockets are ready have been woken.
func awaitNetworkPoll() {
	r, w := pipe()
	if r == nil {
		runtime.Gosched()
		return
	}
	var b [1]byte
	written := false
	_ = r.Read(func(fd uintptr) (done bool) {
		if !written {
			_, err := w.Write(b[:])
			written = true
			return err != nil
		}
		_, _ = syscall.Read(int(fd), b[:])
		return true
	})
}
