package admin

import (
	"context"
	"fmt"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/keys"
)

// bucketsLost is among a backup's settings in their place. Earlier releases pass over it.
const bucketsLost = "buckets lost"

// gapsOf returns what a backup may lack, of all that a restore of some feeders needs. A backup with any gap is partial:
// it removes no older one, does not count for the age of backups, and is restored only on request.
func gapsOf(m *backup.Manifest, only []backup.Span) (gaps []scan.Gap) {
	add := func(span keys.Span, reason string) {
		gaps = append(gaps, scan.Gap{Span: span, Lost: true, Reason: fmt.Sprintf(reason, m.ID.Number())})
	}
	settings := keys.Span{Start: settingsSpace.Start, End: keys.Space(keys.SpacePoints).Start}
	// Declarations that cannot be read fail a restore anyway.
	saved, _ := (&chosen{manifest: m}).savedDeclarations()
	if saved.Unsure && (len(only) == 0 || !m.ByMeter.IsZero()) {
		add(meterRecords.Hull(settings), "declarations, exchanges, attributes and settings were possibly lost when backup %d was made, as `meterline declare confirm` had yet to run")
	}
	if m.Settings[retentionSetting] == lostRetention && len(only) == 0 {
		add(settings, "the retention was lost when backup %d was made, and `meterline retention` had yet to set it again")
	}
	if m.Settings[bucketsLost] != "" && len(only) == 0 {
		add(settings, "the buckets were lost when backup %d was made, and `meterline buckets set` had yet to give them again")
	}
	for _, part := range m.AllParts() {
		for _, lost := range part.Lost {
			if span := keys.Span(lost); keys.MeterRecords.Covers(span) || backup.Wanted(only, span) {
				add(span, "marked as possibly lost when backup %d was made")
			}
		}
	}
	return gaps
}

// copyRecords copies the meters' exchanges and attributes. A restore marks none of their keys, and may have ended
// by the time that the points are copied. So one that is yet to bring some, before or after this, marks the copy here.
func (c *Client) copyRecords(ctx context.Context, crew *crew, task backup.Task, parts []backup.Part) (moved int64, err error) {
	unfinished := map[backup.Span]bool{}
	look := func() error {
		ctx, cancel := c.remote.Bounded(ctx)
		defer cancel()
		return remote.KeepLooking(ctx, func() error {
			for _, part := range parts {
				held, err := query.SignHeld(ctx, c.remote, restoring.Sign(keys.Span(part.Span)))
				if unfinished[part.Span] = unfinished[part.Span] || held; err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := look(); err != nil {
		return 0, err
	}
	if moved, err = crew.copy(ctx, task, parts); err == nil {
		err = look()
	}
	for i, part := range parts {
		if unfinished[part.Span] {
			parts[i].Lost = []backup.Span{part.Span}
		}
	}
	return moved, err
}
