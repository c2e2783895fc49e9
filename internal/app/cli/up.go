package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/app/demo"
	"meterline/internal/app/localcluster"
	"meterline/internal/cluster"
)

// startTimeout allows for replaying logs on a slow disk.
const startTimeout = 5 * time.Minute

func upCommand() *cobra.Command {
	var config localcluster.Config
	var withDemo bool
	var gatewayPort int
	cmd := &cobra.Command{
		Use:   "up [-- NODE FLAGS]",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on this machine, one process a node, on consecutive loopback ports, with a gateway.
It prints a line beginning "ready" once it takes writes. Ctrl-C stops every node.
Run again, it reopens the same data. Flags after -- go to every node.`,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return usagef("unexpected argument %q", args[0])
			}
			if config.Nodes < cluster.Voters {
				return usagef("--nodes: a cluster needs at least %d", cluster.Voters)
			}
			if config.Binary, err = os.Executable(); err != nil {
				return err
			}
			if _, err := os.Stat(filepath.Join(config.Dir, "cluster.json")); err == nil && !cmd.Flags().Changed("port") {
				config.Port = 0 // keep the folder's own
			}
			config.Args = args
			ctx, stop := untilSignal(cmd.Context())
			defer stop()
			if err = up(ctx, cmd.OutOrStdout(), cmd.ErrOrStderr(), config, gatewayPort, withDemo); ctx.Err() != nil {
				return nil
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&config.Nodes, "nodes", cluster.Voters, "how many nodes")
	flags.StringVar(&config.Dir, "dir", "meterline-data", "the `folder` for data and logs")
	flags.IntVar(&config.Port, "port", 8420, "the first node's port; 0 finds free ones")
	flags.IntVar(&gatewayPort, "gateway-port", 0, "the gateway's port (default the one below --port, if that is free)")
	flags.IntVar(&config.Zones, "zones", 0, "deal the nodes into this many zones")
	flags.BoolVar(&withDemo, "demo", false, "load sample meters and keep them reporting")
	return cmd
}

func up(ctx context.Context, stdout, stderr io.Writer, config localcluster.Config, gatewayPort int, withDemo bool) error {
	if err := checkNotCopied(config.Dir); err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	nodes, err := localcluster.Start(starting, config)
	if err != nil {
		return err
	}
	defer nodes.Stop()
	addrs := nodes.Addrs()
	for i, addr := range addrs {
		sayf(stdout, "node %s  pid %d  log %s", addr, nodes.PID(i), nodes.Log(i))
	}
	gateway, err := nodes.StartGateway(starting, gatewayPort)
	if err != nil {
		return err
	}
	sayf(stdout, "gateway %s  pid %d  log %s", gateway.Addr, gateway.PID, gateway.Log)

	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if withDemo {
		c, err := client.New(client.Config{Addrs: addrs})
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, c.Close)
		sayf(stdout, "loading sample meters")
		district, err := demo.Load(ctx, c, config.Dir)
		if err != nil {
			return err
		}
		background.Go(func() {
			district.Report(ctx, func(err error) { sayf(stderr, "the sample meters will try again: %v", err) })
		})
	}
	sayf(stdout, "ready on %s with %d nodes; Ctrl-C stops them", addrs[0], len(addrs))
	sayf(stdout, "the console is at http://%s/", addrs[0])
	host, port, _ := net.SplitHostPort(gateway.Addr) // it listens there
	sayf(stdout, "for SQL: psql -h %s -p %s -U any meterline", host, port)
	if withDemo {
		printSuggestions(stdout, addrs[0], config.Binary)
	}
	return watch(ctx, stderr, nodes)
}

// watch lets the cluster run on when a node dies, since people kill nodes to see what happens.
func watch(ctx context.Context, stderr io.Writer, nodes *localcluster.Cluster) error {
	ticker := time.NewTicker(500 * time.Millisecond)
	defer ticker.Stop()
	gone := map[int]bool{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		addrs := nodes.Addrs()
		for i, addr := range addrs {
			if nodes.PID(i) == 0 && !gone[i] {
				gone[i] = true
				sayf(stderr, "node %s has stopped; its log is %s", addr, nodes.Log(i))
			}
		}
		if len(gone) == len(addrs) {
			return errors.Join(errors.New("every node has stopped"), nodes.Failure())
		}
	}
}

func printSuggestions(out io.Writer, addr, binary string) {
	// After `go run` there is no meterline on the path.
	alias := ""
	if _, err := exec.LookPath("meterline"); err != nil {
		alias = fmt.Sprintf("\n  alias meterline=\"'%s'\"", binary)
	}
	addrFlag := ""
	if addr != client.DefaultAddr {
		addrFlag = " --addr " + addr
	}
	twoAM := time.Now().UTC().Add(-3 * time.Hour).Truncate(24 * time.Hour).Add(2 * time.Hour)
	sayf(out, `
%s

Try, in another terminal:%[6]s
  meterline query%[2]s --meter 8812 --last 1m
  meterline query%[2]s --meter 8812 --channel power.kw --last 90d --output 8812.parquet --explain
  meterline query%[2]s --feeder 14 --from %[3]s --to %[4]s --output feeder14.csv
  meterline status%[2]s
  curl 'http://%[5]s/v1/points?meter=8812&from=now-1m'`,
		demo.Description, addrFlag, twoAM.Format(time.RFC3339), twoAM.Add(time.Hour).Format(time.RFC3339), addr, alias)
}
