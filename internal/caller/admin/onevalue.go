package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// mostTwoValued readings are named in a refusal.
const mostTwoValued = 10

// requireOneValue refuses to make ids unique while a reading has two values. Nothing says which is right, and they may be two meters'.
func (c *Client) requireOneValue(ctx context.Context, read setting.State, change declared.Change) error {
	facts, err := declared.Fold(read.History)
	if err != nil || facts.IDs == declared.IDsUnique || change.IDs == nil || *change.IDs != declared.IDsUnique {
		return err
	}
	readings, err := settle.WithTwoValues(c.remote.Operations(ctx), mostTwoValued)
	if errors.Is(err, route.ErrUnavailable) {
		return unfinished{route.ErrRefused, "the declarations are unchanged, as the readings of ids on several feeders must first be compared", err}
	}
	if len(readings) == 0 {
		return err
	}
	names := make([]string, len(readings))
	for i, r := range readings {
		names[i] = fmt.Sprintf("meter %q, %q at %s", r.Meter, r.Channel, keys.TimeText(r.Time))
	}
	return route.Invalid(fmt.Errorf("two feeders hold different values of some readings, such as %s; if each id is one meter, delete the wrong values first", strings.Join(names, "; ")))
}
