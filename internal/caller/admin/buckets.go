package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
)

// The first org has a setting of its own, since an admin may list the names before any write has come.
// So has the first name, if a restore has listed the others.
const bucketsSetting, firstOrgSetting, firstNameSetting = "buckets", "first-org", "first-bucket"

// Buckets says which names an HTTP write may give as its bucket or db, and which as its org.
// All that are accepted share one set of readings. In both lists, "" stands for a write that gives none.
type Buckets struct {
	Names []string `json:"names"`
	// Orgs, if left empty in SetBuckets, stay as they were.
	Orgs []string `json:"orgs,omitempty"`
	// All accepts every name and every org, and AllOrgs every org.
	All     bool `json:"all,omitzero"`
	AllOrgs bool `json:"all_orgs,omitzero"`
	// First and FirstOrg mean that the cluster will take the first name, or org, that a write uses.
	First    bool `json:"first,omitzero"`
	FirstOrg bool `json:"first_org,omitzero"`
	// Lost means that an accepted loss may have taken the lists, and none has been set since. It is never stored.
	Lost bool `json:"lost,omitzero" since:"7"`
}

// Accepts reports whether a write may use the name.
func (b Buckets) Accepts(name string) bool { return b.All || slices.Contains(b.Names, name) }

// AcceptsOrg reports whether a write may use the org.
func (b Buckets) AcceptsOrg(org string) bool {
	return b.All || b.AllOrgs || slices.Contains(b.Orgs, org)
}

func (b Buckets) namesOrgs() bool { return len(b.Orgs) > 0 || b.AllOrgs || b.FirstOrg }

func (b Buckets) encode() (string, error) {
	for _, name := range slices.Concat(b.Names, b.Orgs) {
		if err := keys.CheckName("a bucket or an org", name, keys.MaxIDLength); err != nil {
			return "", route.Invalid(err)
		}
	}
	b.Names, b.Orgs, b.Lost = sortedSet(b.Names), sortedSet(b.Orgs), false
	text, err := json.Marshal(b)
	return string(text), err
}

// sortedSet is never nil, which JSON would give as null.
func sortedSet(names []string) []string {
	return append([]string{}, slices.Compact(slices.Sorted(slices.Values(names)))...)
}

// Buckets returns the names that are accepted now. With the admin right, no change that had failed by then takes effect afterwards.
func (c *Client) Buckets(ctx context.Context) (Buckets, error) {
	b, err := c.buckets(ctx, settled)
	return b.Value, err
}

// bucketsInForce leaves alone a change that is under way.
func (c *Client) bucketsInForce(ctx context.Context) (setting.Versioned[Buckets], error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	return c.buckets(c.WithRulesOfLines(ctx), setting.Get)
}

func (c *Client) buckets(ctx context.Context, read remote.SettingReader) (setting.Versioned[Buckets], error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	state, err := read(ctx, c.remote.Setting(bucketsSetting))
	if err != nil {
		return setting.Versioned[Buckets]{}, err
	}
	b, err := c.bucketsIn(ctx, state)
	if err == nil && b.FirstOrg {
		var first setting.State
		if first, err = setting.Get(ctx, c.remote.Setting(firstOrgSetting)); err == nil && first.IsSet {
			err = json.Unmarshal([]byte(first.Value), &b.Orgs)
		}
		b.FirstOrg = first.Open()
	}
	b.Names = sortedSet(b.Names)
	return setting.Versioned[Buckets]{Version: state.Version, Value: b}, err
}

// bucketsIn leaves out the first org.
func (c *Client) bucketsIn(ctx context.Context, state setting.State) (b Buckets, err error) {
	if state.IsSet {
		if err = json.Unmarshal([]byte(state.Value), &b); err == nil && b.First {
			var first setting.State
			if first, err = setting.Get(ctx, c.remote.Setting(firstNameSetting)); first.IsSet {
				err = json.Unmarshal([]byte(first.Value), &b)
			}
			b.First = first.Open()
		}
	} else {
		b, err = c.foundingBuckets(ctx)
		b.First, b.Lost = !b.All && state.Open(), state.IsShut()
	}
	// A list from before orgs were guarded let these pass, and collectors rely on that.
	if !b.All && !b.namesOrgs() {
		b.Names, b.AllOrgs = append(b.Names, ""), true
	}
	return b, err
}

