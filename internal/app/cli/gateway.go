package cli

import (
	"context"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/app/gateway"
)

func gatewayCommand() *cobra.Command {
	config := gateway.Config{Version: version()}
	cmd := &cobra.Command{
		Use:   "gateway --addr NODES --listen HOST:PORT",
		Short: "Serve the HTTP API, the console and SQL, with no disk",
		Long: `Serve the HTTP API, the console and PostgreSQL's protocol on one port, from a process that stores nothing.
Run beside the readers, it fetches compact blocks from the nodes and spares them the encoding.
Beyond loopback it needs --credentials. Changed tokens and certificates are reloaded within seconds, or at SIGHUP.`,
		Args: arguments(0, 0),
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Nodes, "addr", []string{client.DefaultAddr}, "any nodes, as `HOST:PORT,...`")
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:8419", "the `HOST:PORT` to listen on")
	flags.StringVar(&config.Cluster, "cluster", "", "refuse any cluster but the one with this `id`")
	flags.StringVar(&config.Credentials, "credentials", "", "the gateway `folder` made by 'meterline credentials'")
	flags.BoolVar(&config.PlainHTTP, "plain-http", false, "take HTTP without TLS too; only with a loopback --listen")
	fromEnvironment(flags, "addr", "listen", "cluster", "credentials", "plain-http")
	return serving(cmd, func(ctx context.Context, d daemon) error {
		config.Logger, config.Memory, config.Reload = d.logger, d.memory, d.reload
		return gateway.Run(ctx, config)
	})
}
