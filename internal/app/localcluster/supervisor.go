package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// supervisor starts and reaps child processes on a single thread. Waiting on
// each with os/exec would hold a thread and a descriptor for every child.
type supervisor struct {
	tether   *tether
	spawns   chan func()
	quit     chan struct{}
	finished chan struct{}

	// mu keeps a process from being reaped, and its id reused, while it is signalled.
	mu      sync.Mutex
	running map[int]*process
}

type process struct {
	pid int
	// Its output goes to the file log, from offset logStart.
	log      string
	logStart int64
	// status is set before exited is closed.
	exited chan struct{}
	status syscall.WaitStatus
}

var errStopped = errors.New("the cluster has been stopped")

func newSupervisor(t *tether) *supervisor {
	s := &supervisor{
		tether: t, running: map[int]*process{},
		spawns: make(chan func()), quit: make(chan struct{}), finished: make(chan struct{}),
	}
	go s.run()
	return s
}

func (s *supervisor) run() {
	defer close(s.finished)
	// Linux ties a child to the thread that forked it, so this one must last.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread() // or it would end, and kill what other code forked from it earlier
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, syscall.SIGCHLD)
	defer signal.Stop(exits)
	for {
		select {
		case spawn := <-s.spawns:
			spawn()
		case <-exits:
			s.reap(syscall.WNOHANG)
		case <-s.quit:
			for pid := range s.running {
				_ = syscall.Kill(pid, syscall.SIGKILL)
			}
			s.reap(0)
			return
		}
	}
}

// reap asks after each child by id, because the program may have other children.
func (s *supervisor) reap(options int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for pid, p := range s.running {
		got, err := syscall.Wait4(pid, &p.status, options, nil)
		for errors.Is(err, syscall.EINTR) {
			got, err = syscall.Wait4(pid, &p.status, options, nil)
		}
		if got == pid || err != nil {
			delete(s.running, pid)
			close(p.exited)
		}
	}
}

// start runs a program, appending its output to the file at logPath.
func (s *supervisor) start(argv, env []string, logPath string) (*process, error) {
	// Settings meant for a real cluster, such as its credentials, must not reach these nodes.
	env = slices.DeleteFunc(slices.Clone(env), func(variable string) bool { return strings.HasPrefix(variable, "METERLINE_") })
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	null, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer null.Close()

	p := &process{log: logPath, exited: make(chan struct{})}
	p.logStart, _ = log.Seek(0, io.SeekEnd)
	result := make(chan error, 1)
	spawn := func() {
		pid, err := syscall.ForkExec(argv[0], argv, &syscall.ProcAttr{
			Env: append(slices.Clip(env), stopWait), Files: []uintptr{null.Fd(), log.Fd(), log.Fd()}, Sys: s.tether.attributes,
		})
		if err == nil {
			s.mu.Lock()
			p.pid, s.running[pid] = pid, p
			s.mu.Unlock()
		}
		result <- err
	}
	select {
	case s.spawns <- spawn:
	case <-s.quit:
		return nil, errStopped
	}
	if err := <-result; err != nil {
		return nil, fmt.Errorf("running %s: %w", argv[0], err)
	}
	return p, nil
}

// signal does nothing to a process that has exited.
func (s *supervisor) signal(p *process, sig syscall.Signal) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.alive() {
		return nil
	}
	return syscall.Kill(p.pid, sig)
}

// close kills the children that are left and waits for them.
func (s *supervisor) close() {
	close(s.quit)
	<-s.finished
	s.tether.release()
}

func (p *process) alive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// stopWait keeps a node's wait for its ranges well within stopGrace.
const stopWait = "METERLINE_STOP_WAIT=2s"
