package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm wakes one goroutine on time. In an idle process Go's timers may be a millisecond late, which is more than a small query takes.
// A sleep in a system call is punctual, but keeps a processor from the queries. So the kernel's timer wakes Go's poller instead.
type alarm struct {
	// timer is nil if the kernel has given none.
	timer      *os.File
	descriptor int
}

func newAlarm() alarm {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return alarm{}
	}
	return alarm{os.NewFile(uintptr(descriptor), "alarm"), descriptor}
}

func (a alarm) sleep(d time.Duration) {
	if a.timer == nil || unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(d.Nanoseconds())}, nil) != nil {
		time.Sleep(d)
		return
	}
	// A busy process seldom polls, but looks at its timers all the time. Either ends the read.
	_ = a.timer.SetReadDeadline(time.Now().Add(d))
	var expirations [8]byte
	_, _ = a.timer.Read(expirations[:])
}

func (a alarm) close() {
	if a.timer != nil {
		a.timer.Close()
	}
}
