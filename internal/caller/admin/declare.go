package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/base/admission"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
)

// Declarations returns those in force. With the admin right, no change that had failed by then takes effect afterwards.
func (c *Client) Declarations(ctx context.Context) (declared.Facts, error) {
	return c.remote.DeclarationsBy(ctx, settled)
}

// DeclareIDs says whether an id on several feeders is one meter. IDsUndeclared withdraws that.
// Like every declaration it needs the admin right, and holds for all queries that begin once it has returned.
func (c *Client) DeclareIDs(ctx context.Context, ids declared.IDs) error {
	if err := new(declared.IDs).UnmarshalText([]byte(ids.String())); err != nil {
		return route.Invalid(err)
	}
	return c.declare(ctx, declared.Change{IDs: &ids})
}

// DeclareChannel replaces whatever was declared for the same name and meters. It changes no point, and bears on all times.
func (c *Client) DeclareChannel(ctx context.Context, channel declared.Channel) error {
	if err := channel.Check(); err != nil {
		return route.Invalid(err)
	}
	return c.declare(ctx, declared.Change{Channel: &channel})
}

// WithdrawChannel ends the declaration that has channel's name and meters. It fails with ErrInvalid if there is none.
func (c *Client) WithdrawChannel(ctx context.Context, channel declared.Channel) error {
	return c.declare(ctx, channel.Withdrawal())
}

// ConfirmDeclarations says that none is missing. Until then, an accepted loss of the settings leaves every total and increase estimated.
// It first makes the index of attributes again from their rows, which takes about as long as loading them.
func (c *Client) ConfirmDeclarations(ctx context.Context) error {
	return c.declare(ctx, declared.Change{Unsure: new(false)})
}

func (c *Client) declare(ctx context.Context, change declared.Change) error {
	log := declarations{c.remote, ctx}
	return setting.Retry(ctx, func() error {
		read, err := log.Get()
		if err != nil {
			return err
		}
		return c.declareAfter(ctx, read, change, setting.Replace)
	})
}

// PrepareDeclaration is for nodes, and no part of the public interface. It takes a checked change, and changes nothing.
func (c *Client) PrepareDeclaration(ctx context.Context, change declared.Change) (Prepared, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	read, err := setting.Get(ctx, c.remote.Setting(remote.DeclarationsSetting))
	if err != nil {
		return Prepared{}, err
	}
	value, err := c.entryAfter(read, change)
	return Prepared{Fence: fenceOf(fmt.Sprint("declare ", value, read.Claimed), nil), Settled: change.IDs != nil && !read.Changing, do: func(ctx context.Context) error {
		return c.declareAfter(ctx, read, change, replaceOnce)
	}}, err
}

// declareAfter makes every admin's change, unless another has begun since a state was read.
func (c *Client) declareAfter(ctx context.Context, read setting.State, change declared.Change, replace func(context.Context, setting.Log, setting.State, string) error) error {
	value, err := c.entryAfter(read, change)
	if err != nil {
		return err
	}
	if change.IgnoredTags != nil {
		if err := c.requireIgnorable(ctx, read, *change.IgnoredTags); err != nil {
			return unfinished{route.ErrRefused, "the ignored tags are unchanged", err}
		}
	}
	if err := c.declarer(ctx).Prepare(read, change); errors.Is(err, route.ErrInvalid) || errors.Is(err, route.ErrDenied) {
		return err
	} else if err != nil {
		return unfinished{route.ErrRefused, "the declarations are unchanged, as every range must first be done with the last one of the ids", err}
	}
	if change.Unsure != nil {
		if err := c.reindexIfUnsure(ctx, read); err != nil {
			return unfinished{route.ErrRefused, "nothing is confirmed, as the index of attributes must first be made again", write.CauseAlone(err)}
		}
	}
	bounded, cancel := c.remote.Bounded(ctx)
	defer cancel()
	if err := replace(bounded, c.remote.Setting(remote.DeclarationsSetting), read, value); err != nil {
		return err
	}
	if change.IgnoredTags != nil {
		return c.spreadIgnoredTags(ctx)
	} else if !change.BearsOnIDs() {
		return nil
	}
	ids, err := c.spreadIDs(ctx)
	if err != nil {
		return err
	}
	if change.IDs != nil && *change.IDs != ids {
		return fmt.Errorf("%w: ids have become %s meanwhile, by another declaration or after a loss", route.ErrUnknown, ids)
	}
	return c.awaitSurvey(ctx)
}

