package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meterline/client"
)

func lossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "loss",
		Short: "Show or lift the marks that 'node forget --accept-loss' or an incomplete restore leaves",
		Args:  arguments(0, 0),
		RunE:  func(*cobra.Command, []string) error { return usagef("choose list or resent") },
	}
	cmd.AddCommand(lossListCommand(), resentCommand())
	return cmd
}

func lossListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the keys that may lack acknowledged points", Args: arguments(0, 0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return connected(cmd, 0, func(c *client.Client, _ []string) error {
		ctx, cancel := withinTimeout(cmd)
		defer cancel()
		losses, err := c.Losses(ctx)
		if err != nil && len(losses) > 0 && !*asJSON {
			return errors.Join(show(cmd.OutOrStdout(), losses, false, printLosses), fmt.Errorf("this list may be short: %w", err))
		} else if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), losses, *asJSON, printLosses)
	})
}

func printLosses(out io.Writer, losses []client.Loss) {
	if len(losses) == 0 {
		sayf(out, "no range is marked as having lost points")
		return
	}
	sayf(out, "These keys may lack points of any time. Finish any restore, or send that data again and then run `meterline loss resent`.")
	sayf(out, "An accepted loss may also have undone deletes in them. Run those again first.")
	sayf(out, "`meterline aside list` shows what the nodes have kept from before it.")
	sayf(out, "RANGE\tFROM\tUP TO")
	for _, loss := range losses {
		sayf(out, "%s\t%s\t%s", loss.Range, loss.From, loss.To)
	}
}

func resentCommand() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "resent {RANGE... | --all}",
		Short: "Say that the lost data has been sent again, so that answers count as whole",
		Long:  "Say that the lost data has been sent again, or is given up, so that answers count as whole.\nRun recent deletes again first, as the loss may have undone them.\nThis cannot be undone. 'meterline loss list' names the ranges.",
		Args: func(_ *cobra.Command, ranges []string) error {
			if all == (len(ranges) > 0) {
				return errors.New("either name ranges, or give --all")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "speak for every marked range")
	return administer(cmd, func(ctx context.Context, c *client.Client, ranges []string) (string, error) {
		if err := c.Resent(ctx, ranges...); err != nil {
			return "", err
		}
		left, err := c.Losses(ctx)
		if len(left) == 0 {
			return "no range is marked any more", err
		}
		return count(len(left), "range") + " still marked; see `meterline loss list`", err
	})
}
