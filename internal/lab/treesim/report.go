package treesim

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

func reportCommand() *cobra.Command {
	var plots string
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Print a table of the JSON results on standard input, and plot them",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var results []Result
			for in := json.NewDecoder(cmd.InOrStdin()); in.More(); {
				var r Result
				if err := in.Decode(&r); err != nil {
					return fmt.Errorf("result %d: %w", len(results)+1, err)
				}
				if err := r.Config.check(); err != nil {
					return fmt.Errorf("result %d: %w", len(results)+1, err)
				}
				results = append(results, r)
			}
			if err := writeTable(cmd.OutOrStdout(), results); err != nil || plots == "" {
				return err
			}
			return writePlots(plots, results)
		},
	}
	cmd.Flags().StringVar(&plots, "plots", "", "folder to write SVG plots to")
	return cmd
}

func (s Spread) String() string { return fmt.Sprintf("%.1f / %.0f / %.0f", s.Mean, s.P99, s.Max) }

func (s Searches) String() string {
	if s.Failed > 0 {
		return fmt.Sprintf("%s, %d FAILED", s.Hops, s.Failed)
	}
	return s.Hops.String()
}

func (h Healing) String() string {
	text := seconds(h.Links) + " / " + seconds(h.Status)
	if h.Searches.Failed > 0 {
		text += fmt.Sprintf(", %d FAILED", h.Searches.Failed)
	}
	return text
}

func seconds(s float64) string {
	if s == Failed {
		return "FAILED"
	}
	return fmt.Sprintf("%.1f", s)
}

func percent(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }

// handover returns the mean of the handovers, and the longest chain.
func (r *Result) handover() (seats, messages, machines float64, hops int) {
	n := float64(len(r.Handovers))
	for _, h := range r.Handovers {
		seats += float64(h.Seats) / n
		messages += float64(h.Messages) / n
		machines += float64(h.Machines) / n
		hops = max(hops, h.Hops)
	}
	return seats, messages, machines, hops
}

func (r *Result) rows() [][2]string {
	var rows [][2]string
	row := func(name string, values ...any) { rows = append(rows, [2]string{name, fmt.Sprint(values...)}) }
	seats, messages, machines, hops := r.handover()
	row("machines / ranges", r.Config.Machines, " / ", r.Config.Ranges)
	row("key order / top / seed", r.Config.KeyOrder, " / ", r.Config.TopSize, " / ", r.Config.Seed)
	row("height: true / in status", r.Height, " / ", r.StatusHeight)
	row("hops, new client, while growing", r.Growing)
	row("  false alarms in 50 looks at status", r.FalseAlarms)
	row("hops, new client, churn", r.Cold)
	row("hops, warm client, churn", r.Warm)
	row("warm searches of one hop", percent(r.Warm.OneHop))
	row("hops, 10,000 new clients", r.Burst)
	row("  seen by the busiest machine", percent(r.Burst.Busiest))
	row("hops, skip graph", r.SkipGraph)
	row("  seen by the busiest machine", percent(r.SkipGraph.Busiest))
	row("routes a machine", r.Idle.Routes)
	row("routes a machine, skip graph", r.SkipGraphRoutes)
	row("idle: messages a second", r.Idle.Messages)
	row("idle: bytes a second", r.Idle.Bytes)
	row("idle: peers in 30 s", r.Idle.Peers)
	row("  if each range reported", r.RangeReportPeers)
	row("idle, two ranges: messages a second", r.Seatless.Messages)
	row("idle, two ranges: peers in 30 s", r.Seatless.Peers)
	row("hops under a dead high range", r.AroundHigh)
	row("s to right links / status: growth", r.Grown)
	row("  churn", r.Churned)
	measured := len(rows)
	row("join: hops", Searches{Hops: r.Join.Hops, Failed: r.Join.Failed})
	row("join: messages", r.Join.Messages)
	row("handover: seats / hops", fmt.Sprintf("%.0f / %d", seats, hops))
	row("handover: messages / machines", fmt.Sprintf("%.0f / %.0f", messages, machines))
	row("hops, root dead", r.RootLost.Searches)
	row("  s until counted / named", seconds(r.RootLost.Counted), " / ", seconds(r.RootLost.Named))
	row("hops, largest subtree's top dead", r.HighLost.Searches)
	row("  s until counted / named", seconds(r.HighLost.Counted), " / ", seconds(r.HighLost.Named))
	row("s to right links / status: root back", r.RootLost.Healing)
	row("  high range back", r.HighLost.Healing)
	row("  partition", r.Partition)
	row("  blackout", r.Blackout)
	for i := measured; i < len(rows) && r.Config.SearchesOnly; i++ {
		rows[i][1] = "-"
	}
	return rows
}

func writeTable(out io.Writer, results []Result) error {
	var lines []string
	for _, r := range results {
		for i, row := range r.rows() {
			if i == len(lines) {
				lines = append(lines, row[0])
			}
			lines[i] += "\t" + row[1]
		}
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "Simulated. Three numbers are mean / 99th percentile / maximum.\n%s\n", strings.Join(lines, "\n"))
	return table.Flush()
}
