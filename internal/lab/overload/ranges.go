package overload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/client"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

// hotRange offers one feeder five times what its keepers serve at first.
func (s *site) hotRange(ctx context.Context) error {
	u, err := s.newUsers(s.Via, s.cluster.Addrs())
	if err != nil {
		return err
	}
	// Capacity is measured on another feeder, lest the measuring spread this one.
	peak := s.capacity(ctx, func(ctx context.Context) error { return u.readFeeder(ctx, uint32(s.Feeders)) })
	before, err := s.keepersOf(ctx, "1")
	if err != nil {
		return err
	}
	s.say("one feeder through %s: closed loops get %.0f a second, from %d keepers", s.Via, peak, before)
	reads, judgeLeaders := s.stream("reads", func(ctx context.Context) error { return u.readFeeder(ctx, 1) }), s.watchLeaders(ctx)
	high, spreadAfter, most := s.soon().next(s.Phase), never, before
	stop := every(ctx, time.Second/2, func(ctx context.Context) {
		if keepers, err := s.keepersOf(ctx, "1"); err == nil && keepers > most {
			most, spreadAfter = keepers, min(spreadAfter, s.now()-high.from)
		}
	})
	reads.offer(ctx, 5*peak, high)
	stop()
	s.requests.Wait()
	for quarter := (span{to: high.from}).next(s.Phase / 4); quarter.to <= high.to; quarter = quarter.next(s.Phase / 4) {
		s.show(fmt.Sprintf("to %.0f s", (quarter.to-high.from).Seconds()), reads, quarter)
	}
	s.atMost(fmt.Sprintf("spread, to %d keepers, after", most), spreadAfter, 10*time.Second)
	s.showErrors(reads)
	return judgeLeaders()
}

// keepersOf counts the nodes that keep any part of a feeder.
func (s *site) keepersOf(ctx context.Context, feeder string) (int, error) {
	rows := s.admin.Query(ctx, client.Query{Feeders: []client.FeederSpan{client.Feeder(feeder)}, To: time.Unix(0, 1)})
	if err := rows.Drain(); err != nil {
		return 0, err
	}
	visited, keepers := map[string]bool{}, map[string]bool{}
	for _, visit := range rows.Explain().Visits {
		visited[visit.Range] = true
	}
	ranges, err := s.admin.Ranges(ctx)
	for _, r := range ranges {
		for _, seat := range r.Seats {
			if visited[r.ID] && seat.Role == "keeper" && seat.Standing != "learner" {
				keepers[seat.Node.Name] = true
			}
		}
	}
	return len(keepers), err
}

// restarts stops and starts the whole cluster three times, with no writes between.
func (s *site) restarts(ctx context.Context) error {
	if err := s.loadOldFeeder(ctx); err != nil {
		return err
	}
	var counts []int
	for round := range 4 {
		var err error
		if round > 0 {
			for _, act := range []func(int) error{s.cluster.Kill, s.cluster.Restart} {
				for i := range s.Nodes {
					err = errors.Join(err, act(i))
				}
			}
		}
		if err = errors.Join(err, s.cluster.WaitReady(ctx), ctxtime.Sleep(ctx, s.Phase)); err != nil {
			return err
		}
		ranges, err := s.admin.Ranges(ctx)
		if err != nil {
			return err
		}
		counts = append(counts, len(ranges))
	}
	s.judge("ranges before, and after each restart", fmt.Sprint(counts), "no new range", counts[3] == counts[0])
	return nil
}

// oldFeeder has long history, and lies apart from those that the users ask for.
const oldFeeder = 900

func (s *site) loadOldFeeder(ctx context.Context) error {
	s.say("loading %d days of %d meters", s.Days, s.OldMeters)
	return s.load(ctx, oldFeeder*feederSize, s.OldMeters, epoch-meters.Slot(s.Days)*meters.SlotsPerDay, epoch)
}
