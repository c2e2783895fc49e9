package backup

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Sample has a backup read back its new objects, and of those that it shares with its base only one in so many.
type Sample struct {
	Base  ID  `json:"base,omitzero"`
	OneIn int `json:"one_in"`
	// Turn is one more than the base's, so that OneIn such backups in a row read every object.
	Turn int `json:"turn,omitzero"`
}

// startSample lists the part's folder if the task has a Sample. It returns extents that cover the pieces which go unread.
func (j *job) startSample() (_ []Extent, err error) {
	if sample, given := j.Sample.Get(); !given || sample.OneIn < 2 || len(j.Part.Holds) == 0 {
		return nil, nil
	}
	j.turn.Aside(func() { j.listed, err = j.store.List(j.ctx, j.folder) })
	return slices.Clone(j.Part.Holds), err
}

// trusts reports whether a piece goes unread. One that is missing or cut is always read, so that it is found damaged and stored afresh.
func (j *job) trusts(p piece) bool {
	sample, _ := j.Sample.Get()
	size, listed := j.listed[p.Name]
	return listed && size == p.Bytes && idOf(p.Name) <= sample.Base && (xxhash.Sum64String(p.Name)>>1+uint64(sample.Turn))%uint64(sample.OneIn) != 0
}
