// Package cli is the meterline command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"meterline/client"
	"meterline/internal/base/safetext"
)

// Exit codes. Only a complete success is zero.
const (
	exitFailed  = 1
	exitUsage   = 2
	exitPartial = 3
)

// usageError is a mistake in the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// arguments bounds how many a command takes. Its errors show the command's form, where cobra's only count.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return usagef("an argument is missing; use `%s`", cmd.UseLine())
		case len(args) <= most:
			return nil
		case most == 0 && cmd.HasSubCommands():
			return cobra.NoArgs(cmd, args) // an unknown command
		}
		return usagef("unexpected argument %q; use `%s`", args[most], cmd.UseLine())
	}
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "meterline",
		Short:         "A distributed store for meter readings",
		Example:       "  meterline up --demo\n  meterline query --meter 8812 --last 5m",
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(upCommand(), nodeCommand(), gatewayCommand(), initCommand(), writeCommand(), importCommand(),
		queryCommand(), changesCommand(), sqlCommand(), listCommand(), metersCommand(), statusCommand(), queriesCommand(), balanceCommand(), upgradeCommand(), shutdownCommand(), lossCommand(), asideCommand(), bucketsCommand(), declareCommand(),
		deleteCommand(), retentionCommand(), purgeCommand(), backupCommand(), restoreCommand(), credentialsCommand(), versionCommand())

	// Whatever fails before a command starts is a mistake in the command line.
	started := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(applyEnvironment(cmd.Flags()), cmd.ValidateRequiredFlags())
		started = err == nil
		return err
	}
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	sayf(stderr, "meterline: %v", err)
	if _, usage := errors.AsType[usageError](err); usage || !started {
		sayf(stderr, "See `%s --help`.", cmd.CommandPath())
		return exitUsage
	}
	if _, partial := errors.AsType[*client.PartialError](err); partial {
		return exitPartial
	}
	return exitFailed
}

// sayf prints a line for people. Ids and messages from elsewhere cannot drive the terminal through it.
func sayf(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, safetext.Lines(fmt.Sprintf(format, args...)))
}

func isTerminal[T any](stream T) bool {
	file, ok := any(stream).(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// untilSignal ends on Ctrl-C or SIGTERM. A second signal kills the process.
func untilSignal(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(parent, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

// untilSignalOrHangUp is for a command that must finish a step even if its terminal, or the reader of its output, has gone.
// A closing terminal can send SIGHUP twice, so that one never kills the process.
func untilSignalOrHangUp(parent context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	ctx, stop := untilSignal(parent)
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return ctx, stop
	}
	ctx, stopHangUps := signal.NotifyContext(ctx, syscall.SIGHUP)
	return ctx, func() { stopHangUps(); stop() }
}
