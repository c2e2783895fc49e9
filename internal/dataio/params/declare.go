package params

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/points/declared"
)

// Channel is a channel's declaration as users type and read it.
type Channel struct {
	Name        string `json:"channel"`
	Meters      string `json:"meter,omitzero"`
	Kind        string `json:"kind"`
	Top         string `json:"top,omitzero"`
	Reset       string `json:"reset,omitzero"`
	ResetOffset string `json:"reset_offset,omitzero"`
	Zone        string `json:"tz,omitzero"`
	Interval    string `json:"interval,omitzero"`
	MaxRate     string `json:"max_rate,omitzero"`
	Valid       string `json:"valid,omitzero"`
}

// Subject reads only the name and the meters, which is all that a withdrawal has.
func (c Channel) Subject() (client.Channel, error) {
	subject := client.Channel{Name: c.Name}
	if c.Meters == "" {
		return subject, nil
	}
	ends := split(c.Meters, "..")
	if len(ends) > 2 || len(split(c.Meters, ",")) > 1 {
		return subject, fmt.Errorf("meter: %.64q is not one id, or one span such as 1000..1999", c.Meters)
	}
	var err error
	if subject.FirstMeter, err = parseID(ends[0]); err == nil {
		subject.LastMeter, err = parseID(ends[len(ends)-1])
	}
	if err == nil && subject.FirstMeter == "" {
		err = errors.New("an id is empty")
	}
	if err != nil {
		return subject, fmt.Errorf("meter: %w", err)
	}
	return subject, nil
}

// Declaration reads and checks it all.
func (c Channel) Declaration() (client.Channel, error) {
	d, err := c.Subject()
	d.Kind, d.Reset.Zone = client.Kind(c.Kind), c.Zone
	if err == nil && c.Reset != "" {
		d.Reset.Every, d.Reset.Months, err = period("reset", c.Reset)
	}
	err = errors.Join(err,
		optional(&d.Top, "top", c.Top, positive), optional(&d.MaxRate, "greatest rate", c.MaxRate, positive), optional(&d.Valid, "valid", c.Valid, valueRange),
		optional(&d.Interval, "interval", c.Interval, Duration), optional(&d.Reset.Offset, "offset of the reset", c.ResetOffset, Duration))
	if err != nil {
		return d, err
	}
	return d, d.Check()
}

func optional[T any](target *T, name, text string, parse func(string) (T, error)) (err error) {
	if text == "" {
		return nil
	}
	if *target, err = parse(text); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func positive(text string) (float64, error) {
	if value, err := strconv.ParseFloat(text, 64); err == nil && value > 0 {
		return value, nil
	}
	return 0, fmt.Errorf("%.64q is not a positive number", text)
}

// valueRange reads LOW..HIGH, of which either may be left out.
func valueRange(text string) (client.ValueRange, error) {
	r := declared.Finite()
	low, high, found := strings.Cut(text, "..")
	number := func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }
	if !found || low+high == "" || cmp.Or(optional(&r.Low, "", low, number), optional(&r.High, "", high, number)) != nil {
		return r, fmt.Errorf("%.64q is not a range such as 0.., ..100 or -5.5..5.5", text)
	}
	if r.Low == r.High { // 0..0 would pass for none
		return r, declared.ErrRange
	}
	return r, nil
}

func rangeText(r client.ValueRange) string {
	if r == (client.ValueRange{}) {
		return ""
	}
	end := func(value, open float64) string {
		if value == open {
			return ""
		}
		return strconv.FormatFloat(value, 'f', -1, 64)
	}
	return end(r.Low, declared.Finite().Low) + ".." + end(r.High, declared.Finite().High)
}

// Declarations is a cluster's, as users read them.
type Declarations struct {
	IDs         client.IDs `json:"ids"`
	Channels    []Channel  `json:"channels"`
	IgnoredTags []string   `json:"ignored_tags,omitempty"`
	// Lost says that an accepted loss may have taken some.
	Lost bool `json:"lost,omitzero"`
}

// DeclarationsText writes each value as it would be typed.
func DeclarationsText(d client.Declarations) Declarations {
	text := Declarations{IDs: d.IDs, Channels: make([]Channel, len(d.Channels)), IgnoredTags: d.TagsInForce(), Lost: d.Unsure}
	for i, c := range d.Channels {
		text.Channels[i] = channelText(c)
	}
	return text
}

func channelText(c client.Channel) Channel {
	text := Channel{
		Name: c.Name, Meters: c.FirstMeter, Kind: string(c.Kind), Top: numberText(c.Top), MaxRate: numberText(c.MaxRate), Valid: rangeText(c.Valid),
		Reset: durationText(c.Reset.Every), ResetOffset: durationText(c.Reset.Offset), Zone: c.Reset.Zone, Interval: durationText(c.Interval),
	}
	if c.LastMeter != c.FirstMeter {
		text.Meters += ".." + c.LastMeter
	}
	if c.Reset.Months != 0 {
		text.Reset = strconv.Itoa(c.Reset.Months) + "mo"
	}
	return text
}

func numberText(value float64) string {
	if value == 0 {
		return ""
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

func durationText(length time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case length == 0:
		return ""
	case length%day == 0:
		return fmt.Sprintf("%dd", length/day)
	case length%time.Hour == 0:
		return strings.TrimSuffix(length.String(), "0m0s")
	case length%time.Minute == 0:
		return strings.TrimSuffix(length.String(), "0s")
	}
	return length.String()
}
