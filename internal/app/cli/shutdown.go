package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
)

func shutdownCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shutdown",
		Short: "Stop every node, so that the cluster can start again with a machine missing",
		Long: `Stop every node. Start them again as usual, in any order: each range then resumes once four of its five machines are back.
Gateways go on running. Stop collectors first, or their writes fail meanwhile.`,
		Args: arguments(0, 0),
	}
	return connected(cmd, 2*time.Minute, func(c *client.Client, _ []string) error {
		done, err := c.Shutdown(cmd.Context())
		if done.Nodes > 0 {
			sayf(cmd.OutOrStdout(), "stopped %s", count(done.Nodes, "node"))
		}
		if len(done.Silent) > 0 {
			sayf(cmd.ErrOrStderr(), "no answer came from %s; stop any that is only frozen or cut off by hand", strings.Join(done.Silent, ", "))
		}
		if done.Exposed > 0 {
			sayf(cmd.ErrOrStderr(), "%d of %s had a seat away or on the move, and may not start without every machine", done.Exposed, count(done.Ranges, "range"))
		}
		return err
	})
}
