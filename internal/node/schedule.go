package node

import (
	"time"

	"meterline/internal/cluster"
)

// Class says how soon a job runs on the node's loop.
type Class int

const (
	// Control is all that carries no points: ticks, heartbeats, votes, acknowledgements, read checks.
	Control Class = iota
	// Entries is log entries, from peers or from the disk.
	Entries
	// Calls is clients' writes.
	Calls
	classes
)

// ClassOf returns the class of an envelope. Bulk messages never share one with others.
func ClassOf(e *Envelope) Class {
	if len(e.Seats) > 0 && e.Seats[0].Bulk() {
		return Entries
	}
	return Control
}

// Job is one input to the node.
type Job struct {
	Class Class
	// Bytes stands for the work that the job causes, most of which falls in the next Flush.
	Bytes int
	Run   func(now time.Duration)
}

// Schedule holds the jobs that wait for the loop, in order within each class. A
// turn takes all control jobs and a bounded amount of data, so a node answers
// its peers within about one turn however much work it has. It is not goroutine-safe.
type Schedule struct {
	waiting [classes][]Job
}

// Add queues a job.
func (s *Schedule) Add(job Job) { s.waiting[job.Class] = append(s.waiting[job.Class], job) }

// Waiting counts the jobs of a class.
func (s *Schedule) Waiting(class Class) int { return len(s.waiting[class]) }

// Empty reports whether no job waits.
func (s *Schedule) Empty() bool { return s.Waiting(Control)+s.Waiting(Entries)+s.Waiting(Calls) == 0 }

// Turn appends the next turn's jobs to turn. room comes from Seats.Room.
func (s *Schedule) Turn(turn []Job, room int) []Job {
	// Each write that a leader takes becomes entries for four followers. With a larger
	// share, writes would be taken on faster than they are finished.
	shares := [classes]int{Control: 1, Entries: room, Calls: room / (cluster.Voters - 1)}
	for class, jobs := range s.waiting {
		taken := 0
		for left := shares[class]; left > 0 && taken < len(jobs); taken++ {
			if Class(class) != Control {
				left -= jobs[taken].Bytes
			}
		}
		turn = append(turn, jobs[:taken]...)
		if clear(jobs[:taken]); taken == len(jobs) {
			s.waiting[class] = jobs[:0]
		} else {
			s.waiting[class] = jobs[taken:]
		}
	}
	return turn
}
