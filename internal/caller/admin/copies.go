package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"meterline/internal/base/format"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Nodes admit writes by the buckets and the ignored tags. One that cannot read those does not know whether their range is down, and
// writes are owed service, or whether it is cut off, and has missed a change. So a change is acknowledged only once every range of
// points has a copy, and any of those can then stand in. A node that reaches none could save nothing anyway.

// tagsCopy names the copy of the ignored tags, which has the version of the declarations.
const tagsCopy = "ignored-tags"

var allPoints = keys.Spans{keys.Space(keys.SpacePoints)}

// BucketsCache is for nodes, and no part of the public interface.
func (c *Client) BucketsCache() *setting.Cache[setting.Versioned[Buckets]] {
	return setting.NewCacheOr(c.bucketsInForce, orItsCopy[Buckets](c, bucketsSetting))
}

// IgnoredTagsCache is for nodes, and no part of the public interface.
func (c *Client) IgnoredTagsCache() *setting.Cache[setting.Versioned[[]string]] {
	return setting.NewCacheOr(c.ignoredTagsInForce, orItsCopy[[]string](c, tagsCopy))
}

// orItsCopy takes a range's copy, if that is the later.
func orItsCopy[T any](c *Client, name string) setting.StandIn[setting.Versioned[T]] {
	return func(ctx context.Context) (func(setting.Versioned[T]) setting.Versioned[T], error) {
		var copies cluster.SettingCopies
		err := keepAsking(ctx, func() (err error) {
			copies, err = c.settingCopies(ctx)
			return err
		})
		held := copies.Of(name)
		copied := setting.Versioned[T]{Version: held.Version}
		if held.Version != 0 {
			err = json.Unmarshal([]byte(held.Value), &copied.Value)
		}
		return func(last setting.Versioned[T]) setting.Versioned[T] {
			if copied.Version > last.Version {
				return copied
			}
			return last
		}, err
	}
}

// keepAsking repeats a question that finds no node to answer it, until the context ends.
func keepAsking(ctx context.Context, ask func() error) error {
	err := ask()
	for errors.Is(err, route.ErrUnavailable) {
		if ended := remote.Pause(ctx, err); ended != nil {
			return ended
		}
		last := err
		if err = ask(); err != nil && ctx.Err() != nil {
			return remote.Interrupted(ctx, last) // a round that was cut short names no cause
		}
	}
	return err
}

// settingCopies returns those of any one range. There are none before version 7, but only an answer shows that the cluster is still there.
func (c *Client) settingCopies(ctx context.Context) (cluster.SettingCopies, error) {
	copies, _, err := remote.AskAny(ctx, c.remote, func(ctx context.Context, addr string) (cluster.SettingCopies, error) {
		var reply protocol.SettingsReply
		if err := c.remote.Ask(ctx, addr, remote.QuickAnswer, protocol.MethodSettings, nil, &reply); err != nil {
			if c.runsEarlierProgram(ctx, addr, err) {
				return nil, nil
			}
			return nil, err
		}
		return reply.Copies, remote.FaultError(addr, reply.Fault)
	})
	return copies, err
}

// runsEarlierProgram reports whether a call failed because a member runs 0.6.0. No upgrade is finished while such a one answers.
// That release denies a call that it does not know, unless the caller has every right.
func (c *Client) runsEarlierProgram(ctx context.Context, addr string, failure error) bool {
	if !errors.Is(failure, route.ErrDenied) && !strings.Contains(failure.Error(), "unknown call") {
		return false
	}
	hello, err := c.remote.Hello(ctx, addr)
	return err == nil && hello.Settings.ID != "" && !c.knowsOfCopies()
}

func (c *Client) knowsOfCopies() bool {
	return format.Require(c.remote.Router(), format.V7{}.Version()) == nil
}

// spreadBuckets follows a change of them.
func (c *Client) spreadBuckets(ctx context.Context) error {
	return changeUnfinished("buckets", spread(ctx, c, bucketsSetting, c.bucketsInForce, allPoints))
}

// spreadIgnoredTags follows a change of them.
func (c *Client) spreadIgnoredTags(ctx context.Context) error {
	return changeUnfinished("ignored tags", spread(ctx, c, tagsCopy, c.ignoredTagsInForce, allPoints))
}

func changeUnfinished(what string, err error) error {
	if err == nil {
		return nil
	}
	return unfinished{route.ErrUnknown, fmt.Sprintf("the %s are set, but a node that is cut off may go by the old ones; repeat the command once every range can be reached", what), err}
}

// copyAgain is for ranges whose marks of a loss are about to be lifted.
func (c *Client) copyAgain(ctx context.Context, marks []protocol.Loss) error {
	var spans keys.Spans
	for _, loss := range marks {
		spans = append(spans, loss.Span)
	}
	if spans = spans.Disjoint().Within(allPoints[0]); len(spans) == 0 {
		return nil
	}
	if err := spread(ctx, c, bucketsSetting, c.bucketsInForce, spans); err != nil {
		return err
	}
	return spread(ctx, c, tagsCopy, c.ignoredTagsInForce, spans)
}

// spread gives a copy to the ranges of some spans.
func spread[T any](ctx context.Context, c *Client, name string, inForce func(context.Context) (setting.Versioned[T], error), spans keys.Spans) error {
	read, err := inForce(ctx)
	if err != nil || !(setting.State{Version: read.Version}).IsChosen() {
		return err
	}
	value, err := json.Marshal(read.Value)
	if err != nil {
		return err
	}
	request := protocol.EraseRequest{Note: fmt.Sprintf("%s=%s", name, value), Spans: spans}
	if request.Setting.Set(c.remote.Router(), cluster.SettingCopy{Name: name, Version: read.Version, Value: string(value)}) == nil {
		err = c.tellRanges(ctx, request).Err()
	}
	return err
}

// outrankCopies is for when a loss may have taken the settings' last versions. Later changes must pass the copies, whatever the clocks say.
func (c *Client) outrankCopies(ctx context.Context) error {
	if !c.knowsOfCopies() {
		return nil
	}
	copies, err := c.settingCopies(ctx)
	if errors.Is(err, route.ErrUnavailable) {
		return nil // the loss may have left no sound range
	}
	for _, held := range copies {
		name := held.Name
		if name == tagsCopy {
			name = remote.DeclarationsSetting
		}
		if err := setting.Pass(ctx, c.remote.MarkedSetting(name), held.Version); err != nil {
			return err
		}
	}
	return err
}
