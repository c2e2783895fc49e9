// Package check is `meterlab check`: it records what clients send and get back
// while a cluster suffers faults, and checks that record against the promises.
package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/check/history"
	"meterline/internal/lab/check/record"
	"meterline/internal/lab/check/testbed"
	"meterline/internal/lab/check/verify"
)

const (
	// warmUp lets the first ranges split, so that the first fault has several to hit.
	warmUp = 8 * time.Second
	// minNodes is the smallest cluster that still has five after losing one.
	minNodes = 6
)

// localRun is a fault run on this machine.
type localRun struct {
	cluster testbed.Config
	load    record.Config
	// faults run in the order given. With none, every possible one runs, in an order drawn from the seed.
	faults []string
	rounds int
	// offers is set by record: how many the gatherers took since they last started.
	offers int
}

func (l *localRun) historyDir() string { return filepath.Join(l.cluster.Dir, "history") }

// record leaves a history behind. It fails only if it could not make one.
func (l *localRun) record(ctx context.Context, log io.Writer) error {
	rng := rand.New(rand.NewPCG(l.load.Seed, 2))
	schedule, err := l.schedule(rng, log)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(l.cluster.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and a run needs a new cluster", l.cluster.Dir)
	}
	if l.cluster.Binary == "" {
		if l.cluster.Binary, err = localcluster.BuildBinary(l.cluster.Dir); err != nil {
			return err
		}
	}
	cluster, err := testbed.Start(ctx, l.cluster)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	l.load.Addrs, l.load.Gateway, l.load.Credentials = cluster.Addrs(), cluster.Gateway(), cluster.Credentials()

	return recordWhile(l.historyDir(), l.load, func(out *history.Writer, clients *record.Recorder) {
		driver := testbed.Driver{Cluster: cluster, Clients: clients, Record: out, Rand: rng, Log: log}
		time.Sleep(warmUp)
		for _, name := range schedule {
			if err := driver.Do(ctx, name); err != nil {
				fmt.Fprintf(log, "no more faults after %s: %v\n", name, err)
				break
			}
		}
		if ctx.Err() == nil {
			time.Sleep(verify.Recovery)
			l.offers = clients.Offers(ctx)
			fmt.Fprintf(log, "the running nodes have gathered %d offers\n", l.offers)
		}
	})
}

func (l *localRun) schedule(rng *rand.Rand, log io.Writer) ([]string, error) {
	if l.cluster.Nodes < minNodes {
		return nil, fmt.Errorf("a fault run needs at least %d nodes", minNodes)
	}
	possible, impossible := testbed.Faults()
	for _, name := range l.faults {
		if !slices.Contains(possible, name) && (name != testbed.Upgrade || l.cluster.Next == "") {
			return nil, fmt.Errorf("fault %q is not one of those that can run here: %v", name, possible)
		}
	}
	if len(l.faults) > 0 {
		return slices.Repeat(l.faults, max(l.rounds, 0)), nil
	}
	if len(impossible) > 0 {
		fmt.Fprintln(log, "SKIPPED for want of a private network and mounts:", impossible)
	}
	var schedule []string
	for range l.rounds {
		rng.Shuffle(len(possible), func(i, j int) { possible[i], possible[j] = possible[j], possible[i] })
		schedule = append(schedule, possible...)
	}
	return schedule, nil
}

// recordWhile records load for as long as a function runs, and then reads everything back.
func recordWhile(dir string, load record.Config, meanwhile func(*history.Writer, *record.Recorder)) error {
	out, err := history.Create(dir)
	if err != nil {
		return err
	}
	recorder, err := record.New(load, out)
	if err != nil {
		return err
	}
	defer recorder.Close()
	if err := recorder.Prepare(); err != nil {
		return err
	}

	var running sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	running.Go(func() { recorder.Load(ctx) })
	meanwhile(out, recorder)
	stop()
	running.Wait()
	recorder.Audit()
	return out.Close()
}

var errViolated = errors.New("the record breaks a promise")

// violationsFile, in a record's folder, lists every violation. The verdict prints only a few.
const violationsFile = "violations.txt"

// judge checks the record in a folder and prints the verdict.
func judge(dir string, out io.Writer) error {
	h, err := history.Open(dir)
	if err != nil {
		return err
	}
	listing, err := os.Create(filepath.Join(dir, violationsFile))
	if err != nil {
		return err
	}
	report, err := verify.Check(h, listing)
	if err := errors.Join(err, listing.Close()); err != nil {
		return err
	}
	fmt.Fprint(out, report)
	if !report.Passed() {
		return fmt.Errorf("%w; see %s and `meterlab check show %s --call N`", errViolated, listing.Name(), dir)
	}
	return nil
}
