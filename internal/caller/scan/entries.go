package scan

import (
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// MetersPerLookUp bounds the work of one call.
const MetersPerLookUp = 2048

// NewEntriesScan reads the directory's entries of some meters, given as the ascending starts of their keys.
func (e *Group) NewEntriesScan(meters []string) *Scan {
	return e.NewEntriesScanBy(digest.Spec{Meters: meters})
}

// NewEntriesScanBy is NewEntriesScan for the Meters of a spec.
func (e *Group) NewEntriesScanBy(spec digest.Spec) *Scan {
	spec.Kind = digest.Entries
	return e.NewScan(keys.All(keys.Span{}), &spec, SpansOfFew(spec.Meters)...)
}

// SpansOfFew covers the ascending starts of some meters' keys, with as many in each span as one call may name.
func SpansOfFew(meters []string) (spans []keys.Span) {
	for some := range slices.Chunk(meters, MetersPerLookUp) {
		spans = append(spans, keys.Span{Start: keys.First(some[0]), End: keys.Under(some[len(some)-1]).End})
	}
	return spans
}

// ReadEntries returns the directory entries in a look-up's frame, or none unless it is sure of them all.
func ReadEntries(span keys.Span, raw []byte) (entries []string, fault protocol.Fault) {
	var head protocol.ScanFrame
	body, err := head.UnmarshalMsg(raw)
	if head.Route != nil {
		head.Fault.Routes = append(head.Fault.Routes, *head.Route)
	}
	f := Frame{body: body, Selection: keys.All(span)}
	if err != nil || head.Covered != span || head.Lost != nil || head.Unfilled != nil || f.check(nil) != nil {
		return nil, head.Fault
	}
	for b := f.blocks(); b.next(); {
		entries = append(entries, string(b.Series))
	}
	return entries, head.Fault
}
