package admin

import (
	"context"
	"iter"
	"maps"
	"slices"

	"meterline/internal/caller/remote"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/attribute"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// entry reports false unless the block is a row of attributes.
func (r *AsideRows) entry() (attribute.Entry, bool) {
	c := &r.columns
	if r.records.Series()[0] != keys.SpaceAttributes || c.Meter == "" {
		return attribute.Entry{}, false
	}
	return attribute.EntryOf(r.series(), c.Times[len(c.Times)-1], c.Values[len(c.Times)-1]), true
}

func (r *AsideRows) noteAttributes() {
	if r.attributes == nil {
		r.attributes = map[string]bool{}
	}
	if e, isRow := r.entry(); isRow {
		for cell := range e.Cells {
			name, _ := cell.Split()
			r.attributes[name] = true
		}
	}
}

// AttributeNames returns, in order, those of the attributes that were among the points so far.
func (r *AsideRows) AttributeNames() []string { return slices.Sorted(maps.Keys(r.attributes)) }

// ReadAsideAttributes gives some attributes of one of [Client.Asides], as rows for LoadAttributes. They go by the cluster's ids. An error comes last.
func (c *Client) ReadAsideAttributes(ctx context.Context, aside Aside, names []string) iter.Seq2[attribute.Row, error] {
	return func(yield func(attribute.Row, error) bool) {
		facts, err := c.markedDeclarations(ctx)
		if err == nil {
			err = c.ReadAside(ctx, aside).eachMeter(func(m attribute.Meter) bool {
				return !slices.ContainsFunc(m.Rows(facts.IDs, names), func(row attribute.Row) bool { return !yield(row, nil) })
			})
		}
		if err != nil {
			yield(attribute.Row{}, err)
		}
	}
}

func (r *AsideRows) eachMeter(take func(attribute.Meter) (goOn bool)) error {
	var own []attribute.Entry
	for r.nextBlock() && r.records.Series()[0] <= keys.SpaceAttributes {
		e, isRow := r.entry()
		if !isRow {
			continue
		}
		if len(own) > 0 && own[0].Meter != e.Meter {
			if !take(attribute.MeterOf(own)) {
				return nil
			}
			own = nil
		}
		own = append(own, e)
	}
	if r.err == nil && len(own) > 0 {
		take(attribute.MeterOf(own))
	}
	return r.err
}

// noteSetting takes a block whose key has the setting's name in place of a feeder.
func (r *AsideRows) noteSetting() {
	if r.settings == nil {
		r.settings = map[string][]setting.Entry{}
	}
	c := &r.columns
	for _, version := range c.Times {
		r.settings[c.Feeder] = append(r.settings[c.Feeder], setting.Entry{Version: version, Value: c.Channel})
	}
}

// Settings returns the retention and the buckets that were among the points so far, as they are stored.
func (r *AsideRows) Settings() map[string]string {
	values := map[string]string{}
	for _, name := range append([]string{firstOrgSetting, firstNameSetting}, backedUpSettings...) {
		if state := setting.StateOf(r.settings[name]); state.IsSet {
			values[name] = state.Value
		}
	}
	return values
}

// Declarations returns those that were among the points so far.
func (r *AsideRows) Declarations() (declared.Facts, error) {
	return declared.Fold(setting.StateOf(r.settings[remote.DeclarationsSetting]).History)
}
