package treesim

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"meterline/internal/node/tree"
)

type curve struct {
	name  string
	of    func(Config) bool
	value func(*Result) float64
}

type chart struct {
	file, title string
	logY        bool
	curves      []curve
}

func atRandom(c Config) bool   { return c.TopSize == tree.DefaultTopSize && !c.KeyOrder }
func inKeyOrder(c Config) bool { return c.TopSize == tree.DefaultTopSize && c.KeyOrder }
func plain(c Config) bool      { return c.TopSize == 1 }

var charts = []chart{
	{file: "tree-search", title: "Height, and hops of a search under churn", curves: []curve{
		{"new client, p99", atRandom, func(r *Result) float64 { return r.Cold.Hops.P99 }},
		{"new client, mean", atRandom, func(r *Result) float64 { return r.Cold.Hops.Mean }},
		{"new client, mean, key order", inKeyOrder, func(r *Result) float64 { return r.Cold.Hops.Mean }},
		{"warm client, mean", atRandom, func(r *Result) float64 { return r.Warm.Hops.Mean }},
		{"height", atRandom, func(r *Result) float64 { return float64(r.Height) }},
		{"height, key order", inKeyOrder, func(r *Result) float64 { return float64(r.Height) }},
	}},
	{file: "tree-join-hops", title: "Hops of a join and a leave", curves: []curve{
		{"join, mean", atRandom, func(r *Result) float64 { return r.Join.Hops.Mean }},
		{"join, most", atRandom, func(r *Result) float64 { return r.Join.Hops.Max }},
		{"leave, longest chain", atRandom, func(r *Result) float64 { _, _, _, hops := r.handover(); return float64(hops) }},
	}},
	{file: "tree-join-messages", title: "Messages of a join and a leave", logY: true, curves: []curve{
		{"handing over 100 seats", atRandom, func(r *Result) float64 { seats, messages, _, _ := r.handover(); return 100 * messages / seats }},
		{"join, up to the first offer", atRandom, func(r *Result) float64 { return r.Join.Messages.Mean }},
	}},
	{file: "tree-busiest", title: "Percent of 10,000 new clients' searches at the busiest machine", logY: true, curves: []curve{
		{"plain tree", plain, func(r *Result) float64 { return 100 * r.Burst.Busiest }},
		{"copied top", atRandom, func(r *Result) float64 { return 100 * r.Burst.Busiest }},
		{"skip graph", atRandom, func(r *Result) float64 { return 100 * r.SkipGraph.Busiest }},
	}},
	{file: "tree-idle", title: "An idle machine, mean", curves: []curve{
		{"peers if each range reported", atRandom, func(r *Result) float64 { return r.RangeReportPeers.Mean }},
		{"peers in 30 s", atRandom, func(r *Result) float64 { return r.Idle.Peers.Mean }},
		{"messages a second", atRandom, func(r *Result) float64 { return r.Idle.Messages.Mean }},
	}},
}

func writePlots(dir string, results []Result) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	slices.SortStableFunc(results, func(a, b Result) int { return cmp.Compare(a.Config.Machines, b.Config.Machines) })
	for _, c := range charts {
		if err := c.write(filepath.Join(dir, c.file+".svg"), results); err != nil {
			return fmt.Errorf("plot %s: %w", c.file, err)
		}
	}
	return nil
}

func (c chart) write(path string, results []Result) error {
	var lines []any
	var ticks plot.ConstantTicks
	for _, curve := range c.curves {
		var points plotter.XYs
		for i := range results {
			if r := &results[i]; curve.of(r.Config) && curve.value(r) > 0 {
				x := float64(r.Config.Machines)
				points = append(points, plotter.XY{X: x, Y: curve.value(r)})
				if tick := (plot.Tick{Value: x, Label: fmt.Sprint(x)}); !slices.Contains(ticks, tick) {
					ticks = append(ticks, tick)
				}
			}
		}
		if len(points) > 1 {
			lines = append(lines, curve.name, points)
		}
	}
	if len(ticks) < 2 || len(lines) == 0 {
		return fmt.Errorf("needs results for two or more cluster sizes with the default top")
	}
	p := plot.New()
	p.Title.Text, p.X.Label.Text = c.title+" (simulated)", "machines"
	p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, ticks
	p.Legend.Top, p.Legend.Left = true, true
	if err := plotutil.AddLinePoints(p, lines...); err != nil {
		return err
	}
	// Leave room for the legend above the curves.
	if c.logY {
		p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
		p.Y.Min, p.Y.Max = p.Y.Min/2, p.Y.Max*6
	} else {
		p.Y.Min, p.Y.Max = 0, p.Y.Max*(1.1+0.1*float64(len(c.curves)))
	}
	return p.Save(16*vg.Centimeter, 10*vg.Centimeter, path)
}
