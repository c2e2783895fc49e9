package cli

import (
	_ "embed"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"meterline/internal/base/format"
)

// release is a file of the source, so that every way of building gives the same number. deploy/release reads it too.
//
//go:embed release.txt
var release string

func version() string { return strings.TrimSpace(release) }

// commit is empty unless the Go tool has recorded one.
func commit() (hash string) {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			hash = setting.Value[:min(len(setting.Value), 8)] + hash
		} else if setting.Key == "vcs.modified" && setting.Value == "true" {
			hash += ", with changes"
		}
	}
	return hash
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  arguments(0, 0),
		Run: func(cmd *cobra.Command, _ []string) {
			out := cmd.OutOrStdout()
			sayf(out, "meterline %s %s %s/%s", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			sayf(out, "it runs clusters of version %d through %d", format.Earliest, format.Latest)
			if hash := commit(); hash != "" {
				sayf(out, "it was built from commit %s", hash)
			}
		},
	}
}
