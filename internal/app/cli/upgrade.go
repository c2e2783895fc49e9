package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
)

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "upgrade", Short: "Show where an upgrade stands, or finish it", Args: arguments(0, 0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.AddCommand(finishUpgradeCommand())
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		upgrade, err := c.Upgrade(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), upgrade, *asJSON, printUpgrade)
	})
}

func finishUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's version to that of its nodes' program, for good",
		Long: `Raise the cluster's version to that of its nodes' program. There is no way back: earlier programs are refused from then on.
It changes nothing while a node, gateway or client runs one. Machines that are switched off do not count, and need the new program when they return.
Only an explicit --timeout ends its wait.`,
		Args: arguments(0, 0),
	}
	var options client.FinishOptions
	cmd.Flags().BoolVar(&options.IgnoreClients, "ignore-clients", false, "go on although earlier gateways or clients are connected")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		ctx, cancel := withinExplicitTimeout(cmd)
		defer cancel()
		options.Progress = waitingReporter(cmd.ErrOrStderr())
		upgrade, err := c.FinishUpgrade(ctx, options)
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), upgrade, false, printUpgrade)
	})
}

func printUpgrade(out io.Writer, u client.Upgrade) {
	list := func(label string, items []string) {
		if len(items) > 0 {
			sayf(out, "%s\t%s", label, safetext.Line(strings.Join(items, ", ")))
		}
	}
	sayf(out, "version\t%d", u.Version)
	if u.Next > u.Version {
		sayf(out, "next\t%d", u.Next)
	}
	list("older nodes", u.OlderNodes)
	list("older clients", u.OlderClients)
	list("waiting", u.Waiting)
	if u.Next > u.Version && len(u.OlderNodes)+len(u.OlderClients) == 0 {
		sayf(out, "to do\t%s", finishAdvice)
	}
}

const finishAdvice = "run `meterline upgrade finish` once you no longer need the way back"

func describeVersion(s client.Status) string {
	switch {
	case s.RangesUpgrading > 0:
		return fmt.Sprintf("%d, yet to be logged by %s", s.Version, count(s.RangesUpgrading, "range"))
	case s.NodesUpgraded == 0:
		return fmt.Sprint(s.Version)
	case s.NodesUpgraded < s.Nodes:
		return fmt.Sprintf("%d; an upgrade has reached %d of %d nodes", s.Version, s.NodesUpgraded, s.Nodes)
	}
	return fmt.Sprintf("%d; all nodes are upgraded, so %s", s.Version, finishAdvice)
}
