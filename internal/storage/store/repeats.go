package store

import (
	"slices"

	"meterline/internal/points/keys"
)

// repeatProbes bounds the points that are looked for to tell whether a layer was sent before.
const repeatProbes = 5

// repeatCheck is the last answer to repeats for one of a file's layers.
type repeatCheck struct {
	span    keys.Span
	below   int
	repeats bool
}

// repeats guesses whether most of a file layer's points are also in the layers
// below it. It asks the files, so the answer is the same after a split, a copy
// or a restart. Engine.compactMu must be held.
func (e *Engine) repeats(l *layer, below []*layer) bool {
	check := &l.file.repeatCheck
	if check.span == l.span && check.below == len(below) {
		return check.repeats
	}
	index := e.indexOf(l.file)
	if index == nil {
		return false
	}
	var r reader
	var probes []keys.Key
	for key := range index.Samples() {
		if l.span.Contains(key) {
			probes = append(probes, key)
		}
	}
	gap := len(probes)/repeatProbes + 1
	var asked, found int
	ask := func(key keys.Key) {
		sel := keys.Selection{Span: keys.Span{Start: key, End: key.Next()}, From: key.Time, To: key.Time + 1}
		if asked++; slices.ContainsFunc(below, func(under *layer) bool {
			_, ok := r.firstRunEnd(e, under, sel)
			return ok
		}) {
			found++
		}
	}
	for i := gap / 2; i < len(probes); i += gap {
		ask(probes[i])
	}
	// The samples start their blocks, where late readings gather, and a narrow layer may have none.
	if key, ok := r.firstRunEnd(e, l, keys.All(l.span)); ok {
		ask(key)
	}
	*check = repeatCheck{l.span, len(below), 2*found > asked}
	return check.repeats
}
