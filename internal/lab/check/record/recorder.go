// Package record puts load on a cluster, through the Go client and through
// HTTP, and records every call with what came back. It judges nothing.
package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/lab/check/history"
	"meterline/internal/sql/syntax"
)

const (
	callTimeout  = 6 * time.Second
	auditTimeout = 2 * time.Minute
	// maxInFlight bounds writes, and reads likewise. Below it, calls start on schedule however many are stuck.
	maxInFlight   = 1024
	nativeClients = 8
	auditors      = 4
	layoutPeriod  = time.Second
	maxErrorBytes = 600
	// layoutPausePerRange keeps the listings of a large cluster from filling the record.
	layoutPausePerRange = time.Millisecond
)

// Config describes the load.
type Config struct {
	// Addrs are the nodes of a cluster that holds no points yet, unless there is a Prefix.
	Addrs []string
	// Gateway, if set, is the address of a `meterline gateway`, which gets a quarter more calls.
	Gateway string
	// Prefix lets the record share a cluster with other data, which must
	// have no feeder or meter that begins with it.
	Prefix string
	// Credentials is a client folder with the rights to read and write, or empty.
	Credentials                     string
	Seed                            uint64
	WritesPerSecond, ReadsPerSecond int
	// Erase adds deletes, and a retention that comes and goes. That reaches all the cluster's points.
	Erase bool
	// Billing, if set, replaces the load with that of a billing run, with these ids.
	Billing history.IDs
}

// Recorder makes calls and adds them to a record.
type Recorder struct {
	config   Config
	out      *history.Writer
	workload *workload
	// fleet is nil unless this is a billing run.
	fleet *fleet
	// Hasty requests have connections of their own, since net/http can hand one
	// request's cancellation to the next request on the same connection.
	web, hastyWeb       *web
	clients, scatterers []*client.Client
	nodes               atomic.Pointer[[]string]
	lastID              atomic.Int64
}

// New prepares a recorder. It does not dial.
func New(config Config, out *history.Writer) (*Recorder, error) {
	if config.WritesPerSecond <= 0 || config.ReadsPerSecond <= 0 || len(config.Addrs) == 0 {
		return nil, errors.New("a recording needs addresses, and positive rates of writes and reads")
	}
	if config.Erase && config.Prefix != "" {
		return nil, errors.New("a retention would reach the other data of a shared cluster")
	}
	r := &Recorder{config: config, out: out, workload: newWorkload(config.Seed, config.Prefix)}
	if config.Billing != "" {
		if config.Erase || config.Prefix != "" || config.Billing != history.Unique && config.Billing != history.Undeclared {
			return nil, fmt.Errorf("a billing run has %s or %s ids, no retention, and a cluster to itself", history.Unique, history.Undeclared)
		}
		r.fleet, out.Billing = newFleet(config.Seed), config.Billing
	}
	r.SetNodes(config.Addrs)
	syntax.Load()
	var err error
	if r.web, err = newWeb(config.Credentials); err != nil {
		return nil, err
	}
	if r.hastyWeb, err = newWeb(config.Credentials); err != nil {
		return nil, err
	}
	for range nativeClients {
		c, err := r.newClient()
		if err != nil {
			return nil, err
		}
		r.clients = append(r.clients, c)
	}
	for range scatterers {
		c, err := client.New(client.Config{Addrs: config.Addrs, Credentials: config.Credentials, GatherFrom: 1})
		if err != nil {
			return nil, err
		}
		r.scatterers = append(r.scatterers, c)
	}
	return r, nil
}

// Close drops all connections.
func (r *Recorder) Close() {
	for _, c := range slices.Concat(r.clients, r.scatterers) {
		c.Close()
	}
	r.web.client.CloseIdleConnections()
	r.hastyWeb.client.CloseIdleConnections()
}

// SetNodes names the nodes that take HTTP requests and greet new clients from now on.
func (r *Recorder) SetNodes(addrs []string) { r.nodes.Store(&addrs) }

// Ready returns nil if a node says that the next may be restarted.
func (r *Recorder) Ready(ctx context.Context, addr string) error {
	_, _, err := r.web.do(ctx, http.MethodGet, addr, "/ready", nil)
	return err
}

func (r *Recorder) newClient() (*client.Client, error) {
	return client.New(client.Config{Addrs: *r.nodes.Load(), Credentials: r.config.Credentials})
}

func (r *Recorder) anyClient() native { return native{client: r.clients[rand.IntN(len(r.clients))]} }

// Load makes calls until the context ends, and then waits for those in flight.
func (r *Recorder) Load(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { r.watchLayout(ctx) })
	writes, reads := float64(r.config.WritesPerSecond), float64(r.config.ReadsPerSecond)
	each := func(perSecond float64, call func(now time.Duration)) {
		loops.Go(func() { pace(ctx, perSecond, func() { call(r.out.Elapsed()) }) })
	}
	if r.fleet != nil {
		each(writes/20, r.changeMeters)
		each(reads/20, func(time.Duration) { r.askForBills(r.fleet.metersQuery(r.fleet.someMeters()), 0) })
		each(reads/100, func(time.Duration) { r.askForBills(r.fleet.feederQuery(), 0) })
		each(reads/400, func(time.Duration) { r.askForBills(r.fleet.wholeQuery(), longTimeout) })
		return
	}
	each(writes, func(now time.Duration) { r.write(r.workload.nextWrite(now), nil) })
	each(reads, func(now time.Duration) { r.read(r.workload.nextQuery(now), 0, nil) })
	each(max(reads/8, leastCrowd), func(now time.Duration) { r.read(r.workload.crowdQuery(now), 0, nil) })
	each(writes/100, r.volley)
	each(writes/50, r.scatter)
	each(writes/100, func(time.Duration) { r.write(r.workload.archiveWrite(), nil) })
	each(reads/25, func(now time.Duration) { r.read(r.workload.archiveQuery(now), 0, nil) })
	each(writes/4, func(now time.Duration) { r.write(r.workload.liveWrite(now), nil) })
	each(max(reads/3, leastFollowed), func(now time.Duration) { r.read(r.workload.liveQuery(now), 0, r.follower()) })
	each(writes/100, r.writeRegister)
	each(reads/40, func(time.Duration) { r.read(r.workload.figureQuery(r.workload.someRegister()), 0, nil) })
	each(reads/40, func(now time.Duration) { r.read(r.workload.latestQuery(now), 0, nil) })
	each(reads/10, r.askInSQL)
	if r.config.Gateway != "" {
		via := seatless{r.web}
		each(writes/4, func(now time.Duration) { r.write(r.workload.nextWrite(now), via) })
		each(reads/8, func(now time.Duration) { r.read(r.workload.nextQuery(now), 0, via) })
		each(reads/8, func(now time.Duration) { r.read(r.workload.liveQuery(now), 0, via) })
	}
	if r.config.Erase {
		each(deletesPerSecond, r.delete)
		loops.Go(func() { r.toggleRetention(ctx) })
	}
}

