package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// DeclareIgnoredTags replaces the list of the tags that line protocol leaves out of channels. Nodes follow within five seconds.
// It fails with ErrInvalid if a stored channel has one that is new to the list, since its series would be split.
// It needs every range. After ErrUnknown it is safe to call it again.
func (c *Client) DeclareIgnoredTags(ctx context.Context, tags []string) error {
	return c.declare(ctx, declared.Ignoring(tags))
}

// IgnoredTags is for those who parse lines, and needs the write right. It needs the settings' range, or any range of points.
// While they include "(lost)", an accepted loss may have taken some, and no line with further tags should be saved.
func (c *Client) IgnoredTags(ctx context.Context) (tags []string, err error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	err = keepAsking(ctx, func() (err error) {
		tags, err = c.askForIgnoredTags(ctx)
		return err
	})
	return tags, err
}

func (c *Client) askForIgnoredTags(ctx context.Context) ([]string, error) {
	if _, err := c.remote.HelloOfMember(ctx); err != nil {
		return nil, err
	}
	tags, _, err := remote.AskAny(ctx, c.remote, func(ctx context.Context, addr string) ([]string, error) {
		var reply protocol.TagsReply
		err := c.remote.Ask(ctx, addr, remote.SlowAnswer, protocol.MethodTags, nil, &reply)
		if err == nil && reply.Fault.Code != protocol.OK {
			err = remote.Unavailable(reply.Fault.Message)
		}
		return reply.Ignored, err
	})
	return tags, err
}

// ignoredTagsInForce leaves alone a change that is under way.
func (c *Client) ignoredTagsInForce(ctx context.Context) (setting.Versioned[[]string], error) {
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	if errors.Is(err, remote.ErrSettingsMarked) {
		facts, err = c.markedDeclarations(ctx)
		facts.TagsLost = true
	}
	return setting.Versioned[[]string]{Version: facts.Version, Value: facts.TagsInForce()}, err
}

// WithRulesOfLines is for nodes, and no part of the public interface. It reads all that BucketsCache and IgnoredTagsCache need
// in one scan. Under the context that it returns, they go by that.
func (c *Client) WithRulesOfLines(ctx context.Context) context.Context {
	return c.remote.WithSettings(ctx, bucketsSetting, firstNameSetting, firstOrgSetting, remote.DeclarationsSetting)
}

// requireIgnorable takes the state before the change.
func (c *Client) requireIgnorable(ctx context.Context, read setting.State, tags []string) error {
	facts, err := declared.Fold(read.History)
	if tags = slices.DeleteFunc(slices.Clone(tags), func(tag string) bool { return slices.Contains(facts.IgnoredTags, tag) }); err != nil || len(tags) == 0 {
		return err
	}
	info, err := c.foundedInfo(ctx)
	if err != nil {
		return err
	} else if slices.Contains(tags, info.FeederTag) || slices.Contains(tags, info.MeterTag) {
		return route.Invalid(fmt.Errorf("the tags %q and %q hold the ids, and cannot be ignored", info.FeederTag, info.MeterTag))
	}
	channels := query.Run(ctx, c.remote, &plan.Plan{Select: plan.Select{All: true, From: keys.MinTime, To: keys.MaxTime, Partial: true}, Source: plan.ChannelNames})
	defer channels.Close()
	for channels.Next() {
		name := channels.Digested()
		if tag, has := firstTagIn(name.Channel, tags); has {
			return route.Invalid(fmt.Errorf("meter %q has the channel %q, whose later readings would go to another if %q were ignored; delete such channels first", name.Meter, name.Channel, tag))
		}
	}
	// What a loss has taken must be sent again by the new list. But a restore may yet bring such channels.
	if lossy, err := query.LossOnly(channels.Err()); !lossy {
		return err
	}
	restoring, err := settle.Restoring(c.remote.Operations(ctx))
	if restoring {
		return remote.Unavailable("a restore is unfinished, and may bring channels that have those tags; finish it first")
	}
	return err
}

func firstTagIn(channel string, tags []string) (tag string, has bool) {
	for _, tag := range tags {
		if strings.Contains(channel, ","+tag+"=") {
			return tag, true
		}
	}
	return "", false
}
