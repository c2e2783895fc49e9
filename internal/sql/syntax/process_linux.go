package syntax

import "syscall"

// thisProgram works even after an upgrade has replaced the file. A child that is busy dies with its parent too.
func thisProgram() (path string, _ *syscall.SysProcAttr, _ error) {
	return "/proc/self/exe", &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, nil
}
