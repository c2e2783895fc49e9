package cli

import (
	"cmp"
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/params"
)

// exchangeOptions say which exchanges to declare or withdraw.
type exchangeOptions struct {
	one    params.Exchange
	file   string
	reader params.ExchangeReader
}

func declareExchangeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exchange (--meter M --channel C --time T --final X --initial Y | --file FILE)",
		Short: "Say that meters were replaced, and what the old and the new ones read",
		Long: `Say that a meter was replaced by another with the same id. An increase then runs up to the old meter's
final reading, and on from the new one's initial reading. This replaces any exchange at the same time.

A file is CSV with the columns meter,channel,time,final,initial, and perhaps feeder. If a line is bad, none is stored.`,
		Example: `  meterline declare exchange --meter 8812 --channel energy.kwh --time 2026-03-02T10:15:00Z --final 48211.6 --initial 0.4
  meterline declare exchange --file fitted.csv --tz Europe/Berlin`,
		Args: arguments(0, 0),
	}
	var o exchangeOptions
	flags := cmd.Flags()
	flags.StringVar(&o.one.Meter, "meter", "", "the meter's `id`")
	flags.StringVar(&o.one.Feeder, "feeder", "", "its `feeder`, if it has been on several and ids are not declared unique")
	flags.StringVar(&o.one.Channel, "channel", "", "the `channel` that the readings are of")
	flags.StringVar(&o.one.Time, "time", "", "the `time` of the exchange")
	flags.StringVar(&o.one.Final, "final", "", "the old meter's last `reading`")
	flags.StringVar(&o.one.Initial, "initial", "", "the new meter's first `reading`")
	flags.StringVar(&o.file, "file", "", "a CSV `file` of exchanges, or - for standard input")
	addTextFlags(cmd, &o.reader.Options)
	addDecimalFlag(cmd, &o.reader.Options)
	strict(flags)
	flags.BoolVar(&o.reader.Withdraw, "withdraw", false, "end those that are declared at these times")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		exchanges, err := o.read(cmd.InOrStdin())
		if err != nil {
			return err
		}
		act, done := c.DeclareExchanges, "declared"
		if o.reader.Withdraw {
			act, done = c.WithdrawExchanges, "withdrew"
		}
		return sayIfDone(cmd, act(cmd.Context(), exchanges), "%s %s", done, count(len(exchanges), "exchange"))
	})
}

func (o *exchangeOptions) read(stdin io.Reader) ([]client.Exchange, error) {
	reader := o.reader
	switch {
	case (o.file == "") == (o.one == params.Exchange{}):
		return nil, usagef("describe one exchange, or give --file, and not both")
	case o.file == "-":
		return reader.File(stdin)
	case o.file == "":
		one, err := reader.One(o.one)
		if err != nil {
			return nil, usageError{err}
		}
		return []client.Exchange{one}, nil
	}
	file, err := os.Open(o.file)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return reader.File(file)
}

func listExchangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exchanges [--meter M | --feeder F] [--channel C] [--from T] [--to T]",
		Short: "List the declared exchanges, as CSV that 'declare exchange --file' reads",
		Args:  arguments(0, 0),
	}
	var o queryOptions
	o.addSelectionFlags(cmd.Flags())
	cmd.Flags().StringVar(&o.Zone, "tz", "", "the time `zone` of dates and local times (default UTC)")
	strict(cmd.Flags())
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		if o.meterFile != "" {
			if err := o.readMeterFile(cmd.InOrStdin()); err != nil {
				return usagef("--meter-file: %w", err)
			}
		}
		o.All = len(o.Meters)+len(o.Feeders) == 0
		query, err := o.Query(time.Now())
		if err != nil {
			return usageError{err}
		}
		query.Partial = true
		exchanges, err := c.Exchanges(cmd.Context(), query)
		if _, partial := errors.AsType[*client.PartialError](err); err != nil && !partial {
			return err
		}
		out := cmd.OutOrStdout()
		if isTerminal(out) {
			out = safetext.Terminal(out)
		}
		return cmp.Or(params.WriteExchanges(out, exchanges), err)
	})
}
