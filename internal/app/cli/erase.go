package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/dataio/params"
)

func deleteCommand() *cobra.Command {
	var o queryOptions
	cmd := &cobra.Command{
		Use:   "delete (--meter M | --feeder F)",
		Short: "Remove points for good",
		Long: `Remove the points with from <= time < to, on every feeder that a meter has been on. Later writes are kept.
A delete of all of a meter's channels and times removes its attributes too.
Without --yes it says how many, and asks. A delete that fails is safe to repeat.`,
		Example: `  meterline delete --meter 8812
  meterline delete --feeder 14 --channel power.kw --from 2026-01-01 --to 2026-02-01 --yes`,
		Args: arguments(0, 0),
	}
	flags := cmd.Flags()
	o.addSelectionFlags(flags)
	flags.StringVar(&o.Zone, "tz", "", "the time `zone` of dates and local times (default UTC)")
	yes := flags.Bool("yes", false, "do not ask")
	strict(flags)
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		if o.meterFile != "" {
			if err := o.readMeterFile(cmd.InOrStdin()); err != nil {
				return usagef("--meter-file: %w", err)
			}
		}
		query, err := o.Deletion(time.Now())
		if err != nil {
			return usageError{err}
		}
		newUnmatched(o.Selection, query).lookUpAndSay(cmd.Context(), c, cmd.ErrOrStderr())
		if !*yes {
			points, err := c.Count(cmd.Context(), query)
			if err != nil {
				return fmt.Errorf("nothing was deleted, since the points could not be counted: %w", err)
			}
			sayf(cmd.OutOrStdout(), "This removes %s for good.", count(int(points), "point"))
			if err := confirm(cmd); err != nil {
				return err
			}
		}
		// An interrupted delete must still say how far it got.
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		if err := c.Delete(ctx, query); err != nil {
			return err
		}
		sayf(cmd.OutOrStdout(), "deleted; `meterline purge --wait` says when the bytes have left every disk")
		return nil
	})
}

func confirm(cmd *cobra.Command) error {
	fmt.Fprint(cmd.ErrOrStderr(), "Go on? [y/N] ")
	answer, _ := bufio.NewReader(io.LimitReader(cmd.InOrStdin(), 64)).ReadString('\n') // no answer is a no
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return errors.New("nothing has changed; answer yes, or give --yes")
	}
	return nil
}

func retentionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retention [730d | off]",
		Short: "Show or set the age beyond which points are removed",
		Long: `Show or set the age beyond which points are removed for good, and refused when written. The default is off.
It first says how many points will go now, and asks unless the period grows and there are none.`,
		Args: arguments(0, 1),
	}
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, args []string) error {
		if len(args) > 0 {
			if err := setRetention(cmd, c, args[0], *yes); err != nil {
				return err
			}
		}
		retention, err := c.Retention(cmd.Context())
		if retention.Lost {
			sayf(cmd.OutOrStdout(), "retention: unknown, since it may have gone in an accepted loss; nothing is removed until you set it again")
		} else if err == nil {
			sayf(cmd.OutOrStdout(), "retention: %s", params.RetentionText(retention.Period))
		}
		return err
	})
}

func setRetention(cmd *cobra.Command, c *client.Client, text string, yes bool) error {
	period, err := params.Retention(text)
	if err != nil {
		return usageError{err}
	}
	points, err := c.Expiring(cmd.Context(), period)
	switch {
	case err != nil && yes:
		sayf(cmd.ErrOrStderr(), "the old points could not be counted: %v", err)
	case err != nil:
		return fmt.Errorf("nothing has changed, since the old points could not be counted: %w", err)
	case period != 0:
		sayf(cmd.OutOrStdout(), "This removes %s from before %s for good, and others as they reach that age.",
			count(int(points), "point"), time.Now().Add(-period).UTC().Format(time.RFC3339))
	}
	if period != 0 && !yes {
		// The count goes by this machine's clock, which may be slow.
		old, err := c.Retention(cmd.Context())
		if err == nil && (points > 0 || old.Period == 0 || period < old.Period) {
			err = confirm(cmd)
		}
		if err != nil {
			return err
		}
	}
	ctx, stop := untilSignal(cmd.Context())
	defer stop()
	return c.SetRetention(ctx, period)
}

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge",
		Short: "Show which nodes may still hold the bytes of deleted points",
		Long: `Show which nodes may still hold the bytes of deleted points, and have them hurry. They remove those bytes unasked too.
The exit code is 0 only if none does.`,
		Args: arguments(0, 0),
	}
	wait := cmd.Flags().Bool("wait", false, "wait until none does")
	return connected(cmd, 0, func(c *client.Client, _ []string) error {
		ctx, cancel := withinTimeout(cmd)
		defer cancel()
		if *wait {
			reported := 0
			if err := c.AwaitPurge(ctx, func(left []client.Unpurged) {
				if len(left) != reported {
					reported = len(left)
					sayf(cmd.ErrOrStderr(), "waiting for %s, such as %s: %s", count(len(left), "node"), left[0].Name, left[0].Where)
				}
			}); err != nil {
				return err
			}
		} else if left, err := c.Unpurged(ctx); err != nil {
			return err
		} else if len(left) > 0 {
			return errors.Join(show(cmd.OutOrStdout(), left, false, printUnpurged), fmt.Errorf("%s may still hold deleted points", count(len(left), "node")))
		}
		sayf(cmd.OutOrStdout(), "no node holds deleted points")
		return nil
	})
}

func printUnpurged(out io.Writer, left []client.Unpurged) {
	sayf(out, "NODE\tWHERE")
	for _, node := range left {
		sayf(out, "%s\t%s", node.Name, node.Where)
	}
}
