// Package flow is all of Meterline's overload control. It does no I/O, reads no
// clock and takes no lock, so servers, clients and the simulator run the same code.
//
// Each request is let in once, by its Entrance, and its priority is then its class and its age. A node keeps
// the work that awaits a core in a Queue, and answers "busy" to the youngest while that stands. A client keeps a
// Window for each node, which narrows when the node is busy or answers come late, so that the excess waits in the
// client and costs the node nothing. That wait narrows the Entrance. A Budget bounds the calls that trouble would add.
// docs/internals/architecture.md explains how the parts work together.
package flow

import "time"

// Class is a kind of work. Classes queue apart, so that a flood of one delays the others little.
type Class uint8

// The classes.
const (
	// Write saves points.
	Write Class = iota
	// Small is a search, or a scan that is likely to be short.
	Small
	// Scan is any other beginning of an answer.
	Scan
	// Bulk is the rest of a long answer, and copies of history.
	Bulk
	// Handshake opens a client's connection.
	Handshake
	// Check brings many of a client's copies up to date. None is refused, so in a shared queue their backlog would get scans refused.
	Check
	// Classes is how many there are.
	Classes
)

var classNames = [Classes]string{"write", "small", "scan", "bulk", "handshake", "check"}

func (c Class) String() string { return classNames[c] }

// shares are the classes' parts of a node's cores, when all want more. Writes go first: one that fails comes again, and a query that
// fails does not. Reads keep a sixth, so that a flood of writes slows them and does not stop them.
var shares = [Classes]time.Duration{Write: 96, Small: 8, Scan: 4, Bulk: 1, Handshake: 8, Check: 8}

const (
	// QueueTarget is how long work may wait for a core before its clients are asked to slow down. At twice that, more is refused.
	QueueTarget = 25 * time.Millisecond
	// Late is a wait that only a queue explains.
	Late = 100 * time.Millisecond
	// Silence is how long a node may leave calls unanswered before a client acts without regard to its Budget.
	Silence = 200 * time.Millisecond
	// Memory is how long a sign of overload counts.
	Memory = time.Second
	// MaxPause bounds a Backoff.
	MaxPause = 500 * time.Millisecond
	// ShortWork is the time at a core after which a request is no longer Small.
	ShortWork = 5 * time.Millisecond
	// LongWork is that after which it is Bulk.
	LongWork = 100 * time.Millisecond
	// Few may always wait, since one long wait may show only that a process was held up.
	Few = 64
	// ShortLine is the longest that a hurried Ticket joins.
	ShortLine = Few / 4

	// A Window begins at firstWidth, and never narrows below minWidth.
	minWidth, firstWidth = 4, 128
	// Every first call earns a tenth of an extra one, and up to maxSaved of those are kept.
	callsPerExtra, maxSaved = 10, 64
	// minBacklog is the bytes of writes that a node takes on however slow they are.
	minBacklog = 512 << 10
)

// Report comes with each answer.
type Report struct {
	// Explained is the part of the wait that was spent in the node, or on purpose. The rest is distance, and queues on the way.
	Explained time.Duration
	// Congested is from the node's Load.
	Congested bool
	// Pause is how long after this call the client should send the node no other of its kind. See Crowd and Throng.
	Pause time.Duration
}

// Backoff returns the pause after so many failures. It doubles from base, and
// chance, in [0, 1), spreads it over its upper half.
func Backoff(base time.Duration, failures int, chance float64) time.Duration {
	pause := min(base<<min(failures, 16), MaxPause)
	return pause/2 + time.Duration(chance*float64(pause/2))
}

// Budget bounds a client's hedges and repeated tries to a share of its first calls. The zero value is full.
type Budget struct{ debt int }

// Earn notes a first call.
func (b *Budget) Earn() { b.debt = max(b.debt-1, 0) }

// Spend reports whether an extra call may be made, and if so pays for it.
func (b *Budget) Spend() bool {
	if b.debt > (maxSaved-1)*callsPerExtra {
		return false
	}
	b.debt += callsPerExtra
	return true
}

// Percentile follows a percentile of waits by small steps, so that a few outliers hardly move it.
type Percentile struct {
	// Value is the estimate, which stays between Least and Most.
	Value, Least, Most time.Duration
	// OneIn is how many waits there are for each that is longer than Value.
	OneIn time.Duration
}

// Observe takes in one wait.
func (p *Percentile) Observe(wait time.Duration) {
	step := p.Value / 8
	if wait <= p.Value {
		step /= 1 - p.OneIn
	}
	p.Value = min(max(p.Value+step, p.Least), p.Most)
}

// meter measures an amount a second. It falls slowly, so that a pause is not taken for the pace.
type meter struct {
	period        time.Duration
	current, past float64
}

const meterPeriod = Memory / 4

func (m *meter) add(now time.Duration, amount float64) {
	if passed := now/meterPeriod - m.period; passed > 0 {
		m.period, m.current, m.past = now/meterPeriod, 0, max(m.current, m.past*0.7)
	}
	m.current += amount
}

// timeFor returns how long the amount would take.
func (m *meter) timeFor(amount float64) time.Duration {
	return time.Duration(amount / max(m.current, m.past, 1) * float64(meterPeriod))
}
