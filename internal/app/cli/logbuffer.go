package cli

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxLogLines  = 4096
	logFlushWait = time.Second
)

// logBuffer keeps a slow disk or a full pipe under the log from holding up the
// node, which would look dead to its peers. Beyond its bound, lines are dropped and counted.
type logBuffer struct {
	lines   chan []byte
	flushed chan struct{}
	dropped atomic.Int64
}

func newLogBuffer(out io.Writer) *logBuffer {
	b := &logBuffer{lines: make(chan []byte, maxLogLines), flushed: make(chan struct{})}
	go func() {
		defer close(b.flushed)
		for line := <-b.lines; line != nil; line = <-b.lines {
			_, _ = out.Write(line) // there is nowhere to report a failure
			if dropped := b.dropped.Swap(0); dropped > 0 {
				_, _ = fmt.Fprintf(out, "%d log lines were dropped\n", dropped)
			}
		}
	}()
	return b
}

func (b *logBuffer) Write(line []byte) (int, error) {
	select {
	case b.lines <- bytes.Clone(line):
	default:
		b.dropped.Add(1)
	}
	return len(line), nil
}

// flush writes what is waiting, if that is quick, and nothing after it.
func (b *logBuffer) flush() {
	patience := time.After(logFlushWait)
	select {
	case b.lines <- nil:
	case <-patience:
		return
	}
	select {
	case <-b.flushed:
	case <-patience:
	}
}
