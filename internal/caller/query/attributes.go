package query

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"meterline/internal/caller/attributes"
	"meterline/internal/caller/route"
	"meterline/internal/points/attribute"
)

// attributeReader is what one answer knows of all meters' attributes.
type attributeReader struct {
	attributes.Store
	*gate
	catalog attributes.Catalog
}

// readAttributes fails for a name that has never been loaded.
func (r *run) readAttributes(names []string, partial bool) (a *attributeReader, err error) {
	a = &attributeReader{Store: attributes.Store{Reader: r, Whole: !partial}}
	if a.gate, err = r.openGate(attributes.Space, partial); a.facts.Unread && a.facts.Denial == nil {
		return nil, errUndeclared
	} else if err != nil {
		return nil, err
	}
	if a.catalog, err = a.Catalog(); err == nil && a.isWhole() {
		err = a.catalog.Require(names)
	}
	return a, err
}

func (a *attributeReader) isWhole() bool { return len(a.gaps)+len(a.Lost) == 0 }

// narrow does not trust an index that may have lost entries.
func (a *attributeReader) narrow(where attribute.Where) (meters []string, narrowed bool, err error) {
	meters, narrowed, err = a.Narrow(where)
	return meters, narrowed && a.isWhole(), err
}

// refusePatterns fails for a value that no meter has had, and that was likely meant as a list or a pattern. It would otherwise just select nothing.
func (a *attributeReader) refusePatterns(where attribute.Where) error {
	for _, c := range where {
		isUnknown := func(values ...string) (bool, error) {
			meters, narrowed, err := a.narrow(attribute.Where{{Name: c.Name, Values: values}})
			return narrowed && len(meters) == 0, err
		}
		for _, value := range c.Values {
			if !strings.ContainsAny(value, "*,") {
				continue
			}
			if unknown, err := isUnknown(value); err != nil {
				return err
			} else if !unknown {
				continue
			} else if strings.Contains(value, "*") {
				return fmt.Errorf("%w: no meter has had the %s %q, and a value is no pattern; repeat the condition for each value", route.ErrInvalid, c.Name, value)
			}
			var items []string
			for item := range strings.SplitSeq(value, ",") {
				if item = strings.TrimSpace(item); item != "" {
					items = append(items, item)
				}
			}
			if unknown, err := isUnknown(items...); err != nil {
				return err
			} else if !unknown && a.isWhole() {
				return fmt.Errorf("%w: no meter has had the %s %q, which looks like a list; repeat the condition for each value", route.ErrInvalid, c.Name, value)
			}
		}
	}
	return nil
}

// AttributeNames returns, in order, those of all the attributes that have been loaded. A *PartialError says that some may be missing.
func AttributeNames(ctx context.Context, host Host) ([]string, error) {
	a, err := (&run{host: host, ctx: ctx}).readAttributes(nil, true)
	if err != nil {
		return nil, err
	}
	return a.catalog.Names, a.end(nil, a.Lost)
}

// StoredAttributeNames does not ask whether any may be missing. It is for describing a table whose rows pass the gate.
func StoredAttributeNames(ctx context.Context, host Host) ([]string, error) {
	catalog, err := (&attributes.Store{Reader: &run{host: host, ctx: ctx}}).Catalog()
	return catalog.Names, err
}

// Attributes gives the periods of a selection, by meter, feeder and time. Their values may be kept. An error comes last.
// If a loss may have taken some, or a restore has yet to bring them, it gives none. With partial it gives what there is, and then a *PartialError.
func Attributes(ctx context.Context, host Host, of attribute.Selection, partial bool) iter.Seq2[attribute.Period, error] {
	return periodsOf(func(take func(attribute.Period) bool) error {
		return eachPeriod(&run{host: host, ctx: ctx}, &of, partial, take)
	})
}

func periodsOf(each func(take func(attribute.Period) bool) error) iter.Seq2[attribute.Period, error] {
	return func(yield func(attribute.Period, error) bool) {
		wanted := true
		if err := each(func(p attribute.Period) bool {
			wanted = wanted && yield(p, nil)
			return wanted
		}); err != nil && wanted {
			yield(attribute.Period{}, err)
		}
	}
}

func eachPeriod(r *run, of *attribute.Selection, partial bool, take func(attribute.Period) bool) error {
	if err := of.Check(); err != nil {
		return route.Invalid(err)
	}
	a, err := r.readAttributes(of.Where.Names(of.Names), partial)
	if err != nil {
		return err
	}
	if of.RefusesPatterns {
		if err := a.refusePatterns(of.Where); err != nil {
			return err
		}
	}
	meters, few := of.Meters, len(of.Meters) > 0
	if !few {
		if meters, few, err = a.narrow(of.Where); err != nil {
			return err
		}
	}
	if give := a.periodsTo(of, take); few {
		err = a.Each(meters, give)
	} else {
		err = a.EachWithin(attributes.Space, give)
	}
	return a.end(err, a.Lost)
}

// periodsTo cuts periods by all attributes, so that they do not depend on which are asked for.
func (a *attributeReader) periodsTo(of *attribute.Selection, take func(attribute.Period) bool) func(attribute.Meter) bool {
	names := of.Where.Names(of.Names)
	for _, name := range a.catalog.Names {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return func(m attribute.Meter) bool {
		periods := m.Periods(a.facts.IDs, names)
		holds := func(p attribute.Period) bool { return of.Where.Holds(names, p.Values) }
		whole := of.WholeMeters && slices.ContainsFunc(periods, holds)
		for _, p := range periods {
			if p.From >= of.To || p.To <= of.From || !whole && !holds(p) {
				continue
			}
			if p.Values = p.Values[:len(of.Names)]; !take(p) {
				return false
			}
		}
		return true
	}
}
