package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [--wait [NAME...]]",
		Short: "Show the cluster's health",
		Long:  "Show the cluster's health, and what to do about anything that is wrong. It lags by a few seconds.",
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	listRanges := cmd.Flags().Bool("ranges", false, "list every range with its bounds and seats")
	wait := cmd.Flags().Bool("wait", false, "first wait until the cluster, or the named nodes, have been sound for 10s; only an explicit --timeout ends the wait")
	cmd.Args = func(cmd *cobra.Command, names []string) error {
		if *wait {
			return nil
		}
		return cobra.NoArgs(cmd, names)
	}
	return connected(cmd, 5*time.Second, func(c *client.Client, names []string) error {
		if *wait {
			ctx, cancel := withinExplicitTimeout(cmd)
			defer cancel()
			var err error
			if len(names) == 0 {
				err = awaitHealth(ctx, c.Status, cmd.ErrOrStderr())
			} else {
				err = awaitNodes(ctx, c.Nodes, names, cmd.ErrOrStderr())
			}
			if err != nil {
				return err
			}
		}
		if *listRanges {
			ranges, err := c.Ranges(cmd.Context())
			if err != nil {
				return err
			}
			return show(cmd.OutOrStdout(), ranges, *asJSON, printRanges)
		}
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), status, *asJSON, printStatus)
	})
}

func healthy(s client.Status) bool {
	return s.RangesUnavailable+s.RangesUnderReplicated+len(s.SilentNodes)+len(s.Problems) == 0
}

// show prints a value as JSON, or aligns the tab-separated columns that describe writes.
func show[T any](out io.Writer, value T, asJSON bool, describe func(io.Writer, T)) error {
	if asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	describe(table, value)
	return table.Flush()
}

func printStatus(out io.Writer, s client.Status) {
	health := "healthy"
	switch {
	case s.RangesUnavailable > 0:
		health = "UNAVAILABLE in part or whole"
	case s.RangesPartial > 0:
		health = "PARTIAL after an accepted loss or an incomplete restore"
	case s.OnlyChecking:
		health = "healthy, and checking files"
	case !healthy(s):
		health = "DEGRADED, but serving"
	}
	sayf(out, "cluster\t%s (%s)", health, s.Cluster)
	sayf(out, "version\t%s", describeVersion(s))
	sayf(out, "nodes\t%d", s.Nodes)
	sayf(out, "ranges\t%d (%d under-replicated, %d unavailable)", s.Ranges, s.RangesUnderReplicated, s.RangesUnavailable)
	if s.RangesUnchecked > 0 {
		sayf(out, "unchecked\t%s", count(s.RangesUnchecked, "range"))
	}
	sayf(out, "tree height\t%d", s.TreeHeight)
	sayf(out, "stored\t%s a copy", size(s.Bytes))
	sayf(out, "points a second\t%.0f written, %.0f read", s.PointsWrittenRate, s.PointsReadRate)
	if s.BalancePaused {
		sayf(out, "balance\t%s", pausedBalance)
	}
	if len(s.SilentNodes) > 0 {
		sayf(out, "silent nodes\t%s", safetext.Line(strings.Join(s.SilentNodes, ", ")))
	}
	for _, problem := range s.Problems {
		sayf(out, "problem\t%s", safetext.Line(problem))
	}
	for _, warning := range s.Warnings {
		sayf(out, "warning\t%s", safetext.Line(warning))
	}
}

func printRanges(out io.Writer, ranges []client.Range) {
	sayf(out, "RANGE\tLEVEL\tFROM\tLEADER\tKEEPERS\tWITNESSES")
	for _, r := range ranges {
		byRole := map[string][]string{}
		for _, seat := range r.Seats {
			name := safetext.Line(seat.Node.Name)
			if seat.Standing != "voter" {
				name = fmt.Sprintf("%s(%s)", name, seat.Standing)
			}
			byRole[seat.Role] = append(byRole[seat.Role], name)
		}
		leader := cmp.Or(safetext.Line(r.Leader), "none")
		if r.Silent {
			leader = "SILENT"
		}
		sayf(out, "%s\t%d\t%s\t%s\t%s\t%s", r.ID, r.Level, r.From, leader, strings.Join(byRole["keeper"], ","), strings.Join(byRole["witness"], ","))
	}
}
