package httpapi

import (
	"fmt"
	"slices"

	"meterline/internal/dataio/csvimport"
	"meterline/internal/dataio/params"
)

// textParameters settle how a body of CSV is read, as the flags of the same names do.
var textParameters = []string{"tz", "time_format", "encoding", "ids_as_written"}

func (f form) textOptions() (o csvimport.Options, err error) {
	// A request's framing shows that it was not cut.
	o = csvimport.Options{WholeFile: true, Encoding: f.Get("encoding"), TimeFormat: csvimport.TimeFormat(f.Get("time_format"))}
	if o.TimeFormat != "" && !slices.Contains(csvimport.TimeFormats, o.TimeFormat) {
		return o, fmt.Errorf("time_format: choose one of %v", csvimport.TimeFormats)
	}
	if f.Get("tz") != "" {
		if o.Zone, err = f.selection().Location(); err != nil {
			return o, err
		}
	}
	if mark := f.Get("decimal"); mark != "" {
		if o.Decimal, err = params.DecimalMark(mark); err != nil {
			return o, fmt.Errorf("decimal: %w", err)
		}
	}
	o.IDsAsWritten, err = f.flag("ids_as_written")
	return o, err
}
