package testbed

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"meterline/internal/app/localcluster"
)

// signalDelay is ample for every thread of a process to have obeyed SIGSTOP.
const signalDelay = 200 * time.Millisecond

// node is one meterline process and its disk.
type node struct {
	addr string
	// disk holds the data folder. If small, it is a file system of its own, which can be filled.
	disk  string
	small bool
	// The command line is the wrapper, if any, the program and its arguments.
	wrapper, args []string
	program       string
	// process is nil while the node is down.
	process *localcluster.Program
}

func (n *node) data() string { return filepath.Join(n.disk, "data") }

func (n *node) start(flags ...string) (err error) {
	n.process, err = localcluster.StartProgram(slices.Concat(n.wrapper, []string{n.program}, n.args, flags), n.disk+".log")
	return err
}

func (n *node) pause() error  { return syscall.Kill(n.process.PID(), syscall.SIGSTOP) }
func (n *node) resume() error { return syscall.Kill(n.process.PID(), syscall.SIGCONT) }

// shoot sends SIGKILL without waiting, so that several nodes can die at once. reap must follow.
func (n *node) shoot() error { return syscall.Kill(n.process.PID(), syscall.SIGKILL) }

func (n *node) reap() error {
	_ = n.terminate() // It can only report the signal that we sent.
	return nil
}

func (n *node) terminate() error {
	process := n.process
	if n.process = nil; process == nil {
		return nil
	}
	return process.Stop()
}

func (n *node) wipe() error { return os.RemoveAll(n.data()) }

// backUp copies the data as it is at one instant, like a snapshot of a volume.
func (n *node) backUp() error {
	if err := n.pause(); err != nil {
		return err
	}
	time.Sleep(signalDelay)
	return errors.Join(n.copyData(), n.resume())
}

func (n *node) copyData() error { return os.CopyFS(n.disk+".backup", os.DirFS(n.data())) }

func (n *node) restore() error {
	return errors.Join(n.wipe(), os.CopyFS(n.data(), os.DirFS(n.disk+".backup")), os.RemoveAll(n.disk+".backup"))
}

// fill takes all the space that is left on a small disk.
func (n *node) fill() error {
	file, err := os.OpenFile(filepath.Join(n.disk, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

func (n *node) free() error { return os.Remove(filepath.Join(n.disk, "filler")) }

// each does the steps in turn, each to all of the nodes.
func each(nodes []*node, steps ...func(*node) error) error {
	for _, step := range steps {
		for _, n := range nodes {
			if err := step(n); err != nil {
				return err
			}
		}
	}
	return nil
}

func kill(nodes []*node) error { return each(nodes, (*node).shoot, (*node).reap) }

func addrs(nodes []*node) []string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.addr)
	}
	return list
}
