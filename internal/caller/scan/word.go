package scan

import (
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Word is a range's word, under its read check, that a meter is on no feeders but these.
type Word struct {
	Given   bool
	Feeders []string
}

func (w *Word) wanted() bool { return w != nil && !w.Given }

func (w *Word) hear(head *protocol.ScanFrame) {
	if !w.wanted() || !head.Vouched || slices.ContainsFunc(head.Others, func(feeder string) bool { return keys.CheckName("feeder", feeder, keys.MaxIDLength) != nil }) {
		return
	}
	if name, err := keys.ParseSeries(head.Covered.Start.Series); err == nil {
		w.Given, w.Feeders = true, append(head.Others, name.Feeder)
	}
}
