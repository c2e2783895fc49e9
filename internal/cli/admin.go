package cli

import (
	"context"
	"errors"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/auth"
	"meterline/internal/safetext"
)

// administer makes cmd a request that waits for as long as --timeout allows, and then says what was done.
func administer(cmd *cobra.Command, request func(ctx context.Context, c *client.Client, args []string) (done string, err error)) *cobra.Command {
	return connected(cmd, 0, func(c *client.Client, args []string) error {
		ctx, cancel := withinTimeout(cmd)
		defer cancel()
		done, err := request(ctx, c, args)
		if err == nil {
			sayf(cmd.OutOrStdout(), "%s", done)
		}
		return err
	})
}

func initCommand() *cobra.Command {
	var options client.InitOptions
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found the cluster, once",
		Long:  "Found the cluster. It waits for five nodes, and refuses if any of them already belongs to a cluster.",
		Args:  cobra.NoArgs,
	}
	cmd.Flags().StringVar(&options.FeederTag, "feeder-tag", "feeder", "the line-protocol `tag` that holds the feeder")
	cmd.Flags().StringVar(&options.MeterTag, "meter-tag", "meter", "the line-protocol `tag` that holds the meter")
	options.Waiting = func(reason string) { sayf(cmd.ErrOrStderr(), "waiting: %s", reason) }
	return administer(cmd, func(ctx context.Context, c *client.Client, _ []string) (string, error) {
		return "the cluster is founded", c.Init(ctx, options)
	})
}

func leaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "leave NAME",
		Short: "Hand over all that a node holds, and say when it can be switched off",
		Long:  "Hand over all that a node holds, and say when it can be switched off.\nIf this command is interrupted the node goes on leaving; run it again to keep watching.",
		Args:  cobra.ExactArgs(1),
	}
	progress := func(p client.LeaveProgress) {
		if !p.Done {
			sayf(cmd.ErrOrStderr(), "leaving: %s to hand over; %s (%s) still needed", count(p.Seats, "seat"), count(p.Stores, "store"), size(p.Bytes))
		}
	}
	return administer(cmd, func(ctx context.Context, c *client.Client, args []string) (string, error) {
		return args[0] + " has handed everything over, and is safe to switch off", c.Leave(ctx, args[0], progress)
	})
}

func forgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget NAME",
		Short: "Declare a node gone for good",
		Long:  "Declare a node gone for good. Ranges that are waiting to hear from it count it as an empty disk.\nIt refuses if the node answers.",
		Args:  cobra.ExactArgs(1),
	}
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "restart its ranges from what is left, even if acknowledged points may be lost")
	return administer(cmd, func(ctx context.Context, c *client.Client, args []string) (string, error) {
		if !*acceptLoss {
			return args[0] + " is forgotten; `meterline status` shows the repair", c.Forget(ctx, args[0], false)
		}
		printAtRisk(ctx, cmd.OutOrStdout(), c)
		return "any loss is accepted, and the meter directory is rebuilt; `meterline status` shows the repair", c.Forget(ctx, args[0], true)
	})
}

// printAtRisk names the keys that may lose points, since no answer is marked once the loss is accepted.
// A cluster that cannot describe itself must still be recoverable, so a failure is only reported.
func printAtRisk(ctx context.Context, out io.Writer, c *client.Client) {
	status, err := c.Status(ctx)
	if err == nil && status.RangesUnavailable > 0 {
		sayf(out, "%s may lose points; keep this list, and send that data again:", count(status.RangesUnavailable, "unavailable range"))
		for _, problem := range status.Problems[:min(status.RangesUnavailable, len(status.Problems))] {
			sayf(out, "  %s", safetext.Line(problem))
		}
	}
	if err == nil && status.RangesUnavailable <= len(status.Problems) {
		return
	}
	sayf(out, "status cannot name every range at risk, so here are all ranges with their nodes:")
	ranges, err := c.Ranges(ctx)
	if err = errors.Join(err, show(out, ranges, false, printRanges)); err != nil {
		sayf(out, "the list is incomplete: %v", err)
	}
}

func credentialsCommand() *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:     "credentials DIR",
		Short:   "Make a cluster's certificates and tokens",
		Example: "  meterline credentials ./secrets --host meterline.example.com,10.0.0.1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := auth.Create(args[0], hosts...); err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			sayf(out, "Pass one of these folders as --credentials, and keep them secret:")
			for _, folder := range [][2]string{
				{auth.NodeFolder, "for every node"},
				{auth.Read.String(), "for analysts"},
				{auth.Write.String(), "for collectors"},
				{auth.Admin.String(), "for operators"},
			} {
				sayf(out, "  %-*s  %s", len(args[0])+len("/admin"), filepath.Join(args[0], folder[0]), folder[1])
			}
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "host", nil, "`names` and IP addresses by which HTTP clients will reach the nodes")
	return cmd
}
