package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"meterline/internal/base/format"
)

// version is what the Go tool recorded: a tag, or a date and a commit.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			sayf(cmd.OutOrStdout(), "meterline %s %s %s/%s", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			sayf(cmd.OutOrStdout(), "it runs clusters of version %d through %d", format.Earliest, format.Latest)
		},
	}
}
