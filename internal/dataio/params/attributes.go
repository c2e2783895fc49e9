package params

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/points/attribute"
)

// conditions reads some of the form NAME=VALUE. Those of one name allow any of their values.
func conditions(given []string) (all []client.Condition, err error) {
	for _, text := range given {
		name, value, found := strings.Cut(text, "=")
		if !found {
			return nil, fmt.Errorf("where: %.64q is not a condition such as transformer=T5100", text)
		}
		if at := slices.IndexFunc(all, func(c client.Condition) bool { return c.Name == name }); at >= 0 {
			all[at].Values = append(all[at].Values, value)
		} else {
			all = append(all, client.Condition{Name: name, Values: []string{value}})
		}
	}
	return all, attribute.Where(all).Check()
}

// Attributes checks a listing of the attributes of the selection's meters, at a time if one is given. It leaves out the names.
func (s Selection) Attributes(at string, now time.Time) (q client.AttributeQuery, err error) {
	if q.Meters, err = meterList(s.Meters); err != nil {
		return q, fmt.Errorf("meter: %w", err)
	}
	if q.Where, err = conditions(s.Where); err != nil {
		return q, err
	}
	zone, err := s.Location()
	if err != nil {
		return q, err
	}
	if q.At, err = Time(at, now, zone); err != nil {
		return q, fmt.Errorf("at: %w", err)
	}
	return q, nil
}
