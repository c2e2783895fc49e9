package usage

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestCPUAddsUpAcrossARestart(t *testing.T) {
	script := []Reading{{Process: 1, CPUSeconds: 100, Memory: 7, DiskBytes: 0}, {Process: 1, CPUSeconds: 103, Memory: 9, DiskBytes: 0}, {}, {Process: 2, CPUSeconds: 2, Memory: 4, DiskBytes: 0}, {Process: 2, CPUSeconds: 3, Memory: 5, DiskBytes: 0}}
	m := NewMonitor(1, func(context.Context, int) (Reading, error) {
		next := script[0]
		if script = script[1:]; next.Process == 0 {
			return next, errors.New("down")
		}
		return next, nil
	})
	m.Cut(t.Context())
	for range 3 {
		m.sample(t.Context())
	}
	if used := m.Cut(t.Context()); used.CPUSeconds[0] != 6 || used.PeakMemory[0] != 9 {
		t.Errorf("used %+v, want 6 s and a peak of 9", used)
	}
}

func TestMetricsAreSummedOverLabels(t *testing.T) {
	metrics, err := ParseMetrics(strings.NewReader("# HELP size In bytes.\nsize{type=\"a b\"} 1e3\nsize{type=\"c\"} 24\n\n7\nprocess_cpu_seconds_total 1.5\n"))
	reading, _ := metrics.Reading()
	if err != nil || metrics["size"] != 1024 || reading.CPUSeconds != 1.5 {
		t.Errorf("got %v, %v", metrics, err)
	}
}

func TestOwnProcessAndFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc and fadvise")
	}
	if reading, err := OfProcess(os.Getpid()); err != nil || reading.Memory < 1<<20 || reading.CPUSeconds > OwnCPU().Seconds()+0.02 {
		t.Errorf("this process reads as %+v, %v", reading, err)
	}
	dirs := []string{t.TempDir()}
	file := filepath.Join(dirs[0], "segment")
	if err := errors.Join(os.WriteFile(file, make([]byte, 1<<20), 0o644), os.Link(file, file+"2"), Evict(dirs)); err != nil {
		t.Fatal(err)
	}
	if size, err := DiskBytes(dirs); err != nil || size == 0 || size >= 2<<20 {
		t.Errorf("one file of 1 MiB under two names takes %d bytes, %v", size, err)
	}
}
