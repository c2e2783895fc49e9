package client

import (
	"context"
	"errors"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// settingLog is a setting's entries as points: the value is the channel, and the version the time.
type settingLog struct {
	client *Client
	name   string
}

func (l settingLog) Read(ctx context.Context) ([]setting.Entry, error) {
	entries, lossy, err := l.readPastMark(ctx)
	if lossy {
		return nil, errSettingsMarked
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

func (c *Client) markedSetting(name string) markedLog { return markedLog{settingLog{c, name}} }

func (l markedLog) Read(ctx context.Context) ([]setting.Entry, error) {
	entries, _, err := l.readPastMark(ctx)
	return entries, err
}

func (l settingLog) readPastMark(ctx context.Context) (entries []setting.Entry, lossy bool, err error) {
	return l.readFrom(ctx, keys.MinTime)
}

// readFrom is readPastMark for the entries from a version on.
func (l settingLog) readFrom(ctx context.Context, first int64) (entries []setting.Entry, lossy bool, err error) {
	rows := l.client.read(ctx, route.Request{Spans: []keys.Span{keys.Setting(l.name)}, From: first, To: keys.MaxTime, Partial: true, Nested: true})
	defer rows.Close()
	for rows.Next() {
		for _, version := range rows.Columns().Times {
			entries = append(entries, setting.Entry{Version: version, Value: rows.Columns().Channel})
		}
	}
	lossy, err = lossOnly(rows.Err())
	return entries, lossy, err
}

func (l settingLog) Add(ctx context.Context, e setting.Entry) error {
	if err := keys.CheckName("the setting "+l.name, e.Value, keys.MaxChannelLength); err != nil {
		return invalid(err)
	}
	var b Batch
	b.points.Add([]byte(keys.Setting(l.name).Start.Series+e.Value), e.Version, 0)
	err := l.client.WriteBatch(ctx, &b)
	if refusal, ok := errors.AsType[*route.RestoreError](err); ok && refusal.Fenced {
		return setting.ErrOvertaken
	}
	return err
}

// settingReader is setting.Get, or settled.
type settingReader func(context.Context, setting.Log) (setting.State, error)

// settled is setting.Settle for an admin. Others may not shut out a change, and get the value that is in force.
func settled(ctx context.Context, log setting.Log) (setting.State, error) {
	state, err := setting.Settle(ctx, log)
	if errors.Is(err, ErrDenied) {
		return setting.Get(ctx, log)
	}
	return state, err
}

// shutOutChanges keeps every change of a setting that has made its claim from taking effect later.
func (c *Client) shutOutChanges(ctx context.Context) error {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	for _, name := range append(slices.Clone(backedUpSettings), firstOrgSetting, declarationsSetting) {
		if _, err := setting.Settle(ctx, c.markedSetting(name)); err != nil {
			return err
		}
	}
	return nil
}
