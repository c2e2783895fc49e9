// Command pebblelog compares internal/storage/wal with Pebble as a shared Raft log. It
// runs one engine on one workload, on Linux, and prints a row of a table.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"
)

const (
	groups     = 200
	stuckGroup = 0 // never trims
)

// workload is run flat out; perSecond only places the upkeep.
type workload struct {
	entryBytes, perCommit, commits int
	perSecond                      int    // commits
	window                         uint64 // entries between a group's trims
}

var workloads = map[string]workload{
	"quiet": {entryBytes: 400, perCommit: 1, commits: 10_000, perSecond: 100, window: 30},
	"tiny":  {entryBytes: 50, perCommit: 200, commits: 5000, perSecond: 1000, window: 2000},
	"busy":  {entryBytes: 1000, perCommit: 100, commits: 5000, perSecond: 200, window: 600},
	"bulk":  {entryBytes: 256 << 10, perCommit: 4, commits: 1000, perSecond: 100, window: 4},
}

func main() {
	engineName := flag.String("engine", "wal", "wal, wal-nopad, pebble or pebble-tuned")
	workloadName := flag.String("workload", "quiet", "quiet, tiny, busy or bulk")
	header := flag.Bool("header", false, "print only the table's header")
	flag.Parse()
	if *header {
		fmt.Println("| workload | engine | CPU µs an entry | commit p50 ms | p99 ms | MB/s | bytes written a byte | disk MB | read group ms | reopen ms | peak RSS MB | idle RSS MB | goroutines | open files |")
		fmt.Println("|---|---|---|---|---|---|---|---|---|---|---|---|---|---|")
		return
	}
	open, w := engines[*engineName], workloads[*workloadName]
	if open == nil || w.commits == 0 {
		flag.Usage()
		os.Exit(2)
	}
	dir := get(os.MkdirTemp("", "pebblelog"))
	defer os.RemoveAll(dir)

	files := openFiles()
	l := open(dir)
	entries := w.commits * w.perCommit
	cpu, start := cpuTime(), time.Now()
	waits := w.run(l)
	elapsed := time.Since(start)
	for range 20 { // Two seconds for background work, which counts.
		l.tick()
		l.commit()
		time.Sleep(100 * time.Millisecond)
	}
	cpu = cpuTime() - cpu
	payload := float64(entries * w.entryBytes)
	runtime.GC() // The second collection, below, empties the pools.
	debug.FreeOSMemory()
	peak, idle := procField("status", "VmHWM:"), procField("status", "VmRSS:")
	written, disk := procField("io", "write_bytes:"), diskUse(dir)
	goroutines, files := runtime.NumGoroutine()-1, openFiles()-files

	start = time.Now()
	if got, want := l.read(stuckGroup), entries/groups*w.entryBytes; got != want {
		panic(fmt.Sprintf("read %d bytes, want %d", got, want))
	}
	read := time.Since(start)
	l.close()
	start = time.Now()
	l = open(dir)
	reopen := time.Since(start)
	l.close()

	fmt.Printf("| %s | %s | %.1f | %.2f | %.2f | %.1f | %.2f | %.1f | %.1f | %.0f | %.0f | %.0f | %d | %d |\n",
		*workloadName, *engineName, 1000*ms(cpu)/float64(entries), ms(waits[len(waits)/2]), ms(waits[len(waits)*99/100]),
		payload/1e6/elapsed.Seconds(), written/payload, disk/1e6, ms(read), ms(reopen), peak/1000, idle/1000, goroutines, files)
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

// run returns the sorted time of each commit, with its appends and upkeep.
func (w workload) run(l raftLog) []time.Duration {
	noise := make([]byte, 5<<20)
	source := rand.NewChaCha8([32]byte{})
	get(source.Read(noise))
	rng := rand.New(source)
	waits := make([]time.Duration, w.commits)
	var n uint64
	for i := range waits {
		start := time.Now()
		for range w.perCommit {
			group, index := n%groups, n/groups+1
			n++
			// A fresh buffer, as from the network.
			l.add(group, index, slices.Clone(noise[rng.IntN(len(noise)-w.entryBytes):][:w.entryBytes]))
			if group != stuckGroup && (index+group*37)%w.window == 0 {
				l.trim(group, index, slices.Clone(noise[:500]))
			}
		}
		if i%w.perSecond == 0 {
			l.tick()
		}
		l.commit()
		waits[i] = time.Since(start)
	}
	slices.Sort(waits)
	return waits
}
