// Command meterlab holds Meterline's benchmarks, simulators and fault drivers.
// They are kept out of meterline so that they never ship to a storage machine.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meterline/internal/lab/bench"
	"meterline/internal/lab/check"
	"meterline/internal/lab/hotspots"
	"meterline/internal/lab/overload"
	"meterline/internal/lab/scale"
	"meterline/internal/lab/sim"
	"meterline/internal/lab/treesim"
)

func main() {
	root := &cobra.Command{
		Use:           "meterlab",
		Short:         "Measure and test Meterline",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addProfileFlag(root)
	root.AddCommand(
		bench.Command(),
		bench.OpsCommand(),
		hotspots.Command(),
		check.Command(),
		overload.Command(),
		scale.Command(),
		sim.Command(),
		treesim.Command(),
	)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal has begun an orderly end, a second kills the program.
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "meterlab:", err)
		os.Exit(1)
	}
}
