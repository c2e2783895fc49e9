// Package declaring orders the steps of a change of the ids, between their setting and the ranges.
package declaring

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"meterline/internal/base/format"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Declarations is the setting that holds them.
type Declarations interface {
	Get() (setting.State, error)
	// Replace fails with setting.ErrOvertaken if a change has begun since the state was read.
	Replace(read setting.State, value string) error
	// Pass makes every later version greater than the given one.
	Pass(version int64) error
}

// Declarer changes what is declared of the ids. It may be given up anywhere, and any number may run at once.
//
// Each change ends, with its debts and its survey, before the next is stored. So no range skips a rule, and no debt outlives two.
type Declarer struct {
	Cluster settle.Cluster
	Setting Declarations
	// Reached knows the cluster's version.
	Reached format.Speaker
	// AwaitSurvey is settle.AwaitSurvey, with the caller's patience.
	AwaitSurvey func() error
	// KeepExchanges, if set, fails if ids that join less could part one from its readings.
	KeepExchanges func() error
	// FindTwoValues, if set, is query.FindTwoValues.
	FindTwoValues func() ([]query.TwoValues, error)
}

// Prepare must succeed before a change is stored after a state.
func (d Declarer) Prepare(read setting.State, change declared.Change) error {
	facts, err := declared.Fold(read.History)
	if err != nil {
		return err
	}
	if inDoubt, _ := declared.IDsInDoubt(read.History); !change.BearsOnIDs() || !inDoubt && *cmp.Or(change.IDs, &facts.IDs) == facts.IDs {
		return nil
	}
	ids, err := d.spread(settle.Finish)
	if err != nil || *cmp.Or(change.IDs, &ids) == ids {
		return err
	}
	if err := format.Require(d.Reached, format.V7{}.Version()); err != nil && ids == declared.IDsPerFeeder {
		return route.Invalid(fmt.Errorf("cannot go back from ids per feeder: %w", err))
	}
	// A survey could not end once some ranges go by ids per feeder.
	if err := d.AwaitSurvey(); err != nil {
		return err
	}
	// The look at the readings can take long, and a restore may begin or end meanwhile.
	if err := d.requireNoRestore(); err != nil {
		return err
	}
	if err := d.requireSameReadings(ids, *change.IDs); err != nil {
		return err
	}
	if d.FindTwoValues != nil && *change.IDs == declared.IDsUnique {
		if err := d.requireOneValue(); err != nil {
			return err
		}
	}
	if d.KeepExchanges != nil && change.IDs.JoinsLess(ids) {
		if err := d.KeepExchanges(); err != nil {
			return err
		}
	}
	return d.requireNoRestore()
}

// requireNoRestore keeps the ids that a restore has planned by.
func (d Declarer) requireNoRestore() error {
	restoring, err := settle.Restoring(d.Cluster)
	if restoring {
		return route.Invalid(errors.New("a restore is unfinished, and goes by the ids as they are; finish it first, or give it up with `meterline loss resent --all`"))
	}
	return err
}

// requireSameReadings refuses a change that would drop a reading with no feeder, or make a reading of a copy.
func (d Declarer) requireSameReadings(before, after declared.IDs) error {
	find, why := settle.FirstClash, "and another value under a feeder, which would replace it; delete one of each such pair first"
	if after == declared.IDsPerFeeder {
		find, why = settle.FirstCopy, "and under a feeder too, which would make two readings of it; first write each such reading again with its feeder and its right value, "+
			"or end the marks that `meterline status` names"
	} else if before != declared.IDsPerFeeder {
		return nil
	}
	r, err := find(d.Cluster)
	if r == nil {
		return err
	}
	return route.Invalid(fmt.Errorf("meter %q has a reading of %q at %s with no feeder, %s", r.Meter, r.Channel, keys.TimeText(r.Time), why))
}

// requireOneValue refuses unique ids over readings that no query of their meters could then give.
func (d Declarer) requireOneValue() error {
	found, err := d.FindTwoValues()
	if err != nil || len(found) == 0 {
		return err
	}
	first, more := found[0], ""
	if len(found) > 1 {
		more = fmt.Sprintf(", as do at least %d more readings", len(found)-1)
	}
	return route.Invalid(fmt.Errorf("meter %q has different values of %q at %s under feeders %q and %q%s; if they are two meters, ids are not unique, "+
		"and otherwise first write the right value under both feeders, or delete the wrong one", first.Meter, first.Channel, keys.TimeText(first.Time), first.Feeders[0], first.Feeders[1], more))
}

// Spread has every range go by the ids that are stored, and take its turns anew. It returns those ids.
func (d Declarer) Spread() (declared.IDs, error) { return d.spread(settle.Spread) }

func (d Declarer) spread(tell func(settle.Cluster, turns.Rule) error) (declared.IDs, error) {
	for {
		read, err := d.Setting.Get()
		if err != nil {
			return 0, err
		}
		if ids, err := d.spreadState(read, tell); !errors.Is(err, setting.ErrOvertaken) {
			return ids, err
		}
	}
}

// spreadState fails with setting.ErrOvertaken if the setting has changed, perhaps by its own mending.
func (d Declarer) spreadState(read setting.State, tell func(settle.Cluster, turns.Rule) error) (declared.IDs, error) {
	facts, err := declared.Fold(read.History)
	if err != nil {
		return 0, err
	}
	if inDoubt, stated := declared.IDsInDoubt(read.History); inDoubt {
		held, sure, err := settle.HeldIDs(d.Cluster)
		if err != nil {
			return 0, err
		}
		if held != facts.IDs && (sure || !stated || held.JoinsLess(facts.IDs)) {
			return 0, d.mend(read, held)
		}
	}
	rule := turns.Rule{Version: read.Version, IDs: facts.IDs}
	_ = rule.Compares.Set(d.Reached, true) // until that can be set, only an earlier program leaves ids per feeder
	if coming := rule; coming.Announced.Set(d.Reached, true) == nil {
		err = settle.Announce(d.Cluster, coming)
	}
	if err == nil {
		err = tell(d.Cluster, rule)
	}
	if later, ok := errors.AsType[settle.Outranked](err); ok {
		return 0, d.outrank(later.Version)
	}
	return facts.IDs, err
}

// outrank stores the ids again if a loss has left the setting with a lower version than a range's.
func (d Declarer) outrank(version int64) error {
	read, err := d.Setting.Get()
	switch {
	case err != nil || read.Version >= version:
		return cmp.Or(err, setting.ErrOvertaken)
	case read.Claimed < version:
		return cmp.Or(d.Setting.Pass(version), setting.ErrOvertaken)
	}
	facts, err := declared.Fold(read.History)
	if err != nil {
		return err
	}
	return d.mend(read, facts.IDs)
}

func (d Declarer) mend(read setting.State, ids declared.IDs) error {
	value, _ := json.Marshal(declared.Change{IDs: &ids}) // cannot fail: it is one word
	return cmp.Or(d.Setting.Replace(read, string(value)), setting.ErrOvertaken)
}
