package sim

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"meterline/internal/base/flow"
	operating "meterline/internal/caller/admin"
	"meterline/internal/caller/backup"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// Packages admin and backup wait on goroutines and timers, so no errand can run them. Inside a synctest bubble they can run unchanged:
// each process gets a real transport.Server on pipes, which hands its calls to the world, and the bubble's clock follows the world's.
// Go still orders the goroutines, so a seed decides what is done to such a cluster, but not the timing.

// portsEvery is how often the world lets the goroutines catch up.
const portsEvery = 2 * time.Millisecond

// site is a world that real clients can reach.
type site struct {
	*world
	// epoch is the bubble's time when the world's was zero.
	epoch time.Time
	addrs []string

	mu    sync.Mutex
	ports map[string]*port
	// arrived is the work that calls have left for the world.
	arrived []func()
}

// keepTimeOfDay is for before the founding.
func (w *world) keepTimeOfDay() *site {
	s := &site{world: w, epoch: time.Now().Add(-w.now), ports: map[string]*port{}}
	w.shape.interval, w.admin = 2*w.shape.think, &admin{gain: time.Duration(s.epoch.UnixNano())}
	return s
}

func (s *site) open() {
	s.addrs = s.seeds()
	s.attend()
}

func (s *site) attend() {
	s.after(portsEvery, s.attend)
	for _, m := range s.machines {
		s.followProcess(m)
	}
	time.Sleep(time.Until(s.epoch.Add(s.now)))
	synctest.Wait()
	s.mu.Lock()
	arrived := s.arrived
	s.arrived = nil
	s.mu.Unlock()
	for _, work := range arrived {
		work()
	}
}

func (s *site) enqueue(work func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrived = append(s.arrived, work)
}

func (s *site) close() {
	for _, m := range s.machines {
		m.process = nil
		s.followProcess(m)
	}
}

// wait runs the world until work has returned on a goroutine of its own.
func (s *site) wait(limit time.Duration, work func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		work(ctx)
	}()
	if !s.runUntil(limit, func() bool { return ctx.Err() != nil }) {
		s.failf("a client's call never ended")
	}
}

func (s *site) newRemote() *remote.Cluster {
	return remote.New(route.Config{Seeds: s.addrs}, transport.NewPoolFor(transport.Security{Connect: s.connect}, s.addrs), 30*time.Second)
}

func (s *site) connect(_ context.Context, _, addr string) (net.Conn, error) {
	s.mu.Lock()
	p := s.ports[addr]
	s.mu.Unlock()
	if p == nil {
		return nil, errConnection
	}
	near, far := net.Pipe()
	select {
	case p.dialled <- far:
		return near, nil
	case <-p.closed.Done():
		return nil, errConnection
	}
}

// port is one process's net.Listener and server.
type port struct {
	site    *site
	machine *machine
	process *process
	member  *transport.Member
	server  *transport.Server
	dialled chan net.Conn
	closed  context.Context
	close   context.CancelFunc
}

func (s *site) followProcess(m *machine) {
	p := s.ports[m.self.Addr]
	if p != nil && p.process != m.process {
		_ = p.server.Close() // pipes cannot fail to
		p.close()
		p = nil
	}
	if p == nil && m.process != nil {
		p = &port{site: s, machine: m, process: m.process, member: transport.NewMember(func(error) {}), dialled: make(chan net.Conn)}
		p.closed, p.close = context.WithCancel(context.Background())
		p.server = transport.NewServer(transport.ServerConfig{Security: transport.Security{Member: p.member}, Calls: p.handle, Logger: s.logger(m.self.Name)})
		go func() { _ = p.server.Serve(p) }()
	}
	if p != nil && m.node.Settings().ID != "" {
		p.member.RaiseVersion(m.node.Version())
		p.member.Set(m.node.Settings().ID, lineage.Line{At: 1}) // a client takes the version only from a node that has a lineage
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ports[m.self.Addr] = p
}

func (p *port) Addr() net.Addr { return new(net.TCPAddr) }

func (p *port) Close() error {
	p.close()
	return nil
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialled:
		return conn, nil
	case <-p.closed.Done():
		return nil, net.ErrClosed
	}
}

