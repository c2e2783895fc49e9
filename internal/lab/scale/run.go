package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/app/localcluster"
)

const (
	statusProbes, searchProbes = 100, 1000
	// A cluster is at rest when at most one node in restShare has gained or lost a seat in a window.
	restShare = 100
)

// run is one cluster, from its start to its end.
type run struct {
	Config
	progress io.Writer
	data     *dataset
	cluster  *localcluster.Cluster
	began    time.Time
	result   Result
}

func (r *run) play(ctx context.Context) (err error) {
	r.began, r.result.Nodes, r.result.Points = time.Now(), r.Cluster.Nodes, r.data.points()
	if r.result.Ready, err = r.timed(ctx, r.start); r.cluster == nil {
		return err
	}
	defer r.cluster.Stop()
	if err == nil {
		err = r.exercise(ctx)
	}
	return errors.Join(err, r.cluster.Failure())
}

func (r *run) timed(ctx context.Context, step func(context.Context) error) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	began := time.Now()
	err := step(ctx)
	return time.Since(began), err
}

func (r *run) start(ctx context.Context) (err error) {
	r.cluster, err = localcluster.Start(ctx, r.Cluster)
	return err
}

func (r *run) exercise(ctx context.Context) (err error) {
	fmt.Fprintf(r.progress, "%d nodes were ready in %.1f s\n%s\n", r.Cluster.Nodes, r.result.Ready.Seconds(), watchHeading)
	if r.result.Load, err = r.timed(ctx, r.load); err != nil {
		return fmt.Errorf("loading: %w", err)
	}
	// This first check meets the ranges while they split and move.
	if err := withClient(r.cluster.Addrs(), func(c *client.Client) error { return r.data.check(ctx, c) }); err != nil {
		return fmt.Errorf("reading back: %w", err)
	}
	r.result.Settling, _ = r.timed(ctx, func(ctx context.Context) error {
		r.result.Rested = r.watch(ctx, true)
		return nil
	})
	lingering, cancel := context.WithTimeout(ctx, r.Linger)
	defer cancel()
	r.watch(lingering, false)
	if err := r.measureIdle(ctx); err != nil {
		return err
	}
	return errors.Join(r.probeStatus(ctx), r.probeSearches(ctx),
		withClient(r.cluster.Addrs(), func(c *client.Client) error { return r.data.check(ctx, c) }))
}

func withClient(addrs []string, use func(*client.Client) error) error {
	c, err := client.New(client.Config{Addrs: addrs})
	if err != nil {
		return err
	}
	defer c.Close()
	return use(c)
}

// throughAny uses a new client that knows one node, drawn by chance.
func (r *run) throughAny(use func(*client.Client) error) error {
	addrs := r.cluster.Addrs()
	return withClient([]string{addrs[rand.IntN(len(addrs))]}, use)
}

func (r *run) load(ctx context.Context) error {
	watching, stop := context.WithCancel(ctx)
	watched := make(chan bool)
	go func() { watched <- r.watch(watching, false) }()
	defer func() { stop(); <-watched }()
	return withClient(r.cluster.Addrs(), func(c *client.Client) error { return r.data.write(ctx, c) })
}

const watchHeading = "   s loaded ranges unavailable seated stirring max-seats max/mean partners messages/s cores"

