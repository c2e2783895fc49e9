package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// procField returns the number after a label in a file of /proc/self.
func procField(file, label string) (value float64) {
	_, rest, _ := strings.Cut(string(get(os.ReadFile("/proc/self/"+file))), "\n"+label)
	get(fmt.Sscan(rest, &value))
	return value
}

func openFiles() int { return len(get(os.ReadDir("/proc/self/fd"))) }

// diskUse counts allocated blocks, so preallocation shows.
func diskUse(dir string) (total float64) {
	must(filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // A compaction may have removed the file.
			total += 512 * float64(info.Sys().(*syscall.Stat_t).Blocks)
		}
		return nil
	}))
	return total
}
