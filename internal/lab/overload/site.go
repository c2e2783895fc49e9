package overload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/client"
	"meterline/internal/app/localcluster"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// site is a cluster with an hour of history, and all that a scenario learns of it.
type site struct {
	config
	*verdicts
	cluster *localcluster.Cluster
	// entrances are the gateways, or else the nodes.
	entrances []string
	// admin asks about the cluster and reads back, apart from the users' windows.
	admin *client.Client
	pages *target.HTTP
	// secrets is the folder of credentials, if any, and security is an admin's.
	secrets  string
	security transport.Security
	start    time.Time

	requests sync.WaitGroup
	ledger   ledger
	refusals waits
	wrong    atomic.Pointer[error]
	closers  []func()
}

func (s *site) now() time.Duration { return time.Since(s.start) }

// soon is an empty span from which a schedule can go on.
func (s *site) soon() span { return span{to: s.now() + 100*time.Millisecond} }

func run(ctx context.Context, c config, play func(*site, context.Context) error, out io.Writer) error {
	s := &site{config: c, verdicts: &verdicts{out: out}, start: time.Now()}
	defer func() {
		for _, release := range slices.Backward(s.closers) {
			release()
		}
	}()
	if err := s.open(ctx); err != nil {
		return err
	}
	err := play(s, ctx)
	s.requests.Wait()
	if wrong := s.wrong.Load(); wrong != nil {
		err = errors.Join(err, *wrong)
	}
	if err = errors.Join(err, s.cluster.Failure(), ctx.Err()); err != nil {
		return err
	}
	return errors.Join(s.readBack(ctx), s.err())
}

func (s *site) open(ctx context.Context) (err error) {
	if s.Dir == "" {
		if s.Dir, err = os.MkdirTemp("", "meterlab-overload-"); err != nil {
			return err
		}
		s.closers = append(s.closers, func() { os.RemoveAll(s.Dir) })
	} else if err := os.Mkdir(s.Dir, 0o755); err != nil {
		return err
	}
	if s.Binary == "" {
		if s.Binary, err = localcluster.BuildBinary(s.Dir); err != nil {
			return fmt.Errorf("give --binary, or run inside the module: %w", err)
		}
	}
	var cores, gatewayCores []int
	if s.NodeCores > 0 {
		if cores, err = usage.VacateCores(s.NodeCores + s.Gateways); err != nil {
			return err
		}
		cores, gatewayCores = cores[:s.NodeCores], cores[s.NodeCores:]
	}
	var forNodes string
	if s.TLS {
		dir := filepath.Join(s.Dir, "credentials")
		forNodes, s.secrets = filepath.Join(dir, auth.NodeFolder), filepath.Join(dir, auth.Admin.String())
		if err = auth.Create(dir, "127.0.0.1"); err == nil {
			s.security, err = auth.ForClient(s.secrets, "", nil)
		}
		if err != nil {
			return err
		}
	}
	s.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: s.Binary, Dir: filepath.Join(s.Dir, "cluster"), Nodes: s.Nodes, Port: s.Port, Args: s.NodeArgs, Cores: slices.Repeat(cores, s.Nodes),
		GatewayCores: gatewayCores, Credentials: forNodes,
	})
	if err != nil {
		return err
	}
	s.pages = s.newHTTP(s.cluster.Addrs())
	s.closers = append(s.closers, s.cluster.Stop, s.pages.Close)
	for range s.Gateways {
		gateway, err := s.cluster.StartGateway(ctx, 0)
		if err != nil {
			return err
		}
		s.entrances = append(s.entrances, gateway.Addr)
	}
	if s.Gateways == 0 {
		s.entrances = s.cluster.Addrs()
	}
	if s.admin, err = s.newClient(); err != nil {
		return err
	}
	if err := s.load(ctx, feederSize, s.Feeders*feederSize, epoch-meters.SlotsPerHour, epoch); err != nil {
		return err
	}
	return ctxtime.Sleep(ctx, s.Phase/2) // the first splits and moves would lower the capacity that is found
}

func (s *site) newClient() (*client.Client, error) {
	c, err := client.New(client.Config{Addrs: s.cluster.Addrs(), Credentials: s.secrets, NoFollow: true}) // so that every query loads the nodes
	if err == nil {
		s.closers = append(s.closers, c.Close)
	}
	return c, err
}

