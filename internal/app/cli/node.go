package cli

import (
	"context"
	"net/http"

	"github.com/spf13/cobra"

	"meterline/internal/app/httpapi"
	"meterline/internal/app/server"
	"meterline/internal/dataio/params"
)

func nodeCommand() *cobra.Command {
	config := server.Config{Version: version()}
	var linger bool
	cmd := &cobra.Command{
		Use:   "node --dir DIR --listen HOST:PORT --join ADDR,ADDR",
		Short: "Run one node, or retire one",
		Long: `Run one node. The same command line serves for the first start and every later one.
One port carries HTTP, clients and peers. Beyond loopback it needs --credentials.
SIGTERM or Ctrl-C hands over leadership, waits a while if a range cannot spare this node, then stops.
Changed tokens and certificates are reloaded within seconds, or at SIGHUP.`,
		Args: arguments(0, 0),
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "the data `folder`")
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:8420", "the `HOST:PORT` to listen on")
	flags.StringSliceVar(&config.Join, "join", nil, "`addresses` of other nodes; may include this one")
	flags.StringVar(&config.Advertise, "advertise", "", "the `HOST:PORT` by which others reach this node (default --listen)")
	flags.StringVar(&config.Name, "name", "", "this node's lasting `name` (default the one in --dir, or else the advertised address)")
	flags.StringVar(&config.Cluster, "cluster", "", "the `id` of the only cluster that this node may belong to")
	flags.StringVar(&config.Zone, "zone", "", "the `zone`, such as a rack or a site, that could fail as one")
	flags.StringVar(&config.Credentials, "credentials", "", "the node `folder` made by 'meterline credentials'")
	parsed(cmd, &config.RepairAfter, "repair-after", "replace a node that is silent for this `duration` (default 10m)", params.Duration)
	parsed(cmd, &config.RepairZoneAfter, "repair-zone-after", "wait this `duration` instead, if the node's whole zone is silent (default 2h)", params.Duration)
	parsed(cmd, &config.RepairRate, "repair-rate", "copy at most this `size` of history a second (default the disk's size a day, from 64MiB to 1GiB)", params.Bytes)
	parsed(cmd, &config.Heartbeat, "heartbeat", "the `interval` between pings to partners; raise it on a slow network (default 200ms)", params.Duration)
	parsed(cmd, &config.SplitBytes, "split-bytes", "split a range at this `size` at the latest (default 64GiB)", params.Bytes)
	flags.DurationVar(&config.StopWait, "stop-wait", server.DefaultStopWait, "at SIGTERM, wait at most this `duration` while a range cannot spare this node")
	flags.BoolVar(&linger, "linger", false, "after 'meterline shutdown', stay idle until SIGTERM, for a supervisor that restarts every exit")
	fromEnvironment(flags, "dir", "listen", "join", "advertise", "name", "cluster", "zone", "credentials", "repair-after", "repair-zone-after", "repair-rate", "heartbeat", "split-bytes", "stop-wait", "linger")
	_ = cmd.MarkFlagRequired("dir") // the flag exists
	cmd.AddCommand(nodeListCommand(), movedCommand(), separateCommand(), leaveCommand(), forgetCommand(), scrapCommand())
	return serving(cmd, func(ctx context.Context, d daemon) error {
		config.Logger, config.Memory, config.Reload = d.logger, d.memory, d.reload
		config.HTTP = func(g server.Gateway) http.Handler {
			return httpapi.New(httpapi.Config{
				Client: g.Client, Ready: g.Ready, Cleared: g.Cleared, Metrics: g.Metrics, Guard: g.Guard, IgnoredTags: g.IgnoredTags,
				Running: g.Running, Gate: g.Gate, Memory: config.Memory, Logger: config.Logger, Version: config.Version,
			})
		}
		err := server.Run(ctx, config)
		if linger && err == nil && ctx.Err() == nil {
			d.logger.Info("the node has stopped; restart this process to start it again")
			<-ctx.Done()
		}
		return err
	})
}
