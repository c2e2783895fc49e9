// Package bench measures a store under a utility's load, and checks every answer.
package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// Config describes a run. The flags of Command explain its fields.
type Config struct {
	workload.Shape
	Shard      int
	Start      time.Time
	WholeFleet bool
	Watch      bool

	Mix              string
	Rate             float64
	Rates            []float64
	HotFeeder        float64
	HotMeters        int
	Collectors       string
	BatchMeters      int
	Warmup, Duration time.Duration
	BurstAt          time.Duration
	Saturate         bool
	Workers, Clients int
	Timeout          time.Duration
	MaxLateness      time.Duration
	CheckShare       float64
	Drain            bool
	Follow           bool
	FinalCheck       bool

	ReadVia, WriteVia string
	Settle            time.Duration
	Cold              bool
	AgedDays          int
	Cache             int64
	Scaled            bool
	Resend            time.Duration

	Fault             string
	FaultAt, FaultFor time.Duration

	// A given cluster.
	Addrs       []string
	Credentials string
	// A local one.
	Binary, Dir   string
	Nodes, Zones  int
	NodeArgs      []string
	SkipDirectory bool
	Pin           bool
	// Any Meterline cluster.
	HTTPOnly  bool
	HTTPAddrs []string
	PlainHTTP bool
	Gateway   string
	PIDs      []int
	// Peer is a VictoriaMetrics program or address.
	Peer string
}

// The collectors.
const (
	district     = "district"
	scattered    = "scattered"
	noCollectors = "none"
)

// DefaultConfig is a run that a laptop can hold.
func DefaultConfig() Config {
	return Config{
		Shape: workload.Shape{
			Seed: 1, Meters: 20_000, Channels: 1, Shards: 1,
			LongMeters: 20, LongDays: 90, PastFeeders: 10, PastHours: 3, FleetHistory: time.Hour,
		},
		Mix: "daily", Rate: 100, HotMeters: 1500, Collectors: district, BatchMeters: 1000,
		Warmup: 5 * time.Second, Duration: time.Minute, Workers: 8, Clients: 1,
		Timeout: 10 * time.Second, MaxLateness: 10 * time.Millisecond, CheckShare: 1, FinalCheck: true,
		Nodes: 5, Watch: true,
	}
}

// resolve fills in the defaults that depend on other fields, and checks the whole.
func (c *Config) resolve() (workload.Mix, error) {
	if c.HotFeeder != 0 {
		c.Mix = "outage"
	}
	if c.Aged = c.AgedDays != 0; c.Aged {
		c.FleetHistory, c.LongMeters, c.PastFeeders = time.Duration(c.AgedDays)*24*time.Hour, 0, 0
	}
	mix, err := workload.ParseMix(c.Mix)
	if err != nil {
		return mix, err
	}
	c.Outage = mix.HasOutage() && c.HotFeeder == 0
	if c.HotFeeder != 0 || len(c.Rates) > 0 && c.BurstAt == 0 {
		c.BurstAt = -max(c.Warmup, 1)
	}
	readers, writers := []string{"client", "csv", "json", "arrow"}, []string{"client", "line"}
	if c.Peer != "" {
		readers, writers = []string{"native", "json"}, []string{"line"}
	} else if c.HTTPOnly {
		readers, writers = readers[1:], writers[1:]
	}
	setDefault(&c.ReadVia, readers[0])
	setDefault(&c.WriteVia, writers[0])
	setDefault(&c.BurstAt, c.Duration/4)
	setDefault(&c.FaultAt, c.Duration/2)
	setDefault(&c.FaultFor, min(30*time.Second, c.Duration/4))
	if c.Cold {
		c.Warmup = 0
	}
	if c.Switch = mix.Switch; c.Switch {
		c.SwitchAfter = c.burstFrom()
	}
	if mix.Reduces() {
		c.Channels = meters.Channels // the register is the last
	}
	return mix, errors.Join(
		c.Validate(), c.checkPace(), c.checkCombination(mix),
		oneOf("--read-via", c.ReadVia, readers...), oneOf("--write-via", c.WriteVia, writers...),
		oneOf("--collectors", c.Collectors, district, scattered, noCollectors))
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

func oneOf(flag, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s must be one of %v, not %q", flag, choices, value)
	}
	return nil
}

const maxRate, maxDuration = 10e6, 24 * time.Hour

