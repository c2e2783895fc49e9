package admin

import (
	"context"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// giveOneValue follows the copying of a backup, and returns the bytes that it has stored. See backup.Unifier.
func (c *Client) giveOneValue(ctx context.Context, archive *backup.Archive, m *backup.Manifest) (moved int64, err error) {
	if saved, err := (&chosen{manifest: m}).savedDeclarations(); err != nil || saved.IDs != declared.IDsUnique {
		return 0, err
	}
	u := backup.Unifier{Archive: archive, Manifest: m, Points: c.BackupPoints(""), Current: func(readings []settle.Reading) (map[settle.Reading][]float64, error) {
		return settle.ValuesOf(c.remote.Operations(ctx), readings)
	}}
	err = persist(ctx, func() (err error) {
		if u.Movers, err = c.remote.LookUp(ctx).Movers(); err != nil {
			return err
		}
		return u.Run(ctx)
	})
	return u.Moved, err
}

// untangleMoves comes before giveOneValue, and returns the bytes that it has stored. See backup.Untangler.
func (c *Client) untangleMoves(ctx context.Context, archive *backup.Archive, m *backup.Manifest) (moved int64, err error) {
	if saved, err := (&chosen{manifest: m}).savedDeclarations(); err != nil || saved.IDs == declared.IDsPerFeeder || !m.MayHideCorrections() {
		return 0, err
	}
	u := backup.Untangler{Archive: archive, Manifest: m, Points: c.BackupPoints(""), Feeders: c.remote.LookUp(ctx).FeedersOfMeters}
	u.Find = func(readings []settle.Reading, feeders backup.Movers, found func(string, settle.Reading, float64)) (keys.Spans, error) {
		l := c.remote.LookUp(ctx)
		err := l.Find(readings, feeders, found)
		return l.Lost, err
	}
	err = persist(ctx, func() error { return u.Run(ctx) })
	return u.Moved, err
}
