package cli

import (
	"io"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/sql/render"
	"meterline/internal/sql/syntax"
)

func sqlCommand() *cobra.Command {
	var to destination
	cmd := &cobra.Command{
		Use:   "sql STATEMENT",
		Short: "Ask in SQL",
		Long: `Run a SELECT of the tables readings and latest, or the functions totals and increases, as PostgreSQL would.
A statement of - is read from standard input. The exit code is 0 only for a complete answer.`,
		Example: `  meterline sql "select feeder, max(value) from readings where channel = 'power.kw' and time > now() - interval '1 day' group by 1"
  meterline sql "set time zone 'Europe/Berlin'; select time::date, avg(value) from readings where meter = '8812' group by 1" --output days.parquet`,
		Args: cobra.ExactArgs(1),
	}
	to.addFlags(cmd)
	return connected(cmd, 0, func(c *client.Client, args []string) error {
		if err := to.check(cmd); err != nil {
			return err
		}
		text := args[0]
		if text == "-" {
			read, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), syntax.MaxBytes+1))
			if text = string(read); err != nil {
				return err
			}
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		return to.write(func(out io.Writer) error {
			_, err := render.Write(ctx, render.Engine(c), text, out, to.format)
			return err
		})
	})
}
