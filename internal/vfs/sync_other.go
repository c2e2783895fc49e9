//go:build !linux

package vfs

import "os"

// syncData leaves the choice to the runtime, which on macOS also flushes the
// drive's own cache.
func syncData(f *os.File) error { return f.Sync() }