// newHTTP names the host as curl would, and not as nodes and Go clients do.
func (s *site) newHTTP(addrs []string) *target.HTTP {
	config := s.security.DialTLS.Clone()
	if config != nil {
		config.ServerName = ""
	}
	return target.NewHTTP(addrs, s.security.Token, config)
}

// newUsers makes users of the Go client, or of HTTP on the given nodes.
func (s *site) newUsers(via string, addrs []string) (*users, error) {
	if via == viaHTTP {
		h := s.newHTTP(addrs)
		h.LimitConnections(maxOutstanding) // a dial outlives its request, and those of a flood would take the files of other users
		s.closers = append(s.closers, h.Close)
		return &users{site: s, reader: target.Points{HTTP: h, Format: "arrow"}, writer: h, retries: s.Retries}, nil
	}
	c, err := s.newClient()
	return &users{site: s, reader: target.Client{Client: c}, writer: target.Client{Client: c}}, err
}

// load writes history in time order.
func (s *site) load(ctx context.Context, first uint32, count int, from, to meters.Slot) error {
	const metersAtOnce, slotsAtOnce = 50, 6 * meters.SlotsPerHour
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(4)
	for slot := from; slot < to; slot += slotsAtOnce {
		for done := 0; done < count && ctx.Err() == nil; done += metersAtOnce {
			loading.Go(func() error {
				batch := target.Client{Client: s.admin}.NewBatch()
				fill(batch, first+uint32(done), min(metersAtOnce, count-done), slot, min(slot+slotsAtOnce, to))
				return batch.Send(ctx)
			})
		}
	}
	return loading.Wait()
}

func (s *site) readBack(ctx context.Context) error {
	duties := s.ledger.duties
	for feeder := range s.Feeders {
		q := workload.Query{ByFeeder: true, ID: uint32(1 + feeder), From: epoch - meters.SlotsPerHour, To: epoch + meters.Slot(len(duties)/s.Feeders+2)}
		groups := 1
		if s.Scattered {
			groups = s.Feeders
		}
		err := askInGroups(ctx, target.Client{Client: s.admin}, q, groups, func(slot meters.Slot, batch int) workload.Duty {
			if !s.Scattered {
				batch = feeder
			}
			if slot < epoch {
				return workload.Required
			} else if number := int(slot-epoch)*s.Feeders + batch; number < len(duties) {
				return duties[number]
			}
			return workload.Forbidden
		})
		if err != nil {
			return fmt.Errorf("reading back: %w", err)
		}
	}
	s.say("every answer was right, and so was the read-back of %d batches", len(duties))
	return nil
}

func (s *site) metrics(ctx context.Context, addr string) (metrics usage.Metrics, err error) {
	for range 20 { // a node may refuse for a while after a flood
		var page io.ReadCloser
		if page, err = s.pages.Get(ctx, addr, "/metrics"); err == nil {
			defer page.Close()
			return usage.ParseMetrics(page)
		}
		_ = ctxtime.Sleep(ctx, time.Second/2)
	}
	return nil, err
}

// watchLeaders returns a function that judges whether any leader has been lost since.
func (s *site) watchLeaders(ctx context.Context) (judge func() error) {
	count := func() (lost, silent int, err error) {
		for i, addr := range s.cluster.Addrs() {
			metrics, metricsErr := s.metrics(ctx, addr)
			log, logErr := os.ReadFile(s.cluster.Log(i))
			lost, silent = lost+int(metrics["meterline_leaders_lost_total"]), silent+strings.Count(string(log), "a partner is silent")
			err = errors.Join(err, metricsErr, logErr)
		}
		return lost, silent, err
	}
	lostBefore, silentBefore, errBefore := count()
	return func() error {
		lost, silent, err := count()
		lost, silent = lost-lostBefore, silent-silentBefore
		s.judge("leaders lost; partners taken for dead", fmt.Sprintf("%d; %d", lost, silent), "none", lost+silent == 0)
		return errors.Join(errBefore, err)
	}
}

// every calls look at each interval, until stop is called.
func every(ctx context.Context, interval time.Duration, look func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var looking sync.WaitGroup
	looking.Go(func() {
		for ctxtime.Sleep(ctx, interval) == nil {
			look(ctx)
		}
	})
	return func() { cancel(); looking.Wait() }
}