func (p *port) handle(ctx context.Context, method uint8, request []byte, reply *transport.Reply) error {
	if method == protocol.MethodBackup || method == protocol.MethodRestore {
		return p.doBackupTask(ctx, request, reply)
	}
	const mostFrames = 1024
	s, frames := p.site, make(chan []byte, mostFrames)
	x := &exchange{w: s.world, method: method, request: slices.Clone(request), class: reply.Class}
	x.fail = func(route.Failure) { close(frames) }
	x.busy = func(time.Duration) { x.broken(route.Busy) }
	x.deliver = func(frame []byte, _ flow.Report) {
		if len(frames) == mostFrames {
			s.failf("a caller is %d frames behind", mostFrames)
		}
		frames <- frame
	}
	deadline, given := reply.Deadline()
	if !given {
		deadline = time.Now().Add(time.Minute)
	}
	x.deadline = deadline.Sub(s.epoch)
	s.enqueue(func() { p.take(x) })
	defer s.enqueue(func() { x.closed = true })
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case frame, ok := <-frames:
			if !ok {
				return errConnection
			} else if isLastFrame(method, frame) {
				return reply.Finish(frame)
			} else if err := reply.Send(frame); err != nil {
				return err
			}
		}
	}
}

func isLastFrame(method protocol.Method, frame []byte) bool {
	var header protocol.ScanFrame
	if method != protocol.MethodScan && method != protocol.MethodLookUp {
		return true
	}
	_, err := header.UnmarshalMsg(frame)
	return header.Last || err != nil
}

// take answers an operator's calls as package server does, and leaves the rest to the simulated network.
func (p *port) take(x *exchange) {
	m := p.machine
	onLoop := func(answer func()) { m.after(m.w.latency(), func() { m.post(node.Control, 0, answer) }) }
	switch x.method {
	case protocol.MethodHello:
		onLoop(func() {
			x.answer(&protocol.HelloReply{Node: m.self, Settings: m.node.Settings(), Unjoined: m.node.Unjoined(), Time: m.wallClock()})
		})
	case protocol.MethodStatus:
		onLoop(func() { x.answer(new(m.node.Status())) })
	case protocol.MethodRoster:
		var request protocol.RosterRequest
		m.decode(x, &request)
		onLoop(func() { x.answer(new(m.node.Roster(&request))) })
	case protocol.MethodUpgrade:
		var request protocol.UpgradeRequest
		m.decode(x, &request)
		m.w.finishOrdered = true
		onLoop(func() { x.answer(new(m.node.FinishUpgrade(&request))) })
	case protocol.MethodForget:
		var request protocol.ForgetRequest
		m.decode(x, &request)
		onLoop(func() {
			m.w.noteRefounding(request.Refound)
			m.node.Forget(m.clock(), &request)
			x.answer(new(protocol.Fault))
		})
	case protocol.MethodResent:
		var request protocol.ResentRequest
		m.decode(x, &request)
		onLoop(func() {
			m.node.Seats.Resent(m.clock(), &request)
			x.answer(new(protocol.Fault))
		})
	default:
		m.w.call(m.self.Addr, x)
	}
}

// doBackupTask works through a client of the node's own, and ends with its process.
func (p *port) doBackupTask(ctx context.Context, request []byte, reply *transport.Reply) error {
	var task backup.Task
	if _, err := task.UnmarshalMsg(request); err != nil {
		return err
	}
	own, outcome := p.site.newRemote(), make(chan []byte)
	defer own.Close()
	go func() {
		outcome <- backup.EncodeOutcome((&backup.Worker{Points: operating.New(own).BackupPoints(p.machine.self.Addr)}).Do(ctx, task))
	}()
	for {
		select {
		case frame := <-outcome:
			return reply.Finish(frame)
		case <-time.After(backup.Beat):
			_ = reply.Send([]byte(backup.Waiting)) // ctx ends if the caller has gone
		}
	}
}
