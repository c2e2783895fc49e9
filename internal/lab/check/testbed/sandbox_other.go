//go:build !linux

package testbed

import (
	"context"
	"errors"
	"os/exec"
)

// Sandbox needs Linux.
func Sandbox(context.Context, ...string) (*exec.Cmd, error) {
	return nil, errors.New("a private network needs Linux")
}

// Sandboxed is always false here.
func Sandboxed() bool { return false }
