package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
)

// errand runs code that waits for one operation after another, as a coroutine of the simulator. It is a route.Operation, and a settle.Cluster.
type errand struct {
	client *client
	resume func() (time.Duration, bool)
	stop   func()
	// sleep returns false once the errand has been closed.
	sleep         func(until time.Duration) bool
	wake          time.Duration
	done, givenUp bool
}

// runErrand has the client run work, and then call done.
func (c *client) runErrand(limit time.Duration, work func(settle.Cluster), done func()) *errand {
	e := &errand{client: c}
	e.resume, e.stop = iter.Pull(func(sleep func(time.Duration) bool) {
		defer func() {
			// The stack of a coroutine would otherwise be lost.
			if value := recover(); value != nil {
				panic(fmt.Sprintf("%v\n%s", value, debug.Stack()))
			}
		}()
		e.sleep = sleep
		work(e)
	})
	c.w.errands = append(slices.DeleteFunc(c.w.errands, (*errand).Done), e)
	c.run(e, limit, func() {}, done)
	return e
}

func (e *errand) Step(time.Duration) {
	var more bool
	e.wake, more = e.resume()
	e.done = !more
}

func (e *errand) Wake() time.Duration { return e.wake }
func (e *errand) Done() bool          { return e.done }

func (e *errand) Err() error { return nil }

func (e *errand) Close(error) {
	e.done = true
	e.stop()
}

// giveUp fails its present operation at the next step, and all later ones.
func (e *errand) giveUp() { e.givenUp = true }

func (w *world) endErrands() {
	for _, e := range w.errands {
		e.Close(nil)
	}
}

var errErrandEnded = errors.New("the errand was given up")

// await calls poll after each step of op, until it has ended or poll returns false.
func (e *errand) await(op route.Operation, poll func() bool) {
	for !e.done && !e.givenUp {
		if e.client.w.stepOperation(op); !poll() || op.Done() {
			op.Close(nil)
			return
		}
		e.sleep(op.Wake())
	}
	op.Close(errErrandEnded)
}

func (e *errand) Read(request read.Request, each func(*read.Query) bool) *read.Query {
	query := e.client.router.Query(e.client, request)
	e.await(query, func() bool {
		for query.Next() {
			if !each(query) {
				return false
			}
		}
		return true
	})
	return query
}

func (e *errand) Write(points *batch.Builder, prepare func(*write.Write), check func(*write.Write, []write.Check)) error {
	write := e.client.router.Write(e.client, points, cmp.Or(e.client.timeout, writeTimeout))
	prepare(write)
	e.await(write, func() bool {
		for due := write.TakeChecks(); due != nil && !write.Done(); due = write.TakeChecks() {
			check(write, due)
		}
		return true
	})
	return write.Err()
}

func (e *errand) Erase(begin func(*caller.Caller, route.Network, time.Duration) *write.Erase) *write.Erase {
	erase := begin(e.client.router, e.client, writeTimeout)
	e.await(erase, func() bool { return true })
	return erase
}

// settle does what package server does with a leader's jobs. Their calls wait while the machine is paused, and end with its process.
func (m *machine) settle() {
	w, p := m.w, m.process
	for _, job := range m.node.Seats.TakeJobs() {
		var change *turns.Change
		var err error
		c := m.idleSettler()
		c.detains = func(call *route.Call) bool {
			return m.process != p || m.paused || w.holdsUpJobs != nil && w.holdsUpJobs(call)
		}
		c.runErrand(time.Minute, func(cluster settle.Cluster) { change, err = settle.Do(cluster, &job) }, func() {
			w.logf("%s has settled debts %v, or surveyed, for range %s: %v", m, job.Debts, job.Range, err)
			if err == nil && len(job.Debts) > 0 {
				w.counts["debts paid"]++
			}
			if m.process == p {
				m.after(0, func() { m.node.Seats.EndJob(m.clock(), &job, change, err) })
			}
		})
	}
}

// raiseEra does what package server does for the closed ranges that the machine leads.
func (m *machine) raiseEra() {
	if !m.node.Seats.BeginRaise() {
		return
	}
	w, p, c := m.w, m.process, m.idleSettler()
	var era whereabouts.Stamp
	var err error
	c.detains = func(*route.Call) bool { return m.process != p || m.paused || w.holdsUpRaises }
	c.runErrand(time.Minute, func(cluster settle.Cluster) { era, err = settle.RaiseEra(cluster) }, func() {
		w.logf("%s has raised the era to %d: %v", m, era, err)
		if err == nil {
			w.counts["eras raised"]++
		}
		if m.process == p {
			m.after(0, func() { m.node.Seats.EndRaise(m.clock(), era) })
		}
	})
}

func (m *machine) idleSettler() (c *client) {
	p := m.process
	if at := slices.IndexFunc(p.settlers, func(c *client) bool { return !c.busy }); at >= 0 {
		c = p.settlers[at]
	} else {
		c = m.w.newClientOf(m.random)
		p.settlers = append(p.settlers, c)
	}
	c.restartIfStranded()
	return c
}
