package remote

import (
	"context"
	"errors"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// settingLog is a setting's entries as points: the value is the channel, and the version the time.
type settingLog struct {
	client *Cluster
	name   string
	// spent, if set, counts its reads.
	spent *query.Explanation
}

// Setting returns the log of a setting.
func (c *Cluster) Setting(name string) setting.Log { return settingLog{client: c, name: name} }

func (l settingLog) Read(ctx context.Context) ([]setting.Entry, error) {
	entries, lossy, err := l.readPastMark(ctx)
	if lossy {
		return nil, ErrSettingsMarked
	}
	if err == nil {
		state := setting.StateOf(entries)
		last := protocol.Setting{Name: l.name, Value: state.Value}
		if state.IsSet {
			last.Version = state.Version
		}
		l.client.settingsRead.Store(l.name, last)
	}
	return entries, err
}

// markedLog reads past the mark of a loss, in order to mend it.
type markedLog struct{ settingLog }

// MarkedSetting is Setting, but reads past the mark of a loss.
func (c *Cluster) MarkedSetting(name string) setting.Log {
	return markedLog{settingLog{client: c, name: name}}
}

func (l markedLog) Read(ctx context.Context) ([]setting.Entry, error) {
	entries, _, err := l.readPastMark(ctx)
	return entries, err
}

func (l settingLog) readPastMark(ctx context.Context) (entries []setting.Entry, lossy bool, err error) {
	return l.readFrom(ctx, keys.MinTime)
}

// readFrom is readPastMark for the entries from a version on.
func (l settingLog) readFrom(ctx context.Context, first int64) (entries []setting.Entry, lossy bool, err error) {
	rows := query.Read(ctx, l.client, read.Request{Spans: []keys.Span{keys.Setting(l.name)}, From: first, To: keys.MaxTime, Partial: true, Nested: true})
	defer rows.Close()
	for rows.Next() {
		for _, version := range rows.Columns().Times {
			entries = append(entries, setting.Entry{Version: version, Value: rows.Columns().Channel})
		}
	}
	if l.spent != nil {
		l.spent.Add(rows.Explain())
	}
	lossy, err = query.LossOnly(rows.Err())
	return entries, lossy, err
}

func (l settingLog) Add(ctx context.Context, e setting.Entry) error {
	if err := keys.CheckName("the setting "+l.name, e.Value, keys.MaxChannelLength); err != nil {
		return route.Invalid(err)
	}
	var points batch.Builder
	points.Add([]byte(keys.Setting(l.name).Start.Series+e.Value), e.Version, 0)
	err := l.client.Write(ctx, &points)
	if refusal, ok := errors.AsType[*write.RestoreError](err); ok && refusal.Fenced {
		return setting.ErrOvertaken
	}
	return err
}

// SettingReader is setting.Get, or settled.
type SettingReader func(context.Context, setting.Log) (setting.State, error)

// ErrSettingsMarked fails the reads of a Setting until an accepted loss has been mended.
var ErrSettingsMarked = Unavailable("the settings may have been lost with their range; run `meterline node forget --accept-loss` again, which mends them")

// SettingsRead returns each setting as this client last read it.
func (c *Cluster) SettingsRead() (read []protocol.Setting) {
	c.settingsRead.Range(func(_, last any) bool {
		read = append(read, last.(protocol.Setting))
		return true
	})
	return read
}
