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
	"meterline/internal/safetext"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health",
		Long:  "Show the cluster's health, and what to do about anything that is wrong. It lags by a few seconds.",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	listRanges := cmd.Flags().Bool("ranges", false, "list every range with its bounds and seats")
	return connected(cmd, 5*time.Second, func(c *client.Client, _ []string) error {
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
	case s.RangesUnderReplicated+len(s.SilentNodes)+len(s.Problems) > 0:
		health = "DEGRADED, but serving"
	}
	sayf(out, "cluster\t%s (%s)", health, s.Cluster)
	sayf(out, "nodes\t%d", s.Nodes)
	sayf(out, "ranges\t%d (%d under-replicated, %d unavailable)", s.Ranges, s.RangesUnderReplicated, s.RangesUnavailable)
	sayf(out, "tree height\t%d", s.TreeHeight)
	sayf(out, "stored\t%s a copy", size(s.Bytes))
	sayf(out, "points a second\t%.0f written, %.0f read", s.PointsWrittenRate, s.PointsReadRate)
	if len(s.SilentNodes) > 0 {
		sayf(out, "silent nodes\t%s", safetext.Line(strings.Join(s.SilentNodes, ", ")))
	}
	for _, problem := range s.Problems {
		sayf(out, "problem\t%s", safetext.Line(problem))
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
