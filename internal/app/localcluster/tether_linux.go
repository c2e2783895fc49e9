package localcluster

import "syscall"

func newTether() (*tether, error) {
	return &tether{attributes: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}, release: func() {}}, nil
}
