package admin

import (
	"context"
	"slices"

	"meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/remote"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Settings that an accepted loss has marked cannot be read until they are mended,
// since an entry that is missing would pass for one that was never made.

var settingsSpace = keys.Space(keys.SpaceSettings)

// meterRecords is the spaces of keys.MeterRecords that are in use.
var meterRecords = exchange.Space.Hull(keys.Space(keys.SpaceAttributeIndex))

// mendDeclared lifts the marks on all that admins have declared, and leaves that in doubt until they confirm it.
func (c *Client) mendDeclared(ctx context.Context, marks []protocol.Loss, earlier roster) error {
	if err := c.mendSettings(ctx, marks, earlier); err != nil {
		return err
	}
	return c.doubtMeterRecords(ctx, marks)
}

// doubtMeterRecords is for ranges that have exchanges or attributes, but not the settings. Nothing can make those again.
func (c *Client) doubtMeterRecords(ctx context.Context, marks []protocol.Loss) error {
	marks = slices.DeleteFunc(slices.Clone(marks), func(loss protocol.Loss) bool {
		return !loss.Span.Overlaps(meterRecords) || loss.Span.Overlaps(settingsSpace)
	})
	if len(marks) == 0 {
		return nil
	}
	if err := c.doubtDeclarations(ctx, declared.Change{Unsure: new(true)}); err != nil {
		return err
	}
	return c.lift(ctx, marks, true)
}

// mendSettings writes back what nodes and ranges still know of the settings, says so where that may not be all, and lifts their marks.
// Replies from before the loss was accepted count too, since a node that has yet to hear of it is not spoken to.
func (c *Client) mendSettings(ctx context.Context, marks []protocol.Loss, earlier roster) error {
	marks = slices.DeleteFunc(slices.Clone(marks), func(loss protocol.Loss) bool { return !loss.Span.Overlaps(settingsSpace) })
	if len(marks) == 0 {
		return nil
	}
	retentionIsHeld, err := SomeRangeIsWhole(ctx, c.remote)
	if err != nil {
		return err
	}
	nodes, err := c.roster(ctx, protocol.RosterRequest{Settings: true})
	if err != nil {
		return err
	}
	for addr, reply := range earlier {
		if nodes[addr] == nil {
			nodes[addr] = reply
		}
	}
	known := nodes.settings()
	for name, entries := range known {
		for _, e := range entries {
			if err := c.remote.MarkedSetting(name).Add(ctx, e); err != nil {
				return err
			}
		}
	}
	for _, name := range []string{bucketsSetting, firstOrgSetting, firstNameSetting} {
		if _, remembered := known[name]; !remembered {
			if err := setting.Shut(ctx, c.remote.MarkedSetting(name)); err != nil {
				return err
			}
		}
	}
	if err := c.outrankCopies(ctx); err != nil {
		return err
	}
	// A line that was saved by an earlier list of ignored tags would split its series for good.
	if err := c.doubtDeclarations(ctx, declared.Change{Unsure: new(true), Backup: declared.LostTags}); err != nil {
		return err
	}
	retention, err := c.retention(ctx, func(ctx context.Context, _ setting.Log) (setting.State, error) {
		return setting.Get(ctx, c.remote.MarkedSetting(retentionSetting))
	})
	if err != nil {
		return err
	}
	// A change stands though it missed some ranges, which may be all that are left. So a period, which removes points, is never believed.
	if !retentionIsHeld || retention.Period != 0 {
		if err := setting.Set(ctx, c.remote.MarkedSetting(retentionSetting), lostRetention); err != nil {
			return err
		}
	}
	return c.lift(ctx, marks, true)
}

// RetentionSince is for nodes, and no part of the public interface. It is RetentionInForce, given a version that a range held before the call.
// If the setting is older, a loss has taken a change, and nothing says what came after that. It is then given up.
func (c *Client) RetentionSince(ctx context.Context, held int64) (Retention, error) {
	r, err := c.RetentionInForce(ctx)
	if err != nil || r.Version >= held {
		return r, err
	}
	// With no claim, every node adds the same entry, and an admin's change outranks it.
	if err := c.remote.Setting(retentionSetting).Add(ctx, setting.Entry{Version: held + 1, Value: lostRetention}); err != nil {
		return r, err
	}
	return c.RetentionInForce(ctx)
}

// SomeRangeIsWhole reports whether a range of points has lost nothing. It then holds the last retention that reached every range.
func SomeRangeIsWhole(ctx context.Context, host query.Host) (bool, error) {
	rest := keys.Spans{keys.Space(keys.SpacePoints)}
	rows := query.Read(ctx, host, read.Request{Spans: rest, From: 1, To: 2, Partial: true})
	err := rows.Drain()
	for _, gap := range rows.Gaps() {
		rest = rest.Without(gap.Span)
	}
	// A range that lies inside one series has no key at that time, so it was not asked.
	rest = slices.DeleteFunc(rest, func(span keys.Span) bool { return span.Start.Series == span.End.Series })
	if err == nil || len(rows.Gaps()) > 0 && len(rest) > 0 {
		return true, nil
	}
	_, err = query.LossOnly(err)
	return false, err
}

// settings returns the entries that any node remembers or any range holds, by the setting's name.
func (r roster) settings() map[string][]setting.Entry {
	known := map[string][]setting.Entry{}
	add := func(name string, e setting.Entry) {
		if !slices.Contains(known[name], e) {
			known[name] = append(known[name], e)
		}
	}
	for _, reply := range r {
		for _, read := range reply.Settings {
			known[read.Name] = slices.Clip(known[read.Name]) // one that was read as empty is known too
			if read.Version != 0 {
				add(read.Name, setting.Entry{Version: read.Version, Value: read.Value})
			}
		}
		// Of two values with one version the greater counts, so this does not turn lostRetention into "0s".
		if held := reply.Retention; held.Version != 0 {
			add(retentionSetting, setting.Entry{Version: held.Version, Value: held.Period.String()})
		}
	}
	return known
}

// shutOutChanges keeps every change of a setting that has made its claim from taking effect later.
func (c *Client) shutOutChanges(ctx context.Context) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	for _, name := range append(slices.Clone(backedUpSettings), firstOrgSetting, remote.DeclarationsSetting) {
		if _, err := setting.Settle(ctx, c.remote.MarkedSetting(name)); err != nil {
			return err
		}
	}
	return nil
}

// SettingsRead is for nodes, and no part of the public interface. It returns each setting as this client last read it.
func (c *Client) SettingsRead() []protocol.Setting { return c.remote.SettingsRead() }
