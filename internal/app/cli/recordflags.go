package cli

import (
	"github.com/spf13/cobra"

	"meterline/internal/dataio/csvimport"
	"meterline/internal/dataio/params"
)

// addTextFlags adds those that settle how any CSV file is read.
func addTextFlags(cmd *cobra.Command, o *csvimport.Options) {
	flags := cmd.Flags()
	choice(cmd, &o.TimeFormat, "time-format", "the unit of numeric times, or the order of dates", csvimport.TimeFormats...)
	parsed(cmd, &o.Zone, "tz", "the `zone` of times written without one, such as Europe/Berlin (default UTC)", params.Zone)
	flags.StringVar(&o.Encoding, "encoding", "", "the file's `encoding`, such as windows-1252 (default UTF-8, or by its byte-order mark)")
	flags.BoolVar(&o.IDsAsWritten, "ids-as-written", false, "believe ids that look spoilt, such as 8812.0, or left out by merged cells")
	flags.BoolVar(&o.WholeFile, "whole-file", false, "the file is not cut short, though its last row has no line end")
	o.Note = func(note string) { sayf(cmd.ErrOrStderr(), "note: %s", note) }
}

func addDecimalFlag(cmd *cobra.Command, o *csvimport.Options) {
	parsed(cmd, &o.Decimal, "decimal", "the decimal `mark`: . or ,", params.DecimalMark)
}
