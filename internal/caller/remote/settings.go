package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// settingLog is a setting's entries as points: the name is the feeder, the value the channel, and the version the time.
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
	if read, ok := ctx.Value(settingsKey{}).(*settingsScan); ok && slices.Contains(read.names, l.name) {
		return slices.Clone(read.entries[l.name]), read.lossy, read.err
	}
	return l.readFrom(ctx, keys.MinTime)
}

// settingsScan is the outcome of one scan for some settings.
type settingsScan struct {
	names   []string
	entries map[string][]setting.Entry
	lossy   bool
	err     error
}

type settingsKey struct{}

// WithSettings reads some settings in one scan, and returns a context under which their logs give that outcome, and make no call.
func (c *Cluster) WithSettings(ctx context.Context, names ...string) context.Context {
	if read, ok := ctx.Value(settingsKey{}).(*settingsScan); ok && slices.Equal(read.names, names) {
		return ctx
	}
	var span keys.Span
	for i, name := range names {
		switch own := keys.Setting(name); {
		case i == 0:
			span = own
		case own.Start.Less(span.Start):
			span.Start = own.Start
		case span.End.Less(own.End):
			span.End = own.End
		}
	}
	read := c.scanSettings(ctx, span, keys.MinTime, nil)
	read.names = names
	return context.WithValue(ctx, settingsKey{}, &read)
}

// readFrom is readPastMark for the entries from a version on.
func (l settingLog) readFrom(ctx context.Context, first int64) (entries []setting.Entry, lossy bool, err error) {
	read := l.client.scanSettings(ctx, keys.Setting(l.name), first, l.spent)
	return read.entries[l.name], read.lossy, read.err
}

func (c *Cluster) scanSettings(ctx context.Context, span keys.Span, first int64, spent *query.Explanation) settingsScan {
	hadTime := ctx.Err() == nil
	rows := query.Read(ctx, c, read.Request{Spans: []keys.Span{span}, From: first, To: keys.MaxTime, Partial: true, Nested: true})
	defer rows.Close()
	entries := map[string][]setting.Entry{}
	for rows.Next() {
		run := rows.Columns()
		for _, version := range run.Times {
			entries[run.Feeder] = append(entries[run.Feeder], setting.Entry{Version: version, Value: run.Channel})
		}
	}
	if spent != nil {
		spent.Add(rows.Explain())
	}
	lossy, err := query.LossOnly(rows.Err())
	if hadTime && errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the first range, which has the settings, has not answered; see `meterline status`: %w", err)
	}
	return settingsScan{entries: entries, lossy: lossy, err: err}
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
