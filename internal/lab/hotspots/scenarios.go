package hotspots

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/app/localcluster"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

type scenario struct {
	name, about string
	nodeArgs    []string
	// shift is nil if the steady load is itself the shift.
	shift func(context.Context, *run) error
}

var scenarios = []scenario{
	{name: "new-cluster", about: "an empty cluster gets the whole stream"},
	{name: "new-meters", about: "meters are installed in number order, on new feeders", shift: installMeters},
	{name: "backlog", about: "2% of the meters, all adjacent, drain a backlog", shift: drainBacklog},
	{name: "fast-series", about: "one series is written as fast as all others together", shift: writeFastSeries},
	{name: "hot-feeder", about: "one feeder gets --burst queries a second", shift: queryOneFeeder},
	{name: "join", about: "an empty node joins", shift: func(_ context.Context, r *run) error {
		_, err := r.cluster.Add()
		return err
	}},
	{name: "reboot", about: "a node is killed and started 30 s later", shift: absence((*localcluster.Cluster).Kill, (*localcluster.Cluster).Restart)},
	{name: "pause", about: "a node is frozen for 30 s", shift: absence((*localcluster.Cluster).Pause, (*localcluster.Cluster).Resume)},
	{name: "lose-node", about: "a node dies, with --repair-after 5s", nodeArgs: []string{"--repair-after=5s"},
		shift: func(_ context.Context, r *run) error { return r.cluster.Kill(victim) }},
	{name: "lose-zone", about: "a whole zone dies, and is repaired after 5 s", nodeArgs: []string{"--repair-after=5s", "--repair-zone-after=5s"}, shift: loseZone},
}

// victim is the node that fails.
const victim = 1

type run struct {
	Config
	cluster *localcluster.Cluster
	store   *client.Client
	fleet   *meters.Fleet
	out     io.Writer

	work                     sync.WaitGroup
	done, failed, pointsRead atomic.Int64
	firstFailure             atomic.Pointer[error]
	// history is the checksum of the history that was written.
	history atomic.Uint64
	// rounds counts the readings that the steady stream has sent for each meter.
	rounds atomic.Int64
}

func (r *run) play(ctx context.Context, s *scenario) ([]Window, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer r.work.Wait()
	defer cancel()
	if s.shift != nil {
		if err := r.loadHistory(ctx); err != nil {
			return nil, err
		}
	}
	r.startSteadyLoad(ctx)
	if s.shift != nil {
		if _, err := r.watch(ctx, -r.Before, 0); err != nil {
			return nil, err
		}
		if err := s.shift(ctx, r); err != nil {
			return nil, err
		}
	}
	windows, err := r.watch(ctx, 0, r.After)
	if failure := r.firstFailure.Load(); failure != nil {
		err = errors.Join(err, *failure)
	}
	if s.shift != nil && ctx.Err() == nil {
		err = errors.Join(err, r.checkHistory(ctx))
	}
	return windows, errors.Join(err, r.cluster.Failure())
}

// installMeters adds meters above all others, until after 20 s they write as much as the fleet.
func installMeters(ctx context.Context, r *run) error {
	const installing, perFeeder = 20, 1500
	rate := r.Points / batchPoints
	groups := max(int64(r.Meters/batchPoints/4), 1)
	r.flow(ctx, rate, func(ctx context.Context, n int64) error {
		installed := min(1+int64(float64(n)/rate/installing*float64(groups)), groups)
		first := int(rand.Int64N(installed)) * batchPoints
		points := make([]client.Point, batchPoints)
		for i := range points {
			points[i] = client.Point{
				Feeder: strconv.Itoa(r.fleet.Feeders() + 1 + (first+i)/perFeeder), Meter: strconv.Itoa(1e9 + first + i),
				Channel: meters.Power.String(), Time: epoch.Add(time.Duration(n) * time.Second).UnixNano(), Value: float64(rand.IntN(500)),
			}
		}
		return r.store.Write(ctx, points)
	})
	return nil
}

func drainBacklog(ctx context.Context, r *run) error {
	const slots = 10
	first, group := r.Meters/2, batchPoints/slots
	groups := max(int64(r.Meters/50/group), 1)
	r.flow(ctx, r.Points/batchPoints, func(ctx context.Context, n int64) error {
		from, end := first+int(n%groups)*group, r.historyStart()-meters.Slot(n/groups*slots)
		return r.write(ctx, from, from+group, end-slots, end)
	})
	return nil
}

func writeFastSeries(ctx context.Context, r *run) error {
	r.flow(ctx, r.Points/batchPoints, func(ctx context.Context, n int64) error {
		points := make([]client.Point, batchPoints)
		for i := range points {
			points[i] = client.Point{
				Feeder: r.fleet.FeederName(r.fleet.Feeders() / 2), Meter: "scope", Channel: "wave",
				Time: epoch.UnixNano() + (n*batchPoints+int64(i))*int64(time.Microsecond), Value: float64(rand.IntN(256)),
			}
		}
		return r.store.Write(ctx, points)
	})
	return nil
}

// queryOneFeeder asks mostly for single meters, as analysts do in an outage.
func queryOneFeeder(ctx context.Context, r *run) error {
	first, end := r.fleet.Members(r.fleet.Meter(r.Meters / 2).Home)
	r.flow(ctx, r.Burst, func(ctx context.Context, n int64) error { return r.query(ctx, first+rand.IntN(end-first), n%10 < 3) })
	return nil
}

func absence(leave, come func(*localcluster.Cluster, int) error) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error {
		r.work.Go(func() {
			_ = ctxtime.Sleep(ctx, 30*time.Second) // it comes back even if the run is over, to be stopped
			r.note(ctx, come(r.cluster, victim))
		})
		return leave(r.cluster, victim)
	}
}

func loseZone(_ context.Context, r *run) (err error) {
	if r.Cluster.Zones < 3 {
		return errors.New("losing a zone needs --zones 3 or more")
	}
	for i := victim; i < r.Cluster.Nodes; i += r.Cluster.Zones {
		err = errors.Join(err, r.cluster.Kill(i))
	}
	return err
}