// reindexIfUnsure comes before a confirmation. An admin can see which rows of attributes are missing, but not what their index lacks.
func (c *Client) reindexIfUnsure(ctx context.Context, read setting.State) error {
	facts, err := declared.Fold(read.History)
	for from := attributes.Space.Start; err == nil && facts.Unsure && from != attributes.Space.End; ctx = admission.NextPart(ctx) {
		from, err = c.attributes(ctx).Reindex(from)
	}
	return err
}

// entryAfter encodes a change, if it goes with those before it.
func (c *Client) entryAfter(read setting.State, change declared.Change) (string, error) {
	facts, err := declared.Fold(read.History)
	if err != nil {
		return "", err
	}
	if err := facts.Admit(change); err != nil {
		return "", route.Invalid(err)
	}
	value, err := json.Marshal(change)
	return string(value), err
}

// doubtDeclarations records that an accepted loss may have taken some.
func (c *Client) doubtDeclarations(ctx context.Context, doubt declared.Change) error {
	value, err := c.entryAfter(setting.State{}, doubt)
	if err != nil {
		return err
	}
	return setting.Set(ctx, c.remote.MarkedSetting(remote.DeclarationsSetting), value)
}

// backUpDeclarations adds those in force, if any, to a backup's settings.
func backUpDeclarations(read setting.State, settings map[string]string) error {
	facts, err := declared.Fold(read.History)
	if err != nil || facts.IsEmpty() {
		return err
	}
	value, err := json.Marshal(facts)
	settings[remote.DeclarationsSetting] = string(value)
	return err
}

var errDeclarationsChanged = errors.New("the ids have changed, or a loss has been accepted")

// requireSameDeclarations fails a backup that holds those of a state, if its points may have been written by other ids.
// So too if a loss has been accepted since, whose marks on exchanges and attributes may have gone before the backup came to them.
func (c *Client) requireSameDeclarations(ctx context.Context, before setting.State) error {
	then, err := declared.Fold(before.History)
	if err != nil {
		return err
	}
	now, err := declarations{c.remote, ctx}.Get()
	if err != nil {
		return err
	}
	if len(now.History) < len(before.History) || !slices.Equal(now.History[:len(before.History)], before.History) {
		return errDeclarationsChanged
	}
	for n := len(before.History) + 1; n <= len(now.History) && err == nil; n++ {
		var facts declared.Facts
		if facts, err = declared.Fold(now.History[:n]); err == nil && (facts.IDs != then.IDs || facts.Unsure && !then.Unsure) {
			return errDeclarationsChanged
		}
	}
	return err
}

// giveDeclarations gives the cluster those of the backup that no admin has given it, and has every range go by them.
func (r *restore) giveDeclarations(ctx context.Context, saved declared.Facts) (err error) {
	if saved.IDs != declared.IDsUndeclared {
		err = r.client.SpreadIDs(ctx) // so that no range skips the rule before
	}
	for more := r.manifest.Settings[remote.DeclarationsSetting] != ""; more && err == nil; {
		err = r.changeSetting(ctx, r.client.remote.Setting(remote.DeclarationsSetting), func(read setting.State) (string, error) {
			lacking, err := declared.Lacking(read.History, saved, string(r.manifest.ID))
			if more = len(lacking) > 0; err != nil || !more {
				return "", err
			}
			return r.client.entryAfter(read, lacking[0])
		})
	}
	if err != nil {
		return err
	}
	return r.client.SpreadIDs(ctx)
}

func (b *chosen) savedDeclarations() (saved declared.Facts, err error) {
	if value, held := b.manifest.Settings[remote.DeclarationsSetting]; held {
		err = json.Unmarshal([]byte(value), &saved)
	}
	saved.TagsLost = saved.Unsure // a backup does not say which range was lost
	return saved, err
}
