package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"time"
)

const (
	// stopGrace is how long a process may take to hand over and exit before it is killed.
	stopGrace = 10 * time.Second
	// The end of a dead process's log is reported, up to both these limits.
	tailBytes, tailLines = 8 << 10, 30
)

// Program is a lone server that, like a node, never outlives this process.
type Program struct {
	supervisor *supervisor
	process    *process
}

// StartProgram runs the program at argv[0], appending its output to the file at logPath.
func StartProgram(argv []string, logPath string) (*Program, error) {
	t, err := newTether()
	if err != nil {
		return nil, err
	}
	p := &Program{supervisor: newSupervisor(t)}
	if p.process, err = p.supervisor.start(argv, os.Environ(), logPath); err != nil {
		p.supervisor.close()
		return nil, err
	}
	return p, nil
}

// PID returns the process id.
func (p *Program) PID() int { return p.process.pid }

// Failure reports that the program has exited, with the end of its log.
func (p *Program) Failure() error { return p.process.failure() }

// Stop terminates the program and waits for it. It must be called exactly once.
func (p *Program) Stop() error {
	defer p.supervisor.close()
	return p.supervisor.terminate(p.process)
}

func (s *supervisor) kill(p *process) error {
	if err := s.signal(p, syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}

func (s *supervisor) terminate(p *process) error {
	if err := errors.Join(s.signal(p, syscall.SIGTERM), s.signal(p, syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.exited:
		return nil
	case <-time.After(stopGrace):
		return errors.Join(fmt.Errorf("process %d did not stop within %v and was killed", p.pid, stopGrace), s.kill(p))
	}
}

// failure says how a process ended, if it has.
func (p *process) failure() error {
	if p.alive() {
		return nil
	}
	fate := fmt.Sprintf("exited with status %d", p.status.ExitStatus())
	if p.status.Signaled() {
		fate = "was ended by a signal: " + p.status.Signal().String()
	}
	return fmt.Errorf("%s; %s ends:\n%s", fate, p.log, tail(p.log, p.logStart))
}

func tail(path string, from int64) string {
	log, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	size, _ := log.Seek(0, io.SeekEnd)
	text, _ := io.ReadAll(io.NewSectionReader(log, max(from, size-tailBytes), tailBytes))
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-tailLines):], "\n")
}
