package admin

import (
	"context"
	"time"

	"meterline/internal/cluster/setting"
)

// backedUpSetting has an entry for each whole backup, whose version is the time since which all its files have been read back.
const backedUpSetting = "backed-up"

// clockSlack is how far ahead the clock of a backup's command may be. A backup that is dated later would hide the lack of others.
const clockSlack = time.Hour

// noteBackup may fail, which only makes the last backup look older than it is.
func (c *Client) noteBackup(ctx context.Context, began time.Time) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	_ = c.remote.Setting(backedUpSetting).Add(ctx, setting.Entry{Version: began.UnixNano(), Value: "whole"})
}

// LastBackup returns when the newest finished backup began, wherever it is kept, or the zero time. A partial one does not count.
// One that read back only a share of its files is as old as the last reading of the others.
func (c *Client) LastBackup(ctx context.Context) (began time.Time, err error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	entries, err := c.remote.MarkedSetting(backedUpSetting).Read(ctx)
	if err != nil {
		return time.Time{}, err
	}
	limit := time.Now().Add(clockSlack)
	for _, e := range entries {
		if at := time.Unix(0, e.Version); at.After(began) && at.Before(limit) {
			began = at
		}
	}
	return began, nil
}
