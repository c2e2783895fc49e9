package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Sample has a backup read back its new objects, and of those that it shares with its base only one in so many.
type Sample struct {
	Base  ID  `json:"base,omitzero"`
	OneIn int `json:"one_in"`
	// Turn is one more than the base's, so that OneIn such backups in a row read every object.
	Turn int `json:"turn,omitzero"`
}

// ReadSince returns a time since which every object of a finished backup has been read back, or the zero time if damage hides that.
// It is the backup's own beginning, unless that has a Sample.
func (a *Archive) ReadSince(ctx context.Context, m *Manifest) (time.Time, error) {
	// turns counts the backups in a row, from m on, that have read in turn one in so many.
	for turns, oneIn := 0, 0; ; {
		sample, _ := m.Sample.Get()
		if sample.OneIn != oneIn {
			turns, oneIn = 0, sample.OneIn
		}
		if turns++; sample.Base == "" || turns >= oneIn {
			return m.Began, nil
		}
		switch base, err := a.Manifest(ctx, Entry{sample.Base, true}); {
		case errors.Is(err, errMissing):
			return m.Began, nil // a pruning has since read all of this backup, or of a later one
		case errors.Is(err, ErrDamaged):
			return time.Time{}, nil
		case err != nil:
			return time.Time{}, err
		default:
			m = base
		}
	}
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
