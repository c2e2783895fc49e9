package localcluster

import (
	"fmt"
	"os/exec"
	"syscall"
)

// A tether kills the children when this process dies, however it dies. It also
// takes them out of the terminal's process group, so that Ctrl-C reaches only
// the parent, which stops them in good order.
type tether struct {
	attributes *syscall.SysProcAttr
	release    func()
}

// newWatchdog makes a tether without the kernel's help: a shell leads the
// children's process group, and kills it when a pipe from this process closes.
func newWatchdog() (*tether, error) {
	shell := exec.Command("/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0")
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := shell.StdinPipe()
	if err == nil {
		err = shell.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting the watchdog: %w", err)
	}
	return &tether{
		attributes: &syscall.SysProcAttr{Setpgid: true, Pgid: shell.Process.Pid},
		release: func() {
			pipe.Close()
			_ = shell.Wait() // It kills itself with the group.
		},
	}, nil
}
