package burstsim

import (
	"strconv"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/node/replica/readcheck"
	"meterline/internal/wire/protocol"
)

const gaugeEvery = 250 * time.Millisecond

const callCost, askCost, lookUpCost = 40 * time.Microsecond, 10 * time.Microsecond, 35 * time.Microsecond

// server stands in for a node. It has the real door and read checks, and makes up its answers.
type server struct {
	*machine
	addr      string
	seats     map[cluster.RangeID]*seat
	wave      *readcheck.Wave
	questions []question
	slowAt    map[string]time.Duration
	alarmAt   time.Duration

	crowd   flow.Crowd[func()]
	throng  flow.Throng[*client]
	spacing bool
}

func (w *world) newServer(number int) *server {
	s := &server{machine: w.newMachine(w.ServerCores), addr: "n" + strconv.Itoa(number), seats: map[cluster.RangeID]*seat{}, slowAt: map[string]time.Duration{}}
	s.wave = readcheck.NewWave(s, w.rand)
	if s.idleAlong(w.Writing); number%4 == 0 { // a gatherer or a courier
		s.idleAlong(w.Writing / 3)
	}
	w.after(w.upTo(gaugeEvery), func() { s.gauge(1) })
	return s
}

func (s *server) gauge(idle float64) {
	s.crowd.SetRoom(s.ServerCores, idle)
	s.spacing = s.throng.Gauge(s.now, s.ServerCores, idle, s.checksWait() || s.queue.Load(s.now, flow.Scan).Congested)
	before := s.busy
	s.after(gaugeEvery, func() { s.gauge((idle + max(1-float64(s.busy-before)/float64(gaugeEvery), 0)) / 2) })
}

func (s *server) checksWait() bool {
	return s.queue.Load(s.now, flow.Check).Congested || s.queue.Load(s.now, flow.Small).Congested
}

func (s *server) serve(x *stream) {
	class := x.call.Class
	if retryAfter := s.queue.Load(s.now, class).For(x.age); retryAfter > 0 && x.call.Method != protocol.MethodFollow && !s.spacing {
		s.step().Refusals++
		x.refuse(retryAfter)
		return
	}
	switch x.call.Method {
	case protocol.MethodLocate:
		request := routetest.Decode[protocol.LocateRequest](x.call.Request)
		x.answer(routetest.Encode(s.locate(request.Key)), 0, false)
	case protocol.MethodFollow:
		s.step().Follows++
		s.follow(x, routetest.Decode[protocol.FollowRequest](x.call.Request))
	default:
		s.step().Scans++
		s.throng.Meet(s.now, x.client)
		x.pause = s.throng.Book(s.now)
		request := routetest.Decode[protocol.ScanRequest](x.call.Request)
		frame, bytes := s.frame(request.Selection)
		scan := func() {
			s.throng.Checked(s.now - x.arrivedAt)
			s.work(class, callCost, func() {
				if x.cancelled {
					return
				}
				s.work(class, time.Duration(bytes), func() { x.answer(frame, bytes, s.queue.Load(s.now, class).Congested) })
			})
		}
		switch {
		case s.seats[request.Range] == nil:
			x.answer(routetest.Encode(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Unavailable}}), 0, false)
		case request.Unchecked:
			scan()
		default:
			s.check(request.Range, scan)
		}
	}
	s.flush()
}

func (s *server) follow(x *stream, request *protocol.FollowRequest) {
	reply := protocol.FollowReply{Results: make([]protocol.FollowResult, len(request.Asks))}
	check := func() {
		left, cost := len(request.Asks), callCost
		for i, ask := range request.Asks {
			if cost += askCost; ask.LookUp {
				reply.Results[i].Points, _ = s.frame(ask.Selection())
				cost += lookUpCost
			}
			s.check(ask.Range, func() {
				if left--; left == 0 {
					s.work(flow.Check, cost, func() { x.answer(routetest.Encode(&reply), 0, s.checksWait()) })
				}
			})
		}
	}
	var first bool
	if !s.throng.Meet(s.now, x.client) && !request.Crowded && !s.checksWait() {
		check()
	} else if x.pause, first = s.crowd.Join(s.now, check); first {
		s.after(s.crowd.ReleaseAt()-s.now, func() {
			for _, check := range s.crowd.Release(s.now) {
				check()
			}
			s.flush()
		})
	}
}

// write takes a range's piece of a wave through its leader's door to two other seats, and back.
func (s *server) write(r *cluster.Route, refusals int, done func()) {
	leader := s.byAddr[r.Seats[0].Node.Addr]
	s.send(leader.machine, 0, func() {
		if retryAfter := leader.queue.Load(s.now, flow.Write).For(flow.Memory); retryAfter > 0 {
			leader.send(s.machine, 0, func() {
				s.after(flow.Backoff(2*retryAfter, refusals, s.rand.Float64()), func() { s.write(r, refusals+1, done) })
			})
			return
		}
		leader.work(flow.Write, callCost, func() {
			left := cluster.Quorum - 1
			for _, seat := range r.Seats[1:cluster.Quorum] {
				follower := s.byAddr[seat.Node.Addr]
				leader.send(follower.machine, 0, func() {
					follower.send(leader.machine, 0, func() {
						if left--; left == 0 {
							leader.send(s.machine, 0, done)
						}
					})
				})
			}
		})
	})
}