// foundingBuckets returns what the release that founded the cluster began with.
func (c *Client) foundingBuckets(ctx context.Context) (Buckets, error) {
	hello, err := c.remote.HelloOfMember(ctx)
	if err != nil {
		return Buckets{}, err
	}
	return Buckets{All: !hello.Settings.GuardsBuckets, FirstOrg: hello.Settings.GuardsOrgs}, nil
}

// SetBuckets replaces the accepted names, and needs the admin right. Nodes follow within five seconds.
// With no names, only writes that give none are accepted. It needs every range. After ErrUnknown it is safe to call it again.
func (c *Client) SetBuckets(ctx context.Context, b Buckets) error {
	if err := b.checkAsList(); err != nil {
		return err
	}
	bounded, cancel := c.remote.Bounded(ctx)
	defer cancel()
	log := c.remote.Setting(bucketsSetting)
	err := setting.Change(bounded, log, func(read setting.State) error {
		value, err := c.bucketsAfter(bounded, read, b)
		if err != nil {
			return err
		}
		return setting.Replace(bounded, log, read, value)
	})
	if err != nil {
		return err
	}
	return c.spreadBuckets(ctx)
}

func (b Buckets) checkAsList() error {
	switch {
	case b.First:
		return fmt.Errorf("%w: only a new cluster takes the first name", route.ErrInvalid)
	case b.All && len(b.Names)+len(b.Orgs) > 0, b.AllOrgs && len(b.Orgs) > 0:
		return fmt.Errorf("%w: buckets, and orgs, are either a list or all", route.ErrInvalid)
	}
	return nil
}

// bucketsAfter returns the setting's value once an admin has given it a list.
func (c *Client) bucketsAfter(ctx context.Context, before setting.State, b Buckets) (string, error) {
	b.FirstOrg = false // it comes back with a list that was read, and is not the admin's to set
	if !b.All && len(b.Names) == 0 {
		b.Names = []string{""}
	}
	if !b.All && !b.namesOrgs() {
		old, err := c.bucketsIn(ctx, before)
		if err != nil {
			return "", err
		}
		b.Orgs, b.AllOrgs, b.FirstOrg = old.Orgs, old.All || old.AllOrgs, old.FirstOrg
	}
	return b.encode()
}

// OfferBucket has a name accepted, unless the names have been set or another was offered.
// It is how a new cluster takes the first name that is used.
func (c *Client) OfferBucket(ctx context.Context, name string) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	state, err := setting.Get(ctx, c.remote.Setting(bucketsSetting))
	if err != nil {
		return err
	}
	b, err := c.bucketsIn(ctx, state)
	if err != nil || !b.First {
		return err
	}
	b.Names, b.First = append(b.Names, name), false
	value, err := b.encode()
	if err != nil {
		return err
	}
	if state.IsSet {
		return setting.Propose(ctx, c.remote.Setting(firstNameSetting), value)
	}
	return setting.Propose(ctx, c.remote.Setting(bucketsSetting), value)
}

// OfferOrg is OfferBucket for the first org.
func (c *Client) OfferOrg(ctx context.Context, org string) error {
	if err := keys.CheckName("an org", org, keys.MaxIDLength); err != nil {
		return route.Invalid(err)
	}
	value, err := json.Marshal([]string{org})
	if err != nil {
		return err
	}
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	return setting.Propose(ctx, c.remote.Setting(firstOrgSetting), string(value))
}

// bucketsToBackUp returns the list as a setting that needs nothing else of this cluster, or "" if it has yet to take a name.
func (c *Client) bucketsToBackUp(ctx context.Context) (string, error) {
	read, err := c.bucketsInForce(ctx)
	b := read.Value
	if err != nil || len(b.Names) == 0 && !b.All {
		return "", err
	}
	// Two first orgs that crossed have left none, and the restored cluster may take one.
	b.FirstOrg = b.FirstOrg || !b.All && !b.namesOrgs()
	return b.encode()
}
