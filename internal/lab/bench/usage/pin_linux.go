package usage

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// VacateCores moves this process off the last of its cores, and returns those.
func VacateCores(count int) (cores []int, err error) {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return nil, err
	}
	if own.Count() <= count {
		return nil, fmt.Errorf("the nodes need %d cores and the driver some more, and there are %d", count, own.Count())
	}
	for core := len(own)*strconv.IntSize - 1; len(cores) < count; core-- {
		if own.IsSet(core) {
			own.Clear(core)
			cores = append(cores, core)
		}
	}
	runtime.GOMAXPROCS(own.Count())
	// A thread that starts meanwhile may inherit the old cores, so there is a second pass.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return nil, err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &own); err != nil && !errors.Is(err, unix.ESRCH) {
				return nil, err
			}
		}
	}
	return cores, nil
}
