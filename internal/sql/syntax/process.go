package syntax

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"os/exec"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"meterline/internal/sql/sqlerr"
)

// limits are those of a text: of its chains, and of the time, memory and tree that it makes of a child.
type limits struct {
	Chain            int
	CPU              time.Duration
	Bytes, TreeBytes int
}

func (l limits) passed() *sqlerr.Error {
	return sqlerr.New(sqlerr.TooComplex, "parsing the statement takes more than the limit of %v, of %d MiB, or of %d MiB for its tree", l.CPU, l.Bytes>>20, l.TreeBytes>>20)
}

// patience ends a child that is stopped, or whose use the system does not tell.
const patience = time.Minute

var errSilent = errors.New("it does not answer")

// process is a child, as its parent sees it. After any error it is gone.
type process struct {
	command *exec.Cmd
	to      *gob.Encoder
	from    *gob.Decoder
	life    context.Context
	kill    context.CancelCauseFunc
	// firstBytes is its memory once it was ready.
	firstBytes int
	// worn says that it has kept so much memory that a sound text might be blamed for passing the limit.
	worn bool
}

// starting lets one child at a time have the memory that compiling takes.
var starting sync.Mutex

func start() (*process, error) {
	starting.Lock()
	defer starting.Unlock()
	path, attributes, err := thisProgram()
	if err != nil {
		return nil, err
	}
	p := new(process)
	p.life, p.kill = context.WithCancelCause(context.Background())
	p.command = exec.CommandContext(p.life, path)
	p.command.Args, p.command.Env, p.command.SysProcAttr = []string{childName}, []string{}, attributes
	in, inErr := p.command.StdinPipe()
	out, outErr := p.command.StdoutPipe()
	if err := cmp.Or(inErr, outErr, p.command.Start()); err != nil {
		return nil, p.end(err)
	}
	p.to, p.from = gob.NewEncoder(in), gob.NewDecoder(out)
	defer time.AfterFunc(2*patience, func() { p.kill(errSilent) }).Stop()
	if err := p.from.Decode(new(reply)); err != nil {
		return nil, p.end(err)
	}
	_, p.firstBytes = p.usage()
	return p, nil
}

func (p *process) ask(r request) (answer reply, err error) {
	asking, answered := context.WithCancel(p.life)
	watch := time.AfterFunc(pollTime, func() { p.watch(asking, r.Limits) })
	if err = p.to.Encode(r); err == nil {
		err = p.from.Decode(&answer)
	}
	if !watch.Stop() {
		_, bytes := p.usage()
		p.worn = bytes-p.firstBytes > r.Limits.Bytes*2/3
	}
	if answered(); err != nil || p.life.Err() != nil {
		return reply{}, p.end(err)
	}
	return answer, nil
}

const pollTime = 20 * time.Millisecond

// watch goes by the child's time at a core, so that a busy machine gets no statement refused.
func (p *process) watch(asking context.Context, l limits) {
	before, _ := p.usage()
	for range patience / pollTime {
		time.Sleep(pollTime)
		if cpu, bytes := p.usage(); asking.Err() != nil {
			return
		} else if cpu-before > l.CPU || bytes-p.firstBytes > l.Bytes {
			p.kill(l.passed())
			return
		}
	}
	p.kill(errSilent)
}

// usage returns zeros where there is no /proc.
func (p *process) usage() (cpu time.Duration, bytes int) {
	if found, err := procfs.NewProc(p.command.Process.Pid); err == nil {
		if stat, err := found.Stat(); err == nil {
			return time.Duration(stat.CPUTime() * float64(time.Second)), stat.ResidentMemory()
		}
	}
	return 0, 0
}

// end returns the first cause.
func (p *process) end(cause error) error {
	p.kill(cause)
	_ = p.command.Wait() // it was killed, or never began
	return context.Cause(p.life)
}
