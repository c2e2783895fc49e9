package admin

import (
	"context"
	"encoding/json"
	"fmt"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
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
func (c *Client) ConfirmDeclarations(ctx context.Context) error {
	return c.declare(ctx, declared.Change{Unsure: new(false)})
}

func (c *Client) declare(ctx context.Context, change declared.Change) error {
	bounded, cancel := c.remote.Bounded(ctx)
	defer cancel()
	if err := setting.Change(bounded, c.remote.Setting(remote.DeclarationsSetting), func(read setting.State) error {
		return c.declareAfter(bounded, read, change, setting.Replace)
	}); err != nil {
		return err
	}
	return c.spreadChange(ctx, change)
}

// spreadChange tells the ranges of a change that bears on writes.
func (c *Client) spreadChange(ctx context.Context, change declared.Change) error {
	if change.IDs == nil && change.Unsure == nil {
		return nil
	}
	if err := c.SpreadIDs(ctx); err != nil {
		return err
	}
	return c.awaitSurvey(ctx)
}

// PrepareDeclaration is for nodes, and no part of the public interface. It takes a checked change, and changes nothing.
func (c *Client) PrepareDeclaration(ctx context.Context, change declared.Change) (Prepared, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	read, err := setting.Get(ctx, c.remote.Setting(remote.DeclarationsSetting))
	if err != nil {
		return Prepared{}, err
	}
	value, err := entryAfter(read, change)
	return Prepared{Fence: fenceOf(fmt.Sprint("declare ", value, read.Claimed), nil), do: func(ctx context.Context) error {
		bounded, cancel := c.remote.Bounded(ctx)
		defer cancel()
		if err := c.declareAfter(bounded, read, change, replaceOnce); err != nil {
			return err
		}
		return c.spreadChange(ctx, change)
	}}, err
}

// declareAfter makes every admin's change, unless another has begun since a state was read.
func (c *Client) declareAfter(ctx context.Context, read setting.State, change declared.Change, replace func(context.Context, setting.Log, setting.State, string) error) error {
	value, err := entryAfter(read, change)
	if err != nil {
		return err
	}
	if err := c.requireJoinable(ctx, read, change); err != nil {
		return err
	}
	return replace(ctx, c.remote.Setting(remote.DeclarationsSetting), read, value)
}

// requireJoinable refuses to join the empty feeder to the others again if that would drop a value.
func (c *Client) requireJoinable(ctx context.Context, read setting.State, change declared.Change) error {
	facts, err := declared.Fold(read.History)
	if err != nil || facts.IDs != declared.IDsPerFeeder || change.IDs == nil || *change.IDs == declared.IDsPerFeeder {
		return err
	}
	r, err := settle.FirstClash(c.remote.Operations(ctx))
	if r == nil {
		return err
	}
	return route.Invalid(fmt.Errorf("meter %q has a reading of %q at %s with no feeder, and another value under a feeder, which would replace it; delete one of each such pair first",
		r.Meter, r.Channel, keys.TimeText(r.Time)))
}

// entryAfter encodes a change, if it goes with those before it.
func entryAfter(read setting.State, change declared.Change) (string, error) {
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
func (c *Client) doubtDeclarations(ctx context.Context) error {
	value, err := entryAfter(setting.State{}, declared.Change{Unsure: new(true)})
	if err != nil {
		return err
	}
	return setting.Set(ctx, c.remote.MarkedSetting(remote.DeclarationsSetting), value)
}

// backUpDeclarations adds those in force, if any, to a backup's settings.
func (c *Client) backUpDeclarations(ctx context.Context, settings map[string]string) error {
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	if err != nil || len(declared.Facts{}.Lacking(facts)) == 0 {
		return err
	}
	value, err := json.Marshal(facts)
	settings[remote.DeclarationsSetting] = string(value)
	return err
}

// giveDeclarations gives the cluster those of the backup that no admin has given it.
func (r *restore) giveDeclarations(ctx context.Context) error {
	saved, err := r.savedDeclarations()
	for more := r.manifest.Settings[remote.DeclarationsSetting] != ""; more && err == nil; {
		err = r.changeSetting(ctx, r.client.remote.Setting(remote.DeclarationsSetting), func(read setting.State) (string, error) {
			own, err := declared.Fold(read.History)
			lacking := own.Lacking(saved)
			if more = len(lacking) > 0; err != nil || !more {
				return "", err
			}
			return entryAfter(read, lacking[0])
		})
	}
	return err
}

func (r *restore) savedDeclarations() (saved declared.Facts, err error) {
	if value, held := r.manifest.Settings[remote.DeclarationsSetting]; held {
		err = json.Unmarshal([]byte(value), &saved)
	}
	return saved, err
}
