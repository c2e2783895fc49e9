package cli

import (
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
)

const pausedBalance = "paused, so only repairs go on until `meterline balance resume`"

func balanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance",
		Short: "Show, pause or resume the splits and moves that are not repairs",
		Args:  arguments(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.AddCommand(
		setBalanceCommand(true, &cobra.Command{
			Use:   "pause",
			Short: "Hold splits and moves that are not repairs, and wait until nothing is moving",
			Long: `Hold splits and moves that are not repairs, in the whole cluster and through restarts, until 'meterline balance resume'.
It returns once nothing is moving. Only an explicit --timeout ends that wait, and the pause stands even then.`,
		}),
		setBalanceCommand(false, &cobra.Command{Use: "resume", Short: "Let splits and moves go on"}),
	)
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		balance, err := c.Balance(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), balance, *asJSON, printBalance)
	})
}

func setBalanceCommand(paused bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = arguments(0, 0)
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		ctx, cancel := withinExplicitTimeout(cmd)
		defer cancel()
		report := waitingReporter(cmd.ErrOrStderr())
		err := c.SetBalance(ctx, paused, func(b client.Balance) { report(b.Waiting) })
		if err == nil {
			printBalance(cmd.OutOrStdout(), client.Balance{Paused: paused})
		}
		return err
	})
}

// waitingReporter says what a command waits for, each time that changes.
func waitingReporter(out io.Writer) func(waiting []string) {
	var said string
	return func(waiting []string) {
		if reason := safetext.Line(strings.Join(waiting, "; ")); reason != said {
			sayf(out, "waiting: %s", reason)
			said = reason
		}
	}
}

// withinExplicitTimeout is for waits that may rightly be long, which the default of --timeout must not end.
func withinExplicitTimeout(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	if cmd.Flags().Changed("timeout") {
		return withinTimeout(cmd)
	}
	return context.WithCancel(cmd.Context())
}

func printBalance(out io.Writer, b client.Balance) {
	if b.Paused {
		sayf(out, "balance: %s", pausedBalance)
	} else {
		sayf(out, "balance: running")
	}
	for _, reason := range b.Waiting {
		sayf(out, "waiting: %s", safetext.Line(reason))
	}
}
