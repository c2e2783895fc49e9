package digest

import (
	"cmp"
	"slices"
	"sort"

	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A frame or a range may end between a series and its exchanges. So an increase reads those first, and its scans bring them along.

// Exchange is a declared.Exchange, with the key of the series that it is of.
type Exchange = estimator.Exchange

// exchangesPerCall is about half a megabyte of them.
const exchangesPerCall = 8192

func compareExchanges(a, b Exchange) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Time, b.Time))
}

// Set takes a list in any order.
func (e *Exchanges) Set(list []Exchange) {
	e.List = slices.DeleteFunc(list, Exchange.Withdrawn)
	slices.SortFunc(e.List, compareExchanges)
}

// With returns them with some of other series. It leaves the list as it is.
func (e *Exchanges) With(others []Exchange) Exchanges {
	var more Exchanges
	if more.Set(others); len(more.List) == 0 {
		return *e
	}
	all, rest := make([]Exchange, 0, len(e.List)+len(more.List)), e.List
	for _, next := range more.List {
		at, _ := slices.BinarySearchFunc(rest, next, compareExchanges)
		all, rest = append(append(all, rest[:at]...), next), rest[at:]
	}
	return Exchanges{List: append(all, rest...)}
}

func exchangesOf(list []Exchange, series string) []Exchange {
	list = list[sort.Search(len(list), func(i int) bool { return list[i].Series >= series }):]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].Series > series })]
}

// cutTo keeps those of the series that have keys in a span, as far as they fit a call.
func (e *Exchanges) cutTo(span keys.Span) {
	list := e.List[sort.Search(len(e.List), func(i int) bool { return e.List[i].Series >= span.Start.Series }):]
	e.List = list[:sort.Search(len(list), func(i int) bool { return list[i].Series > span.End.Series })]
	if len(e.List) > exchangesPerCall {
		e.List, e.LeftOutFrom = e.List[:exchangesPerCall], e.List[exchangesPerCall].Series
	}
}

func (e *Exchanges) cover(series []byte) bool {
	return e.LeftOutFrom == "" || string(series) < e.LeftOutFrom
}

// addExchangePoints is Builder.Add for that kind.
func (b *Builder) addExchangePoints(r *run.Run) (skipTo []byte, err error) {
	if b.work += bytesPerRun; !keys.HoldsExchanges(r.Series) {
		// A meter's exchanges come before its channels, but for one with no name.
		b.key = append(append(b.key[:0], Name(Meters, r.Series)...), 0xff)
		if len(b.key) > len(r.Series) {
			b.key[len(b.key)-1] = 0
		}
		return b.key, nil
	}
	return nil, b.sendExchanges(r)
}

// passExchanges takes a run of them for any other kind.
func (b *Builder) passExchanges(r *run.Run) error {
	if b.kind != Ends {
		return nil
	}
	err := b.endSeries(true)
	b.series = b.series[:0]
	return cmp.Or(err, b.sendExchanges(r))
}

func (b *Builder) sendExchanges(r *run.Run) error {
	var points run.Points
	if err := points.Append(r); err != nil {
		return err
	}
	if points = points.Between(b.selection.Window(r.Series)); r.Series[0] == keys.SpaceAttributes {
		points.Discard(max(len(points.Times)-1, 0)) // a row that is loaded every night has a point for each
	}
	b.addRowOfEach(r.Series, points)
	return nil
}
