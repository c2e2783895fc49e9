package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meterline/internal/base/admission"
	"meterline/internal/base/gcpace"
	"meterline/internal/dataio/params"
)

// daemon is what a command that serves until it is stopped is given.
type daemon struct {
	logger *slog.Logger
	memory admission.Budget
	reload <-chan os.Signal
}

// serving makes cmd such a command: it gains the flags for memory and logs, and heeds signals.
func serving(cmd *cobra.Command, run func(context.Context, daemon) error) *cobra.Command {
	memory := admission.DefaultBudget()
	var level slog.Level
	var logFormat string
	parsed(cmd, &memory, "memory", "use at most this `size` of memory, beside the page cache (default 5/8 of the machine's, up to 8GiB)", parseBudget)
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	choice(cmd, &logFormat, "log-format", "how to log to standard error (default text)", "text", "json")
	fromEnvironment(cmd.Flags(), "memory", "log-level", "log-format")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log := newLogBuffer(cmd.ErrOrStderr())
		defer log.flush()
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		hangups := make(chan os.Signal, 1)
		signal.Notify(hangups, syscall.SIGHUP)
		defer signal.Stop(hangups)
		gcpace.Limit(int64(memory))
		go gcpace.Run(ctx)
		return run(ctx, daemon{newLogger(log, logFormat, level), memory, hangups})
	}
	return cmd
}

func parseBudget(text string) (admission.Budget, error) {
	bytes, err := params.Bytes(text)
	if err == nil && admission.Budget(bytes) < admission.MinBudget {
		err = fmt.Errorf("a node needs at least %dMiB", admission.MinBudget>>20)
	}
	return admission.Budget(bytes), err
}

func newLogger(out io.Writer, format string, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if format == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}
