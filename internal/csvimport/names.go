package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"meterline/internal/keys"
	"meterline/internal/safetext"
)

// idWatch is what the rows so far have shown of their names.
type idWatch struct {
	// feederRepeats and channelRepeats mean that two rows together have had one name, as merged cells never do.
	feederRepeats, channelRepeats      bool
	doubted, sawNoFeeder, sawNoChannel bool
}

func (r *reader) parseNames(cells []string) error {
	series, first := r.sourceOf(cells), r.report.Rows == 0
	sameFeeder, sameChannel := series.Feeder == r.source.Feeder, series.Channel == r.source.Channel
	r.ids.feederRepeats = r.ids.feederRepeats || sameFeeder && series.Feeder != ""
	r.ids.channelRepeats = r.ids.channelRepeats || sameChannel && series.Channel != ""
	// Most rows change no name, or only go on to another numbered meter.
	if first || !sameFeeder || !sameChannel || series.Meter != r.source.Meter && (len(series.Meter) > keys.MaxIDLength || !isDigits(series.Meter)) {
		if err := checkNames(series, !r.isExport && r.channelColumns != nil && r.values[0].channel == ""); err != nil {
			return err
		}
		if !r.hasExportHeader && !r.isTable && (r.feederColumn != none && isNoID(series.Feeder) || r.meterColumn != none && isNoID(series.Meter)) {
			return fmt.Errorf("feeder %q, meter %q: one of these is no id", series.Feeder, series.Meter)
		}
		if err := r.doubtNames(series); err != nil {
			return err
		}
	}
	r.source = series
	return nil
}

// doubtNames stops at what a spreadsheet or a data frame does to names. In an export, or by request, it only notes it.
func (r *reader) doubtNames(s keys.Series) error {
	doubt := func(noted *bool, sure bool, problem string) error {
		if sure && !r.isExport && !r.options.IDsAsWritten {
			return ambiguity{fmt.Errorf("%s; mend the file, or pass --ids-as-written if it is right", problem)}
		}
		if !*noted {
			*noted = true
			r.options.notef("%s; such rows are saved just as written", problem)
		}
		return nil
	}
	switch {
	case r.feederColumn != none && isReformatted(s.Feeder):
		return doubt(&r.ids.doubted, true, fmt.Sprintf("feeder %q looks like a reformatted number", s.Feeder))
	case r.meterColumn != none && isReformatted(s.Meter):
		return doubt(&r.ids.doubted, true, fmt.Sprintf("meter %q looks like a reformatted number", s.Meter))
	case s.Feeder == "" && r.source.Feeder != "":
		return doubt(&r.ids.sawNoFeeder, !r.ids.feederRepeats, fmt.Sprintf("the feeder is empty below %q, as merged cells leave it", r.source.Feeder))
	case s.Channel == "" && r.isExport:
		return doubt(&r.ids.sawNoChannel, false, fmt.Sprintf("meter %q has an empty channel", s.Meter))
	case s.Channel == "" && r.source.Channel != "":
		return doubt(&r.ids.sawNoChannel, !r.ids.channelRepeats, fmt.Sprintf("the channel's cell is empty below %q, as merged cells leave it", r.source.Channel))
	}
	return nil
}

// isNoID matches what a database or a spreadsheet puts where it has no id.
func isNoID(cell string) bool {
	return cell != "" && cell[len(cell)-1] > '9' && len(cell) <= 5 &&
		slices.ContainsFunc([]string{"null", "nan", "n/a", "#n/a", `\N`, "total"}, func(word string) bool { return strings.EqualFold(cell, word) })
}

// reformattedID matches 8812.0, 8.812E+03, and 8,812 with any mark between the thousands.
var reformattedID = regexp.MustCompile(`^(\d+[.,]0+|\d([.,]\d+)?[eE]\+\d+|\d{1,3}([.,' \x{a0}\x{202f}]\d{3})+)$`)

func isReformatted(id string) bool {
	return strings.ContainsAny(id, ".,+' \u00a0\u202f") && reformattedID.MatchString(id)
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
