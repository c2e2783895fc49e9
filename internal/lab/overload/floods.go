package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/lab/bench/target"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// flood offers multiples of capacity, with half of capacity before and after each.
func (s *site) flood(ctx context.Context) error {
	u, err := s.newUsers(s.Via, s.entrances)
	if err != nil {
		return err
	}
	writeShare := map[string]float64{"reads": 0, "writes": 1, "both": 0.5}[s.Load]
	reads, writes := s.stream("reads", u.read), s.stream("writes", u.write)
	connections := s.stream("connections", nil)
	if h, ok := u.writer.(*target.HTTP); ok {
		h.OnConnect(func() { connections.note(outcome{ended: s.now()}, nil) })
	}
	shares := map[*stream]float64{reads: 1 - writeShare, writes: writeShare}
	peak := s.capacity(ctx, func(ctx context.Context) error {
		if rand.Float64() < writeShare {
			return u.write(ctx)
		}
		return u.read(ctx)
	})
	s.say("%s through %s: closed loops get %.0f a second", s.Load, s.Via, peak)
	var streams []*stream
	for _, each := range []*stream{reads, writes} {
		if shares[each] > 0 {
			streams = append(streams, each)
		}
	}
	offer := func(times float64, during span) span {
		var offering sync.WaitGroup
		for _, each := range streams {
			offering.Go(func() { each.offer(ctx, times*peak*shares[each], during) })
		}
		offering.Wait()
		return during
	}
	judgeLeaders, stopProbes := s.watchLeaders(ctx), s.probeDoors(ctx)
	collectors, err := s.newUsers(s.Via, s.entrances)
	if err != nil {
		return err
	}
	collectors.retries = 0 // so that every failure shows
	if h, ok := collectors.writer.(*target.HTTP); ok && s.Reconnect != nil {
		h.Reconnect(s.Reconnect)
	}
	steady, whole := s.stream("other writes", collectors.write), s.soon().next(s.Phase/2*time.Duration(1+3*len(s.Times)))
	if s.Beside > 0 {
		s.requests.Go(func() { steady.offer(ctx, s.Beside, whole) })
	}
	phases := []span{offer(0.5, s.soon().next(s.Phase/2))}
	var refusals [][]time.Duration
	for _, times := range s.Times {
		high := offer(times, phases[len(phases)-1].next(s.Phase))
		phases, refusals = append(phases, high, offer(0.5, high.next(s.Phase/2))), append(refusals, s.refusals.take())
	}
	stopProbes()
	s.requests.Wait()

	usual := flow.Late
	for _, each := range streams {
		usual = max(usual, s.show("half", each, phases[0]).p99)
	}
	// Deeper queues batch better, so an overload may serve more than closed loops did.
	best := peak
	for _, phase := range phases {
		best = max(best, reads.in(phase).served+writes.in(phase).served)
	}
	for i, times := range s.Times {
		name, high, low := fmt.Sprint(times, " times"), phases[2*i+1], phases[2*i+2]
		var offered, served float64
		var recovery time.Duration
		for _, each := range streams {
			f := s.show(name, each, high)
			offered, served, recovery = offered+f.offered, served+f.served, max(recovery, each.normalAfter(low, usual))
			s.show("half again", each, low)
		}
		settled := span{(high.from + high.to) / 2, high.to}
		s.say("  %s: its second half served %.0f%% of peak, with %.0f new connections a second; the whole had %.0f", name,
			100*(reads.in(settled).served+writes.in(settled).served)/best, connections.in(settled).served, connections.in(high).served)
		s.judge(name+": offered by the driver", fmt.Sprintf("%.1f times", offered/peak), "within a tenth", offered >= 0.9*times*peak)
		s.judge(name+": served", fmt.Sprintf("%.0f%% of peak", 100*served/best), "at least 90%", served >= 0.9*best)
		s.atMost(fmt.Sprintf("%s: p99 of %d refusals", name, len(refusals[i])), percentile(refusals[i], 99), 100*time.Millisecond)
		s.atMost(name+": back at half, normal after", recovery, 2*time.Second)
	}
	if s.Beside > 0 {
		f := s.show("all along", steady, whole)
		s.judge("other writes failed", fmt.Sprint(f.failed+f.unsent), "none", f.failed+f.unsent == 0)
	}
	s.showErrors(append(streams, steady)...)
	return judgeLeaders()
}

// probeDoors times the refusals that the Go client hides from its caller, by sending empty calls of each class.
func (s *site) probeDoors(ctx context.Context) (stop func()) {
	if s.Via == viaHTTP {
		return func() {}
	}
	pool, addrs := transport.NewPool(s.security), s.cluster.Addrs()
	s.closers = append(s.closers, pool.Close)
	return every(ctx, 10*time.Millisecond, func(context.Context) {
		call := &transport.Call{Addr: addrs[rand.N(len(addrs))], Method: protocol.MethodScan, Class: rand.N(flow.Bulk), Receiver: probe{s, time.Now()}}
		if call.Class == flow.Write {
			call.Method = protocol.MethodWrite
		}
		if session := pool.Start(call); session != nil {
			session.Flush()
		}
	})
}

type probe struct {
	site  *site
	began time.Time
}

func (probe) Frame([]byte, flow.Report) {}

func (p probe) End(err error) {
	if errors.Is(err, transport.ErrOverloaded) {
		p.site.refusals.add(time.Since(p.began))
	}
}

// burst has queries jump tenfold, from a third of capacity, beside steady writes.
func (s *site) burst(ctx context.Context) error {
	analysts, err := s.newUsers(s.Via, s.entrances)
	if err != nil {
		return err
	}
	collectors, err := s.newUsers(s.Via, s.entrances)
	if err != nil {
		return err
	}
	collectors.retries = 0 // so that every failure shows
	readRate, writeRate := s.capacity(ctx, analysts.read)/3, s.capacity(ctx, collectors.write)/10
	reads, writes := s.stream("reads", analysts.read), s.stream("writes", collectors.write)
	judgeLeaders := s.watchLeaders(ctx)
	calm := s.soon().next(s.Phase / 2)
	high := calm.next(s.Phase)
	after := high.next(s.Phase / 2)
	whole := span{calm.from, after.to}
	s.requests.Go(func() { writes.offer(ctx, writeRate, whole) })
	reads.offer(ctx, readRate, calm)
	reads.offer(ctx, 10*readRate, high)
	reads.offer(ctx, readRate, after)
	s.requests.Wait()
	for _, each := range []*stream{reads, writes} {
		s.show("calm", each, calm)
		s.show("burst", each, high)
		s.show("after", each, after)
	}
	all := writes.in(whole)
	s.judge("writes failed", fmt.Sprint(all.failed+all.unsent), "none", all.failed+all.unsent == 0)
	s.atMost("write p99 in the burst", writes.in(high).p99OfAll, 250*time.Millisecond)
	s.showErrors(reads, writes)
	return judgeLeaders()
}
