package verify

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"meterline/internal/lab/check/history"
)

// compareIDs is the documented order: ids of digits alone first, shorter before longer.
func compareIDs(a, b string) int {
	switch digitsA, digitsB := allDigits(a), allDigits(b); {
	case digitsA && digitsB:
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	case digitsA:
		return -1
	case digitsB:
		return 1
	}
	return cmp.Compare(a, b)
}

func allDigits(id string) bool {
	return !strings.ContainsFunc(id, func(r rune) bool { return r < '0' || r > '9' })
}

// space is the first part of a key: the meter directory, and then exchanges and settings, come before the points.
type space int

const (
	beforeAll space = iota
	directory
	settings
	points
	afterAll
)

// place is a key, or the edge just before or after all keys that begin with some names.
type place struct {
	space space
	// names are meter and feeder in the directory, and feeder, meter and channel among points.
	names []string
	after bool
	time  int64
}

func pointPlace(s history.Series, time int64) place {
	return place{space: points, names: []string{s.Feeder, s.Meter, s.Channel}, time: time}
}

func (p place) compare(q place) int {
	if p.space != q.space {
		return cmp.Compare(p.space, q.space)
	}
	for i := range min(len(p.names), len(q.names)) {
		order := compareIDs
		if i == 2 {
			order = strings.Compare
		}
		if c := order(p.names[i], q.names[i]); c != 0 {
			return c
		}
	}
	switch {
	case len(p.names) < len(q.names):
		return p.side()
	case len(p.names) > len(q.names):
		return -q.side()
	}
	return cmp.Or(cmp.Compare(p.side(), q.side()), cmp.Compare(p.time, q.time))
}

func (p place) side() int {
	if p.after {
		return 1
	}
	return -1
}

// interval is the keys from <= key < to.
type interval struct{ from, to place }

// under is all keys from those that begin with first to those that begin with last.
func under(s space, first, last []string) interval {
	return interval{place{s, first, false, math.MinInt64}, place{s, last, true, math.MinInt64}}
}

func (i interval) holds(p place) bool { return i.from.compare(p) <= 0 && p.compare(i.to) < 0 }

func (i interval) meets(j interval) bool { return i.from.compare(j.to) < 0 && j.from.compare(i.to) < 0 }

func parseInterval(words history.Interval) (interval, error) {
	from, err := parsePlace(words.From)
	if err != nil {
		return interval{}, err
	}
	to, err := parsePlace(words.To)
	return interval{from, to}, err
}

const quoted = `("(?:[^"\\]|\\.)*")`

var placeWords = regexp.MustCompile(`^(end of )?(?:points|(directory)(?: meter ` + quoted + `)?(?: feeder ` + quoted + `)?` +
	`|feeder ` + quoted + `(?: meter ` + quoted + `)?)(?: channel ` + quoted + `)?(?: at (-?\d+))?$`)

// parsePlace reads words such as `end of feeder "14" meter "8812"`.
func parsePlace(words string) (place, error) {
	switch words {
	case "start":
		return place{space: beforeAll}, nil
	case "end":
		return place{space: afterAll}, nil
	}
	if strings.HasPrefix(words, "settings ") || strings.HasPrefix(strings.TrimPrefix(words, "end of "), "exchanges") {
		// No rule tells these keys apart, so one place stands for all.
		return place{space: settings}, nil
	}
	m := placeWords.FindStringSubmatch(words)
	if m == nil {
		return place{}, fmt.Errorf("%q names no key", words)
	}
	p := place{space: points, after: m[1] != "", time: math.MinInt64}
	if m[2] != "" {
		p.space = directory
	}
	for _, name := range m[3:8] {
		if name == "" {
			continue
		}
		text, err := strconv.Unquote(name)
		if err != nil {
			return place{}, fmt.Errorf("%q names no key: %w", words, err)
		}
		p.names = append(p.names, text)
	}
	var err error
	if m[8] != "" {
		p.time, err = strconv.ParseInt(m[8], 10, 64)
	}
	return p, err
}
