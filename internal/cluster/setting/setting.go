// Package setting keeps the values that an admin changes for the whole cluster
// while it runs. Each is a short text, stored as entries in a reserved part of
// the key space, and so replicated like any point.
package setting

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// Entry is one value that a setting was given. Entries are only ever added, and equal ones are one.
type Entry struct {
	Version int64
	Value   string
}

// The versions below those that Set gives.
const (
	proposed = iota
	adopted
)

// Log holds the entries of one setting. Read returns all that were added before it began.
// Add fails with ErrOvertaken, and adds nothing, for the value of a change once a greater version has been claimed.
type Log interface {
	Read(context.Context) ([]Entry, error)
	Add(context.Context, Entry) error
}

// State is what a setting's entries amount to.
type State struct {
	// Value is the current value, if IsSet.
	Value string
	IsSet bool
	// History is every value that it has had, in order.
	History []string
	// Proposals are the values that were offered as the first.
	Proposals []string
	// Version rises with each Set.
	Version int64
	// Claimed is at least that, and also rises with each change that is begun.
	Claimed int64
	// Changing means that the change which claimed it may yet add its value.
	Changing bool
}

// Open reports whether a proposal may still be adopted.
func (s State) Open() bool { return !s.IsSet && len(s.Proposals) < 2 }

// IsChosen reports whether the value was given by Set, and is more than the first that happened to be proposed.
func (s State) IsChosen() bool { return s.Version > adopted }

// Get returns a setting's state.
func Get(ctx context.Context, log Log) (State, error) {
	entries, err := log.Read(ctx)
	return StateOf(entries), err
}

// StateOf sorts entries, and returns what they amount to.
func StateOf(entries []Entry) State {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Value, b.Value)) })
	state := State{Version: adopted, Claimed: adopted}
	for _, e := range entries {
		if state.Claimed = max(state.Claimed, e.rank()); e.Version == proposed {
			state.Proposals = append(state.Proposals, e.Value)
		} else if !e.isClaim() {
			state.Value, state.IsSet, state.Version = e.Value, true, e.Version
			state.History = append(state.History, e.Value)
		}
	}
	state.Changing = state.Version < state.Claimed && slices.ContainsFunc(entries, func(e Entry) bool { return e.Version == -state.Claimed && e.Value != noChange })
	return state
}

// Propose gives a setting its first value, unless it has one or another has been proposed.
//
// A proposal is adopted only by someone who has read it alone, and whoever adds
// another reads both. So two that cross both lose, and the choice is left to Set.
func Propose(ctx context.Context, log Log, value string) error {
	state, err := Get(ctx, log)
	if err == nil && !state.IsSet && len(state.Proposals) == 0 {
		if err = log.Add(ctx, Entry{proposed, value}); err == nil {
			state, err = Get(ctx, log)
		}
	}
	if err != nil || state.IsSet || len(state.Proposals) != 1 {
		return err
	}
	// It may be that of a proposer who has since died.
	return log.Add(ctx, Entry{adopted, state.Proposals[0]})
}

// Two proposals that cross both lose.
var shutting = [...]string{"lost", "shut"}

// IsShut reports whether the setting has had no value since Shut.
func (s State) IsShut() bool { return !s.IsSet && slices.Contains(s.Proposals, shutting[0]) }

// Shut keeps a setting that has no value from taking a proposal. It is for one whose value may have been lost.
func Shut(ctx context.Context, log Log) error {
	return errors.Join(log.Add(ctx, Entry{proposed, shutting[0]}), log.Add(ctx, Entry{proposed, shutting[1]}))
}