func (c *Config) checkPace() error {
	badRate := func(rate float64) bool { return !(rate >= 0 && rate <= maxRate) }
	switch stepped, hot := len(c.Rates) > 0, c.HotFeeder != 0; {
	case badRate(c.Rate) || slices.ContainsFunc(c.Rates, badRate):
		return errors.New("--rate and --rates must be 0 to 10 million")
	case stepped && hot || (stepped || hot) && (c.Saturate || c.Fault != ""):
		return errors.New("--rates and --hot-feeder go neither together, nor with --saturate or --fault")
	case !hot:
		return nil
	case !(c.HotFeeder > 0 && c.HotFeeder <= 100):
		return errors.New("--hot-feeder must be above 0 and at most 100")
	case c.Peer != "" || c.Shards > 1 || c.Duration <= aloneFor || c.FleetHistory < time.Hour:
		return fmt.Errorf("--hot-feeder needs Meterline, one driver, a --duration over %v, and an hour of --fleet-history", aloneFor)
	}
	return nil
}

// burstFrom counts from the start of the warm-up.
func (c *Config) burstFrom() time.Duration { return max(c.Warmup+c.BurstAt, 0) }

func (c *Config) checkCombination(mix workload.Mix) error {
	switch faulty := c.Fault != ""; {
	case c.Pin && (c.given() || c.Peer != ""):
		return errors.New("--pin needs a local cluster")
	case c.HTTPOnly && (faulty || c.Pin || c.Cold || c.HotFeeder != 0 || c.Zones != 0 || c.Dir != ""):
		return errors.New("a build that is driven only over HTTP takes no --fault, --pin, --cold, --hot-feeder, --zones or --dir")
	case c.Peer != "" && (c.Gateway != "" || len(c.HTTPAddrs) > 0):
		return errors.New("--gateway and --http-addr do not go with --peer")
	case c.Peer != "" && slices.ContainsFunc(mix.Kinds(), func(kind *workload.Kind) bool { return kind.District || kind.How != workload.Raw }):
		return errors.New("--peer takes no totals, increases or districts")
	case c.Switch && c.HTTPOnly:
		return errors.New("--mix switch needs a build that this program's client can reach")
	case !(c.CheckShare >= 0 && c.CheckShare <= 1):
		return errors.New("--check-share must be 0 to 1")
	case c.Duration <= 0 || c.Timeout <= 0 || c.BatchMeters < 1 || c.Workers < 1 || c.Clients < 1 || c.Warmup < 0:
		return errors.New("--duration, --timeout, --batch, --workers and --clients must be positive, and --warmup not negative")
	case c.Warmup > maxDuration || c.Duration > maxDuration:
		return fmt.Errorf("--warmup and --duration are at most %v", maxDuration)
	case c.Shard < 0 || c.Shard >= c.Shards:
		return fmt.Errorf("--shard counts from 0 and must be below --shards, which is %d", c.Shards)
	case c.Peer != "" && len(c.Addrs) > 0:
		return errors.New("give --peer or --addr, not both")
	case c.Credentials != "" && len(c.Addrs) == 0:
		return errors.New("--credentials goes with --addr")
	case c.Shards > 1 && (c.Start.IsZero() || !c.given()):
		return errors.New("shards need a common --start and a running store to drive")
	case c.AgedDays < 0 || c.AgedDays > 3650 || c.Cache < 0:
		return errors.New("--aged is 0 to 3,650 days, and --cache must not be negative")
	case (c.Cold || c.Cache > 0) && c.given():
		return errors.New("--cold and --cache need a store that the benchmark starts itself")
	case mix.Burst != nil && c.BurstAt >= c.Duration:
		return errors.New("--burst-at must be before the end of --duration")
	case !faulty:
		return nil
	case c.given() || c.Peer != "" || c.Saturate:
		return errors.New("--fault needs an open-loop run on a local cluster")
	case c.FaultAt < 0 || c.FaultFor < 0 || c.FaultAt+c.FaultFor > c.Duration:
		return errors.New("the fault must begin and end within --duration")
	case mix.Burst != nil && c.FaultAt < c.BurstAt:
		return errors.New("--fault-at must not be before --burst-at")
	}
	return oneOf("--fault", c.Fault, faultNames()...)
}

// given reports whether the store is already running.
func (c *Config) given() bool { return len(c.Addrs) > 0 || c.Peer != "" && peerIsAddress(c.Peer) }
