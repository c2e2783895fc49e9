// Package scratch makes unnamed files in TMPDIR.
package scratch

import "os"

// File returns a new one.
func File() (*os.File, error) {
	file, err := os.CreateTemp("", "meterline-")
	if err == nil {
		_ = os.Remove(file.Name()) // so that not even a kill leaves it behind
	}
	return file, err
}

// Discard ends one.
func Discard(file *os.File) {
	_ = file.Close()
	_ = os.Remove(file.Name()) // for systems that keep an open file's name
}
