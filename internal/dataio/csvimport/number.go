package csvimport

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meterline/internal/base/decimal"
)

// numberParser reads the values of one file, which has one decimal mark.
type numberParser struct {
	// mark is zero until a number has shown which it is.
	mark byte
	// given means that the user chose the mark, so a number with the other is only a bad one.
	given bool
	// pointIsMark reads 1.234 as a fraction while the mark is unknown, since the comma parts the cells or we wrote the file.
	pointIsMark bool
	// assumed means that the mark rests on that alone, so a comma could be the mark as well.
	assumed bool
	// keepsNaN is for the long form, where a missing reading needs no filler.
	keepsNaN bool
}

// numberSyntax allows groups of thousands, by the other mark, a space or an apostrophe.
var numberSyntax = map[byte]*regexp.Regexp{
	'.': regexp.MustCompile(`^[-+−]?((\d+|[1-9]\d{0,2}([, '’\x{a0}\x{202f}]\d{3})+)(\.\d*)?|\.\d+)([eE][-+]?\d+)?$`),
	',': regexp.MustCompile(`^[-+−]?((\d+|[1-9]\d{0,2}([. '’\x{a0}\x{202f}]\d{3})+)(,\d*)?|,\d+)([eE][-+]?\d+)?$`),
}

func isNumber(cell string) bool {
	if _, ok := decimal.ParseShort(cell, '.'); ok {
		return true
	}
	if _, ok := decimal.ParseShort(cell, ','); ok || strings.IndexByte(cell, ':') >= 0 {
		return ok
	}
	_, nonFinite := parseNonFinite(cell)
	return nonFinite || numberSyntax['.'].MatchString(cell) || numberSyntax[','].MatchString(cell)
}

// parseNonFinite also takes the infinities that pandas, Polars and R write.
func parseNonFinite(cell string) (float64, bool) {
	switch cell {
	case "inf", "Inf":
		return math.Inf(1), true
	case "-inf":
		return math.Inf(-1), true
	}
	return decimal.ParseNonFinite(cell)
}

var quantitySyntax = regexp.MustCompile(`^[-−+<>~(\p{Sc}\p{Zs}]*[.,]?\d[\d.,'\p{Zs}]*([eE][-+]?\d+\p{Zs}+)?([\p{L}\p{Sc}%°)²³]{0,5}(/\p{L}{1,4})?|-)$`)

// isQuantity matches a number with a unit, whose column must not be dropped as text.
func isQuantity(cell string) bool { return quantitySyntax.MatchString(cell) }

func isMissing(cell string) bool {
	return len(cell) <= 4 && slices.Contains([]string{"", "-", "--", "?", "na", "n/a", "#n/a", "nan", "null", "none"}, strings.ToLower(cell))
}

// provenMark returns the decimal mark if a number is valid with only one.
func provenMark(cell string) byte {
	switch point, comma := numberSyntax['.'].MatchString(cell), numberSyntax[','].MatchString(cell); {
	case point && !comma:
		return '.'
	case comma && !point:
		return ','
	}
	return 0
}

// parse reports present as false for a cell that says there was no reading.
func (p *numberParser) parse(cell string) (value float64, present bool, err error) {
	mark := p.mark
	if mark == 0 {
		if mark, err = p.learnMark(cell); err != nil {
			return 0, false, err
		}
	}
	if value, ok := decimal.ParseShort(cell, mark); ok {
		return value, true, nil
	}
	if value, ok := parseNonFinite(cell); ok && p.keepsNaN {
		return value, true, nil
	}
	if isMissing(cell) {
		return 0, false, nil
	}
	if p.assumed && strings.Contains(cell, ",") && isNumber(cell) && provenMark(cell) == 0 {
		return 0, false, fractionOrThousands(cell)
	}
	if value, err = parseLong(cell, mark); err != nil && !p.given && provenMark(cell) != 0 && provenMark(cell) != mark {
		err = ambiguity{fmt.Errorf("%w; pass --decimal . or --decimal , to say which is right", err)}
	}
	return value, err == nil, err
}

// admit is parse for a number that was stored as one.
func (p *numberParser) admit(value float64) (present bool, err error) {
	if !p.keepsNaN && math.IsInf(value, 0) {
		return false, fmt.Errorf("%q is not a number", fmt.Sprint(value))
	}
	return p.keeps(value), nil
}

func (p *numberParser) keeps(value float64) bool { return p.keepsNaN || !math.IsNaN(value) }

func (p *numberParser) learnMark(cell string) (byte, error) {
	if strings.IndexByte(cell, '.') < 0 && strings.IndexByte(cell, ',') < 0 {
		return '.', nil
	}
	if p.mark = provenMark(cell); p.mark != 0 {
		return p.mark, nil
	}
	if !isNumber(cell) {
		return '.', nil
	}
	if p.pointIsMark && !strings.Contains(cell, ",") {
		p.mark, p.assumed = '.', true
		return p.mark, nil
	}
	return 0, fractionOrThousands(cell)
}

func fractionOrThousands(cell string) error {
	return ambiguity{fmt.Errorf("%q could be a fraction or thousands; pass --decimal . or --decimal ,", cell)}
}

func parseLong(cell string, mark byte) (float64, error) {
	plain := cell
	// Most long numbers are only float noise, and need no regular expression.
	if mark != '.' || strings.Trim(cell, "0123456789.-+eE") != "" {
		if !numberSyntax[mark].MatchString(cell) {
			if isNumber(cell) && provenMark(cell) != 0 {
				return 0, fmt.Errorf("%.40q is not a number with this file's decimal mark, %q", cell, mark)
			}
			return 0, fmt.Errorf("%.40q is not a number", cell)
		}
		plain = strings.Map(func(r rune) rune {
			switch {
			case r == rune(mark):
				return '.'
			case r == '−':
				return '-'
			case strings.ContainsRune("0123456789-+eE", r):
				return r
			}
			return -1
		}, cell)
	}
	value, err := strconv.ParseFloat(plain, 64)
	if errors.Is(err, strconv.ErrRange) {
		return 0, fmt.Errorf("%.40q is too large for a float64", cell)
	} else if err != nil {
		return 0, fmt.Errorf("%.40q is not a number", cell)
	}
	if size := math.Abs(value); size >= 1<<53 && !strings.ContainsAny(plain, ".eE") {
		digits := strings.TrimLeft(plain, "+-0")
		if digits != strconv.FormatFloat(size, 'f', 0, 64) && digits != strconv.FormatFloat(size, 'f', -1, 64) {
			return 0, fmt.Errorf("a float64 cannot hold %.40s exactly", cell)
		}
	}
	return value, nil
}
