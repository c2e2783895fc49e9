package bench

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/spf13/cobra"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

func plotCommand() *cobra.Command {
	var title string
	command := &cobra.Command{
		Use:   "plot FILE.svg",
		Short: "Draw waits from CSV on standard input, whose header is: curve, the x axis, the y axis",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			chart, err := chartOf(command.InOrStdin())
			if err != nil {
				return err
			}
			chart.Title.Text = title
			return chart.Save(17*vg.Centimeter, 9*vg.Centimeter, args[0])
		},
	}
	command.Flags().StringVar(&title, "title", "", "the line above the plot")
	return command
}

// chartOf has a logarithmic y axis, with a decade above the curves for the legend.
func chartOf(text io.Reader) (*plot.Plot, error) {
	reader := csv.NewReader(text)
	reader.FieldsPerRecord = 3
	rows, err := reader.ReadAll()
	if err != nil || len(rows) < 2 {
		return nil, errors.Join(errors.New("want a header and rows of three columns"), err)
	}
	var names []string
	curves := map[string]plotter.XYs{}
	for _, row := range rows[1:] {
		x, errX := strconv.ParseFloat(row[1], 64)
		y, errY := strconv.ParseFloat(row[2], 64)
		if errX != nil || errY != nil || !(y > 0) {
			return nil, fmt.Errorf("the row %q needs two numbers, the second above zero", row)
		}
		if curves[row[0]] == nil {
			names = append(names, row[0])
		}
		curves[row[0]] = append(curves[row[0]], plotter.XY{X: x, Y: y})
	}
	chart := plot.New()
	chart.X.Label.Text, chart.Y.Label.Text = rows[0][1], rows[0][2]
	chart.Y.Scale, chart.Y.Tick.Marker, chart.Legend.Top, chart.Legend.Left = plot.LogScale{}, plot.LogTicks{Prec: -1}, true, true
	chart.Add(plotter.NewGrid())
	for i, name := range names {
		line, err := plotter.NewLine(curves[name])
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = plotutil.DarkColors[i%len(plotutil.DarkColors)], vg.Points(1.5)
		chart.Add(line)
		chart.Legend.Add(name, line)
	}
	chart.Y.Min, chart.Y.Max = math.Pow(10, math.Floor(math.Log10(chart.Y.Min))), 10*chart.Y.Max
	return chart, nil
}
