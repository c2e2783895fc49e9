package digest

import (
	"cmp"
	"sort"

	"meterline/internal/points/keys"
)

// CompareUses gives the order of a list.
func CompareUses(a, b Use) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Time, b.Time))
}

func (u *Uses) of(series string) (times []int64) {
	if u.All {
		return []int64{keys.MinTime}
	}
	for _, use := range u.between(series, series) {
		times = append(times, use.Time)
	}
	return times
}

func (u *Uses) between(first, last string) []Use {
	list := u.List[sort.Search(len(u.List), func(i int) bool { return u.List[i].Series >= first }):]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].Series > last })]
}

func (u *Uses) cutTo(span keys.Span) { u.List = u.between(span.Start.Series, span.End.Series) }
