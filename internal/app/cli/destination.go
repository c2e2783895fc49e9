package cli

import (
	"io"

	"github.com/spf13/cobra"

	"meterline/internal/base/safetext"
	"meterline/internal/dataio/export"
)

// destination is where an answer goes, and in what format.
type destination struct {
	format export.Format
	output string
	// stdout is nil for a file.
	stdout io.Writer
}

func (d *destination) addFlags(cmd *cobra.Command) {
	choice(cmd, &d.format, "format", "the format (default by --output's extension, else table)", export.Formats...)
	cmd.Flags().StringVarP(&d.output, "output", "o", "", "write to this `file`, which appears only when it is finished")
}

func (d *destination) check(cmd *cobra.Command) (err error) {
	if d.format, err = outputFormat(d.format, d.output); err != nil || d.output != "" && d.output != "-" {
		return err
	}
	if d.stdout = cmd.OutOrStdout(); isTerminal(d.stdout) {
		if d.format.Binary() {
			return usagef("%s is binary; pass --output FILE, or pipe it", d.format)
		}
		d.stdout = safetext.Terminal(d.stdout)
	}
	return nil
}

func (d *destination) write(answer func(io.Writer) error) error {
	write := func(out io.Writer) error {
		if d.format == export.CSV || d.format == export.Table {
			out = midRow(out)
		}
		return answer(out)
	}
	if d.stdout == nil {
		return writeWhole(d.output, write)
	}
	return write(d.stdout)
}
