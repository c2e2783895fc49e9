package csvimport

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/base/safetext"
	"meterline/internal/points/keys"
)

// idWatch is what the rows so far have shown of their names.
type idWatch struct {
	// The feeders or the channels are unmerged once two rows together have had one name, as merged cells never do, or an export has vouched for them.
	feedersUnmerged, channelsUnmerged  bool
	doubted, sawNoFeeder, sawNoChannel bool
}

func (r *reader) parseNames(row *row) error {
	feeder, meter, channel := r.namesOf(row.cells)
	sameFeeder, sameMeter, sameChannel := feeder == r.source.Feeder, meter == r.source.Meter, channel == r.source.Channel
	r.ids.feedersUnmerged = r.ids.feedersUnmerged || sameFeeder && feeder != ""
	r.ids.channelsUnmerged = r.ids.channelsUnmerged || sameChannel && channel != ""
	// Most rows change no name, or only go on to another numbered meter. Names that stay keep their addresses, and so compare quickly.
	switch usual := r.report.Rows > 0 && sameFeeder && sameChannel; {
	case usual && sameMeter:
	case usual && len(meter) <= keys.MaxIDLength && isDigits(meter):
		r.source.Meter = meter
	default:
		series := keys.Series{Feeder: feeder, Meter: meter, Channel: channel}
		if err := checkNames(series, !r.isExport && r.channelColumns != nil && r.values[0].channel == ""); err != nil {
			return err
		}
		if !r.hasExportHeader && !r.isTable && (r.feederColumn != none && isNoID(series.Feeder) || r.meterColumn != none && isNoID(series.Meter)) {
			return fmt.Errorf("feeder %q, meter %q: one of these is no id", series.Feeder, series.Meter)
		}
		if !r.hasExportHeader && !r.isTable && !r.options.IDsAsWritten && (r.feederColumn != none && saysSum(series.Feeder) || r.meterColumn != none && saysSum(series.Meter)) {
			return fmt.Errorf("feeder %q, meter %q: this seems to be a row of totals; if those are ids, pass --ids-as-written", series.Feeder, series.Meter)
		}
		if err := r.doubtNames(series, r.isTable || r.isExport && row.idsQuoted); err != nil {
			return err
		}
		r.source = series
	}
	return nil
}

// doubtNames stops at what a spreadsheet or a data frame does to names. It only notes what an export has vouched for, or by request.
func (r *reader) doubtNames(s keys.Series, asExported bool) error {
	doubt := func(noted *bool, sure bool, problem string) error {
		if sure && !r.options.IDsAsWritten {
			return ambiguity{fmt.Errorf("%s; mend the file, or pass --ids-as-written if it is right", problem)}
		}
		if !*noted {
			*noted = true
			r.options.notef("%s; such rows are saved just as written", problem)
		}
		return nil
	}
	// An export does not quote such ids as NA.
	missing := func(id string) bool { return safetext.LooksMissing(id) || !r.isExport && id != "" && isMissing(id) }
	switch {
	case r.feederColumn != none && safetext.LooksReformatted(s.Feeder):
		return doubt(&r.ids.doubted, !asExported, fmt.Sprintf("feeder %q looks like a reformatted number", s.Feeder))
	case r.meterColumn != none && safetext.LooksReformatted(s.Meter):
		return doubt(&r.ids.doubted, !asExported, fmt.Sprintf("meter %q looks like a reformatted number", s.Meter))
	case r.feederColumn != none && missing(s.Feeder), r.meterColumn != none && missing(s.Meter):
		return doubt(&r.ids.doubted, !asExported, fmt.Sprintf("feeder %q, meter %q: one of these looks like no id", s.Feeder, s.Meter))
	case s.Feeder == "" && r.source.Feeder != "":
		r.ids.feedersUnmerged = r.ids.feedersUnmerged || asExported
		return doubt(&r.ids.sawNoFeeder, !r.ids.feedersUnmerged, fmt.Sprintf("the feeder is empty below %q, as merged cells leave it, or an earlier release's export by meter", r.source.Feeder))
	case s.Channel == "" && r.isExport:
		return doubt(&r.ids.sawNoChannel, false, fmt.Sprintf("meter %q has an empty channel", s.Meter))
	case s.Channel == "" && r.source.Channel != "":
		return doubt(&r.ids.sawNoChannel, !r.ids.channelsUnmerged, fmt.Sprintf("the channel's cell is empty below %q, as merged cells leave it", r.source.Channel))
	}
	return nil
}

func isNoID(cell string) bool {
	return safetext.LooksMissing(cell) || strings.EqualFold(cell, "total") || strings.EqualFold(cell, "grand total")
}

var sumWords = []string{"totals", "subtotal", "sub total", "sum", "gesamt", "summe", "gesamtsumme", "zwischensumme", "gesamtergebnis"}

// saysSum matches words that could also name a main meter.
func saysSum(id string) bool {
	return slices.ContainsFunc(sumWords, func(word string) bool { return len(id) == len(word) && strings.EqualFold(id, word) })
}

func nameIn(cells []string, column int, otherwise string) string {
	if column == none {
		return otherwise
	}
	return safetext.FromCell(cells[column])
}

func checkNames(s keys.Series, needsChannel bool) error {
	if s.Meter == "" {
		return errors.New("the meter is empty")
	}
	if needsChannel && s.Channel == "" {
		return errors.New("the channel is empty")
	}
	if err := checkName("feeder", s.Feeder, keys.MaxIDLength); err != nil {
		return err
	}
	if err := checkName("meter", s.Meter, keys.MaxIDLength); err != nil {
		return err
	}
	return checkName("channel", s.Channel, keys.MaxChannelLength)
}

func checkName(what, name string, limit int) error {
	err := keys.CheckName(what, name, limit)
	if err != nil && len(name) <= limit {
		return ambiguity{fmt.Errorf("%w; name the file's encoding, as in --encoding windows-1252", err)}
	}
	return err
}
