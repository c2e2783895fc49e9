package client

import (
	"context"

	"meterline/internal/keys"
	"meterline/internal/route"
	"meterline/internal/setting"
)

// settingLog is a setting's entries as points: the value is the channel, and the version the time.
type settingLog struct {
	client *Client
	name   string
}

func (l settingLog) Read(ctx context.Context) (entries []setting.Entry, err error) {
	rows := l.client.readWhatIsLeft(ctx, route.Request{Spans: []keys.Span{keys.Setting(l.name)}, From: keys.MinTime, To: keys.MaxTime})
	for rows.Next() {
		for _, version := range rows.Columns().Times {
			entries = append(entries, setting.Entry{Version: version, Value: rows.Columns().Channel})
		}
	}
	return entries, rows.end()
}

func (l settingLog) Add(ctx context.Context, e setting.Entry) error {
	if err := keys.CheckName("the setting "+l.name, e.Value, keys.MaxChannelLength); err != nil {
		return invalid(err)
	}
	var b Batch
	b.points.Add([]byte(keys.Setting(l.name).Start.Series+e.Value), e.Version, 0)
	return l.client.WriteBatch(ctx, &b)
}