// watch prints a line each window until the context ends, or if asked until rest, which it reports.
func (r *run) watch(ctx context.Context, untilRest bool) bool {
	for before := scrapeAll(ctx, r.cluster.Addrs()); ; {
		now, err := r.nextWindow(ctx)
		if err != nil {
			return false
		}
		seats, bytes, partners := now.of("meterline_seats"), now.of("meterline_kept_bytes"), now.of("meterline_partners")
		seated, stirring := countAboveZero(seats), now.stirring(before)
		fmt.Fprintf(r.progress, "%4.0f %5d%% %6.0f %4.0f %5d %5d %5.0f %6.2f %3.0f/%.0f %5.0f %5.1f\n",
			time.Since(r.began).Seconds(), 100*int(r.data.done.Load())/r.data.feeders,
			now.of("meterline_cluster_ranges").Quantile(0.5), now.of("meterline_cluster_ranges_unavailable").Quantile(0.5),
			seated, stirring, seats.Max(), bytes.Max()/bytes.Mean(), partners.Mean(), partners.Max(),
			now.rates(before, "meterline_peer_messages_total").Mean(), now.rates(before, "process_cpu_seconds_total").Sum())
		if untilRest && stirring <= len(now)/restShare {
			return true
		}
		before = now
	}
}

func (r *run) nextWindow(ctx context.Context) (samples, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(r.Window):
		return scrapeAll(ctx, r.cluster.Addrs()), ctx.Err()
	}
}

func countAboveZero(figures Figures) (count int) {
	for _, x := range figures {
		if x > 0 {
			count++
		}
	}
	return count
}

// measureIdle includes in each node's CPU the cost of one scrape.
func (r *run) measureIdle(ctx context.Context) error {
	before := scrapeAll(ctx, r.cluster.Addrs())
	now, err := r.nextWindow(ctx)
	if err != nil {
		return err
	}
	result := &r.result
	result.Seats, result.Bytes, result.Partners = now.of("meterline_seats"), now.of("meterline_kept_bytes"), now.of("meterline_partners")
	result.Memory, result.Threads = now.of("process_resident_memory_bytes"), now.of("go_threads")
	result.Messages, result.Cores = now.rates(before, "meterline_peer_messages_total"), now.rates(before, "process_cpu_seconds_total")
	for i := range now {
		sockets, err := countSockets(r.cluster.PID(i))
		if err != nil {
			return err
		}
		result.Connections = append(result.Connections, sockets)
	}
	if missing := len(now) - len(result.Messages); missing > 0 {
		return fmt.Errorf("%d nodes gave no metrics", missing)
	}
	return nil
}

// probeStatus holds many nodes' status against the running processes, and against
// walks over all ranges before and after, since a range may still split.
func (r *run) probeStatus(ctx context.Context) error {
	walk := func(c *client.Client) error {
		ranges, err := c.Ranges(ctx)
		r.result.Ranges = len(ranges)
		return err
	}
	if err := r.throughAny(walk); err != nil {
		return err
	}
	fewest := r.result.Ranges
	var answers []client.Status
	for range statusProbes {
		began := time.Now()
		err := r.throughAny(func(c *client.Client) error {
			status, err := c.Status(ctx)
			answers = append(answers, status)
			return err
		})
		if err != nil {
			return err
		}
		r.result.StatusSeconds = append(r.result.StatusSeconds, time.Since(began).Seconds())
	}
	err := r.throughAny(walk)
	for _, s := range answers {
		r.result.Height = max(r.result.Height, s.TreeHeight)
		if s.Nodes == r.Cluster.Nodes && fewest <= s.Ranges && s.Ranges <= r.result.Ranges && s.RangesUnavailable == 0 {
			r.result.StatusRight++
		} else if err == nil {
			err = fmt.Errorf("wrong status: %d nodes and %d ranges, %d unavailable, where a walk finds %d", s.Nodes, s.Ranges, s.RangesUnavailable, fewest)
		}
	}
	return err
}

func (r *run) probeSearches(ctx context.Context) error {
	for range searchProbes {
		place, err := client.FeederPlace(strconv.Itoa(rand.IntN(r.data.feeders)))
		if err != nil {
			return err
		}
		var path client.SearchPath
		err = r.throughAny(func(c *client.Client) (err error) {
			path, err = c.Search(ctx, place)
			return err
		})
		if err != nil {
			return fmt.Errorf("searching for %s: %w", place, err)
		}
		r.result.Hops = append(r.result.Hops, float64(len(path.Hops)))
	}
	return nil
}