// Audit reads everything back, by feeder and by meter.
func (r *Recorder) Audit() {
	queries := make(chan history.Query)
	var readers sync.WaitGroup
	for range auditors {
		readers.Go(func() {
			for q := range queries {
				r.read(q, auditTimeout, nil)
			}
		})
	}
	audit := r.workload.audit
	if r.fleet != nil {
		audit = r.fleet.audit
	}
	for _, q := range audit() {
		queries <- q
	}
	close(queries)
	readers.Wait()
}

func pace(ctx context.Context, perSecond float64, call func()) {
	var calls sync.WaitGroup
	defer calls.Wait()
	slots := make(chan struct{}, maxInFlight)
	ticker := time.NewTicker(time.Duration(float64(time.Second) / perSecond))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		select {
		case slots <- struct{}{}:
			calls.Go(func() {
				call()
				<-slots
			})
		default:
		}
	}
}

// volley sends several wide writes at once through one client, which may then bundle them.
func (r *Recorder) volley(now time.Duration) {
	var writes sync.WaitGroup
	via := r.anyClient()
	for _, runs := range r.workload.volley(now) {
		writes.Go(func() { r.write(runs, via) })
	}
	writes.Wait()
}

func (r *Recorder) write(runs []history.Run, via caller) history.Outcome {
	w := &history.Write{Runs: runs}
	w.Outcome = history.Refused
	r.call(&w.Call, 0, via, func(ctx context.Context, via caller) error { return via.write(ctx, w) })
	r.out.Writes.Add(w)
	return w.Outcome
}

func (r *Recorder) read(q history.Query, timeout time.Duration, via caller) {
	read := &history.Read{Query: q}
	read.Outcome = history.Failed
	r.call(&read.Call, timeout, via, func(ctx context.Context, via caller) error { return via.read(ctx, read) })
	r.out.Reads.Add(read)
}

// call picks a deadline and a way in, where none is given, and times the call.
func (r *Recorder) call(c *history.Call, timeout time.Duration, via caller, do func(context.Context, caller) error) {
	if timeout == 0 {
		timeout = callTimeout
		// A caller that gives up in mid-flight makes refusals and unknown outcomes race with commits.
		if c.Hasty = rand.IntN(20) == 0; c.Hasty {
			timeout = rand.N(time.Duration(1+rand.IntN(20)) * time.Millisecond)
		}
	}
	given := via != nil
	if !given {
		via = r.anyClient()
	}
	switch n := rand.IntN(100); {
	case via == firstGateway{r.web}:
		if c.Gateway = (*r.nodes.Load())[0]; c.Hasty {
			via = r.hastyWeb
		}
	case via == seatless{r.web}:
		if c.Gateway, c.Seatless = r.config.Gateway, true; c.Hasty {
			via = r.hastyWeb
		}
	case given:
	case n < 40:
		nodes := *r.nodes.Load()
		via, c.Gateway = r.web, nodes[rand.IntN(len(nodes))]
		if c.Hasty {
			via = r.hastyWeb
		}
	case n < 42:
		via = native{client: r.clients[0], stall: rand.N(time.Second)}
	case n < 43: // a newcomer, who has to search the tree
		if fresh, err := r.newClient(); err == nil {
			defer fresh.Close()
			via = native{client: fresh}
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.ID, c.Start = r.lastID.Add(1), r.out.Elapsed()
	err := do(ctx, via)
	c.End = r.out.Elapsed()
	if err != nil {
		c.Error = fmt.Sprintf("%.*s", maxErrorBytes, err)
	}
}

// watchLayout records every listing in which all ranges answered for themselves.
func (r *Recorder) watchLayout(ctx context.Context) {
	for {
		pause := layoutPeriod
		if layout, ok := r.listRanges(ctx); ok {
			r.out.Layouts.Add(layout)
			pause = max(pause, time.Duration(len(layout.Ranges))*layoutPausePerRange)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

func (r *Recorder) listRanges(ctx context.Context) (*history.Layout, bool) {
	layout := &history.Layout{Start: r.out.Elapsed()}
	ranges, err := r.clients[1].Ranges(ctx)
	layout.End = r.out.Elapsed()
	for _, listed := range ranges {
		if listed.Silent {
			return nil, false
		}
		out := history.Range{ID: listed.ID, Interval: history.Interval{From: listed.From, To: listed.To}}
		for _, seat := range listed.Seats {
			out.Seats = append(out.Seats, seat.Node.Addr)
		}
		layout.Ranges = append(layout.Ranges, out)
	}
	return layout, err == nil
}
