package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/lab/ctxtime"
)

const (
	// metersANode is a machine's share of 40 million meters on 3,000.
	metersANode = 13_333
	// thinning divides the size of a range. A thinned year has 4,400 times fewer bytes than a real one, but
	// ranges that fill in seconds end up under half full, so this is set to give a real fleet's number
	// of them. It is fixed, so that a store which comes to cut its data differently shows it.
	thinning = 2300
	// The ranges have settled when their number has stood for steadyFor.
	steadyFor, longestSettling = 6 * time.Second, 3 * time.Minute
	feedersSampled             = 50
	splitFlag                  = "--split-bytes="
)

// scaleIfAged makes a run with --years a scaled one, and keeps its unscaled history small unless the flags ask for more.
func (c *Config) scaleIfAged(flags *pflag.FlagSet) (err error) {
	if c.Scaled = flags.Changed("years"); !c.Scaled {
		return nil
	}
	for name, value := range map[string]any{"meters": metersANode * c.Nodes, "fleet-history": 5 * time.Minute, "long-meters": 1, "past-feeders": 1, "past-hours": 1} {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, fmt.Sprint(value)))
		}
	}
	return err
}

// splitsEarly reports whether the nodes are told the size of a range.
func (c *Config) splitsEarly() bool {
	return slices.ContainsFunc(c.NodeArgs, func(arg string) bool { return strings.HasPrefix(arg, splitFlag) })
}

var defaultSplit = regexp.MustCompile(`--split-bytes .*\(default (\w+)\)`)

// scaleSplits shrinks the program's own default size of a range, to match the thinned years.
func (c *Config) scaleSplits(ctx context.Context, program string) error {
	if !c.Scaled || c.splitsEarly() {
		return nil
	}
	help, err := exec.CommandContext(ctx, program, "node", "--help").Output()
	found := defaultSplit.FindSubmatch(help)
	if found == nil {
		return errors.Join(err, fmt.Errorf("%s states no default size of a range; give --split-bytes, as the real size over %d", program, thinning))
	}
	size, err := humanize.ParseBytes(string(found[1]))
	c.NodeArgs = append(slices.Clip(c.NodeArgs), fmt.Sprintf("%s%dKiB", splitFlag, size/thinning>>10))
	return err
}

// settleRanges waits until the cluster has stopped splitting, and describes what it has come to.
func (r *run) settleRanges(ctx context.Context) (string, error) {
	var status client.Status
	for began, changed := time.Now(), time.Now(); time.Since(changed) < steadyFor; {
		now, err := r.store.status(ctx)
		if err != nil || now.Ranges != status.Ranges {
			changed = time.Now()
		}
		if status = now; time.Since(began) > longestSettling {
			return "", errors.Join(err, fmt.Errorf("the ranges were still splitting after %v", longestSettling))
		}
		if err := ctxtime.Sleep(ctx, time.Second); err != nil {
			return "", err
		}
	}
	feeders := r.dataset.Fleet.Feeders()
	layout := fmt.Sprintf("after %d years: %s a feeder, %d ranges for %d feeders, %d seats a node", r.config.Years,
		humanize.IBytes(uint64(status.Bytes)/uint64(feeders)), status.Ranges, feeders, status.Ranges*cluster.Voters/max(status.Nodes, 1))
	if r.store.direct == nil {
		return layout, nil
	}
	sampled, visited, now := min(feeders, feedersSampled), 0, time.Unix(0, r.dataset.Epoch.Start())
	for feeder := range sampled {
		ranges, err := r.rangesVisited(ctx, feeder, now.Add(-5*time.Minute), now)
		if err != nil {
			return "", err
		}
		visited += len(ranges)
	}
	return fmt.Sprintf("%s; a feeder's last five minutes lie in %.1f ranges", layout, float64(visited)/float64(sampled)), nil
}
