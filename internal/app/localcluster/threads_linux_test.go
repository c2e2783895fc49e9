package localcluster

import (
	"os"
	"path/filepath"
	"testing"
)

// Linux kills a tethered child, such as SQL's parser, when the thread that forked it ends. That may be any thread.
func TestStoppingProgramsEndsNoThread(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	var threads []string
	for range 20 {
		program, err := StartProgram([]string{"/usr/bin/env", "sleep", "60"}, log)
		if err != nil {
			t.Fatal(err)
		}
		now, _ := filepath.Glob("/proc/self/task/*")
		threads = append(threads, now...)
		_ = program.Stop() // it reports the signal
		for _, thread := range threads {
			if _, err := os.Stat(thread); err != nil {
				t.Fatal("a thread has ended:", err)
			}
		}
	}
}
