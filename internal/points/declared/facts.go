// Package declared holds the facts about a fleet that its readings cannot show, and that an admin therefore states:
// whether an id is one meter, what a channel measures, and when a meter was exchanged.
package declared

import (
	"encoding/json"
	"fmt"
	"slices"
)

// IDs says what one meter id on several feeders is.
type IDs uint8

const (
	// IDsUndeclared leaves that open.
	IDsUndeclared IDs = iota
	// IDsUnique makes it one meter, wherever its readings are filed.
	IDsUnique
	// IDsPerFeeder makes it another meter on each.
	IDsPerFeeder
)

var idsWords = []string{"undeclared", "unique", "per-feeder"}

func (ids IDs) String() string {
	if ids > IDsPerFeeder {
		return fmt.Sprint(uint8(ids))
	}
	return idsWords[ids]
}

// JoinsLess reports whether ids keep some of an id's feeders apart that other joins.
func (ids IDs) JoinsLess(other IDs) bool {
	return ids != other && (ids == IDsPerFeeder || other == IDsUnique)
}

// MarshalText implements encoding.TextMarshaler.
func (ids IDs) MarshalText() ([]byte, error) { return []byte(ids.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (ids *IDs) UnmarshalText(text []byte) error {
	at := slices.Index(idsWords, string(text))
	if at < 0 {
		return fmt.Errorf("ids are unique, per-feeder or undeclared, and not %.32q", text)
	}
	*ids = IDs(at)
	return nil
}

// MaxChannels bounds the declarations of channels, since they travel with a total.
const MaxChannels = 1000

// Facts is all that is declared of a whole cluster. The zero value declares nothing.
type Facts struct {
	IDs IDs `json:"ids"`
	// Channels ascend by name, and then by meter. The one for all of a channel's meters comes first.
	Channels []Channel `json:"channels,omitempty"`
	// IgnoredTags ascend. Line protocol leaves them out of channels. Since version 6.
	IgnoredTags []string `json:"ignored_tags,omitzero" since:"6"`
	// Unsure says that later declarations may be missing: they cannot be read now, or an accepted loss may have taken them.
	Unsure bool `json:"unsure,omitzero"`
	// Unread says that it is the former.
	Unread bool `json:"-"`
	// Denial is set if the reader has no right to them.
	Denial error `json:"-"`
	// TagsLost says that an accepted loss may have taken a later list of ignored tags. A new list ends that, as does a confirmation.
	TagsLost bool `json:"-"`
	// ExchangesMoved says that all are known to be stored under their meters, and none beside its readings.
	ExchangesMoved bool `json:"-"`
	// Version rises with every change.
	Version int64 `json:"-"`
}

// Change is one entry in the log of declarations. At most one of IDs, Channel, IgnoredTags and Unsure is set.
type Change struct {
	IDs *IDs `json:"ids,omitempty"`
	// Channel replaces the declaration that has its name and meters. With no kind, it withdraws that.
	Channel     *Channel  `json:"channel,omitempty"`
	IgnoredTags *[]string `json:"ignored_tags,omitzero" since:"6"`
	Unsure      *bool     `json:"unsure,omitempty"`
	// Backup is the id of the backup whose doubt a restore passes on. Or it is LostTags, and puts the ignored tags in doubt.
	// Release 0.6.0 must be able to read, back up and restore all that is stored, and this is the one field that it passes over.
	Backup string `json:"backup,omitempty"`
}

// BearsOnIDs reports whether the ranges must be told of the change.
func (c Change) BearsOnIDs() bool { return c.IDs != nil || c.Unsure != nil }

// IDsInDoubt takes changes that Fold accepts. It reports whether a loss may have taken the last declaration of the ids, and whether any is left.
func IDsInDoubt(changes []string) (inDoubt, stated bool) {
	for _, text := range changes {
		var c Change
		if _ = json.Unmarshal([]byte(text), &c); c.IDs != nil {
			inDoubt, stated = false, true
		} else if c.Unsure != nil {
			inDoubt = *c.Unsure
		}
	}
	return inDoubt, stated
}

// Fold returns what some encoded changes amount to, in the order given.
func Fold(changes []string) (f Facts, err error) {
	for _, text := range changes {
		var c Change
		if err := json.Unmarshal([]byte(text), &c); err != nil {
			return Facts{}, fmt.Errorf("the declaration %q cannot be read: %w", text, err)
		}
		f.apply(c)
	}
	return f, nil
}

func (f *Facts) apply(c Change) {
	switch {
	case c.IDs != nil:
		f.IDs = *c.IDs
	case c.IgnoredTags != nil:
		f.IgnoredTags, f.TagsLost = *c.IgnoredTags, false
	case c.Unsure != nil:
		f.Unsure, f.TagsLost = *c.Unsure, *c.Unsure && f.TagsLost
	case c.Channel != nil:
		at, found := slices.BinarySearchFunc(f.Channels, *c.Channel, compareChannels)
		if found {
			f.Channels = slices.Delete(f.Channels, at, at+1)
		}
		if c.Channel.Kind != "" {
			f.Channels = slices.Insert(f.Channels, at, *c.Channel)
		}
	}
	f.TagsLost = f.TagsLost || c.Backup == LostTags
}

// Admit says why a sound change does not go with the facts.
func (f Facts) Admit(change Change) error {
	c := change.Channel
	if change.IgnoredTags != nil {
		return checkTags(*change.IgnoredTags)
	} else if c == nil {
		return nil
	}
	switch _, found := slices.BinarySearchFunc(f.Channels, *c, compareChannels); {
	case found:
		return nil
	case c.Kind == "":
		return fmt.Errorf("%s is not declared", c.Subject())
	case len(f.Channels) >= MaxChannels:
		return fmt.Errorf("the limit is %d declarations of channels", MaxChannels)
	}
	if at := slices.IndexFunc(f.Channels, c.overlaps); at >= 0 {
		return fmt.Errorf("some of those meters are in the declaration of %s; withdraw that first", f.Channels[at].Subject())
	}
	return nil
}

// IsEmpty reports whether nothing is declared, or in doubt.
func (f Facts) IsEmpty() bool {
	return f.IDs == IDsUndeclared && len(f.Channels)+len(f.IgnoredTags) == 0 && !f.Unsure
}

// AdmitSaved says why a backup's declarations of channels cannot be given beside the facts, so that some meters would be left with neither.
func (f Facts) AdmitSaved(saved []Channel) error {
	f.Channels = slices.Clone(f.Channels)
	for _, c := range saved {
		if slices.ContainsFunc(f.Channels, c.liesWithin) {
			continue
		}
		if err := f.Admit(Change{Channel: &c}); err != nil {
			return fmt.Errorf("the backup declares %s, but %w", c.Subject(), err)
		}
		f.apply(Change{Channel: &c})
	}
	return nil
}

// Lacking returns the changes that give a cluster what only a backup declares. Where the two differ, the cluster's history stands.
// So a restore that is repeated undoes neither a withdrawal, nor a confirmation that followed the backup's doubt.
func Lacking(history []string, saved Facts, backup string) (changes []Change, err error) {
	own, err := Fold(history)
	if err != nil {
		return nil, err
	}
	saved.Channels = slices.Clone(saved.Channels)
	wereLost := false
	for _, text := range history {
		var c Change
		if _ = json.Unmarshal([]byte(text), &c); c.Channel != nil && c.Channel.Kind == "" {
			saved.apply(c)
		}
		if saved.Unsure = saved.Unsure && c.Backup != backup; c.IgnoredTags != nil {
			saved.IgnoredTags, saved.TagsLost = nil, false
		}
		wereLost = wereLost || c.Backup == LostTags
	}
	if len(saved.IgnoredTags) > 0 {
		list := Ignoring(saved.IgnoredTags)
		if own.TagsLost || saved.TagsLost { // the list that was lost may be later than the backup's
			list.Backup = LostTags
		}
		changes = append(changes, list)
	} else if saved.TagsLost && !wereLost {
		changes = append(changes, Change{Backup: LostTags})
	}
	if saved.Unsure {
		changes = append(changes, Change{Unsure: new(true), Backup: backup})
	}
	if own.IDs == IDsUndeclared && saved.IDs != IDsUndeclared {
		changes = append(changes, Change{IDs: &saved.IDs})
	}
	for _, c := range saved.Channels {
		if _, found := slices.BinarySearchFunc(own.Channels, c, compareChannels); !found && own.Admit(Change{Channel: &c}) == nil {
			changes = append(changes, Change{Channel: &c})
		}
	}
	return changes, nil
}
