//go:build !linux

package syntax

import (
	"os"
	"syscall"
)

func thisProgram() (path string, _ *syscall.SysProcAttr, err error) {
	path, err = os.Executable()
	return path, nil, err
}
