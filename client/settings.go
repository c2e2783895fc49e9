package client

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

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

const bucketsSetting = "buckets"

// Buckets says which names an HTTP write may give as its bucket or db. All
// that are accepted share one set of readings. A write with no name always passes.
type Buckets struct {
	Names []string `json:"names"`
	// All accepts every name.
	All bool `json:"all,omitzero"`
	// First means that a new cluster has yet to be given a name, and will take the first that a write uses.
	First bool `json:"first,omitzero"`
}

// Accepts reports whether a write may use the name.
func (b Buckets) Accepts(name string) bool {
	return name == "" || b.All || slices.Contains(b.Names, name)
}

func (b Buckets) encode() (string, error) {
	if b.First || b.All && len(b.Names) > 0 {
		return "", fmt.Errorf("%w: buckets are either a list of names, or all", ErrInvalid)
	}
	for _, name := range b.Names {
		if name == "" {
			return "", fmt.Errorf("%w: a bucket's name is empty; a write with no name always passes", ErrInvalid)
		}
		if err := keys.CheckName("a bucket's name", name, keys.MaxIDLength); err != nil {
			return "", invalid(err)
		}
	}
	b.Names = slices.Compact(slices.Sorted(slices.Values(b.Names)))
	text, err := json.Marshal(b)
	return string(text), err
}

// Buckets returns the names that are accepted now.
func (c *Client) Buckets(ctx context.Context) (b Buckets, err error) {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	state, err := setting.Get(ctx, settingLog{c, bucketsSetting})
	switch {
	case err != nil:
	case state.IsSet:
		err = json.Unmarshal([]byte(state.Value), &b)
	default:
		hello, _, helloErr := askAny(ctx, c, c.hello)
		if err = helloErr; err == nil && hello.Settings.ID == "" {
			err = unavailable("node " + hello.Node.Name + " belongs to no cluster yet")
		}
		guarded := hello.Settings.GuardsBuckets
		b.All, b.First = err == nil && !guarded, guarded && len(state.Proposals) < 2
	}
	b.Names = append([]string{}, b.Names...) // a list in JSON, and never null
	return b, err
}

// SetBuckets replaces the accepted names, and needs the admin right. Nodes follow within five seconds.
func (c *Client) SetBuckets(ctx context.Context, b Buckets) error {
	return c.changeBuckets(ctx, b, setting.Set)
}

// OfferBucket makes a name the only accepted one, unless the names have been set
// or another was offered. It is how a new cluster takes the first name that is used.
func (c *Client) OfferBucket(ctx context.Context, name string) error {
	return c.changeBuckets(ctx, Buckets{Names: []string{name}}, setting.Propose)
}

func (c *Client) changeBuckets(ctx context.Context, b Buckets, change func(context.Context, setting.Log, string) error) error {
	value, err := b.encode()
	if err != nil {
		return err
	}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	return change(ctx, settingLog{c, bucketsSetting}, value)
}
