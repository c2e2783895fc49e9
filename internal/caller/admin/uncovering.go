package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A loss may have undone the drop of a replaced copy, and a restore may have written one. Only the marks keep such a copy
// out of whole answers, and keep deletes from uncovering it. So the survey that drops it must end before they are lifted.

func wasLost(loss protocol.Loss) bool { return loss.Epoch > 0 }

// lostSince reports whether a mark may be of a later loss than the roster knows. A range keeps its epoch when its marks are lifted.
func (r roster) lostSince(mark protocol.Loss) bool {
	return wasLost(mark) && !slices.ContainsFunc(r.extents(), func(e protocol.Extent) bool { return e.Epoch == mark.Epoch && e.Span.Covers(mark.Span) })
}

// dropCopiesUnder takes the marks that are to be lifted, which may be the last on points, and returns them as they stand after that survey.
func (c *Client) dropCopiesUnder(ctx context.Context, chosen []protocol.Loss, before roster, last bool) ([]protocol.Loss, error) {
	var lifted, unsurveyed keys.Spans
	for _, loss := range chosen {
		if lifted = append(lifted, loss.Span); wasLost(loss) && last {
			unsurveyed = append(unsurveyed, keys.EmptyFeeder)
		} else if wasLost(loss) {
			unsurveyed = append(unsurveyed, loss.Span)
		}
	}
	if len(lifted) == 0 {
		return nil, nil
	}
	restores, err := c.stopRestores(ctx, lifted.Disjoint().Within(keys.Space(keys.SpacePoints)))
	if err != nil {
		return nil, err
	}
	wrote := false
	for _, m := range restores {
		if wrote = wrote || m.Phase != restoring.Claimed; m.Phase == restoring.Loading { // sealing has ordered its own survey
			unsurveyed = append(unsurveyed, restoring.Marks{m}.Spans()...)
		}
	}
	if unsurveyed = unsurveyed.Disjoint().Within(keys.EmptyFeeder); len(unsurveyed) == 0 && !wrote {
		return chosen, nil
	}
	if len(unsurveyed) > 0 {
		if err := persist(ctx, func() error { return c.orderSurvey(ctx, unsurveyed, before.losses()) }); err != nil {
			return nil, err
		}
	}
	if err := c.awaitSurvey(ctx); err != nil {
		return nil, fmt.Errorf("the marks stay until the empty feeder is rid of replaced copies; see `meterline status`, and repeat this with a longer --timeout: %w", err)
	}
	nodes, err := c.roster(ctx, protocol.RosterRequest{})
	if err != nil {
		return nil, err
	}
	// Stopping a restore renews its marks, and a survey beside lost keys marks their meters on the empty feeder. A later loss has another epoch.
	renewed := slices.DeleteFunc(nodes.losses(), func(now protocol.Loss) bool {
		isDoubt := last && !before.lostSince(now) && keys.EmptyFeeder.Covers(now.Span)
		return !isDoubt && !slices.ContainsFunc(chosen, func(loss protocol.Loss) bool {
			return loss.Epoch == now.Epoch && (loss.Span.Covers(now.Span) || loss.Range == now.Range && loss.Span.Hull(keys.EmptyFeeder).Covers(now.Span))
		})
	})
	return renewed, c.requireNoOtherRestore(ctx, renewed, restores)
}

// requireNoOtherRestore asks the ranges, as a mark does not say who made it. It must follow the reading of the marks:
// a restore that begins after that renews them, so that they are not lifted.
func (c *Client) requireNoOtherRestore(ctx context.Context, losses []protocol.Loss, givenUp restoring.Marks) error {
	var spans keys.Spans
	for _, loss := range losses {
		spans = append(spans, loss.Span)
	}
	if spans = spans.Disjoint().Within(keys.Space(keys.SpacePoints)); len(spans) == 0 {
		return nil
	}
	marks, err := c.lookAtRestores().tell(ctx, spans...)
	for _, m := range marks {
		if !hasRestore(givenUp, m.Name) {
			return route.Invalid(fmt.Errorf("%s has begun meanwhile, so the marks stay; repeat this once it has finished", m.Name))
		}
	}
	return err
}

// partialRestoresSetting has no value, and only counts. Once such a restore has ended, its marks look like those of a survey.
const partialRestoresSetting = "partial restores"

var errPartialMeanwhile = route.Invalid(errors.New("a partial restore has marked keys meanwhile, so the marks stay; see `meterline loss list`, and repeat this if it is meant for those too"))

// noteIfPartial must precede the step that marks what the backup lacks.
func (r *restore) noteIfPartial(ctx context.Context) error {
	if len(r.order.Lacking) == 0 {
		return nil
	}
	count, err := r.client.partialRestores(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := r.client.remote.Bounded(ctx)
	defer cancel()
	return setting.Pass(ctx, r.client.remote.MarkedSetting(partialRestoresSetting), count+1)
}

func (c *Client) partialRestores(ctx context.Context) (count int64, err error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	state, err := setting.Get(ctx, c.remote.MarkedSetting(partialRestoresSetting))
	return state.Claimed, err
}

func (c *Client) lookAtRestores() *restore {
	return &restore{client: c, order: restoring.Order{Step: restoring.Look, Run: rand.Uint64() | 1, Strict: true}}
}

func hasRestore(marks restoring.Marks, name restoring.Name) bool {
	return slices.ContainsFunc(marks, func(m restoring.Mark) bool { return m.Name == name })
}

// orderSurvey makes up for the turns and drops that an accepted loss or a restore may have left out.
func (c *Client) orderSurvey(ctx context.Context, spans keys.Spans, marked []protocol.Loss) error {
	// It finds a meter's feeders in the directory.
	if slices.ContainsFunc(marked, func(loss protocol.Loss) bool { return inDirectory(loss) && wasLost(loss) }) {
		if err := c.mendDirectory(ctx, nil); err != nil {
			return err
		}
	}
	if err := c.SpreadIDs(ctx); err != nil {
		return err
	}
	return settle.Resurvey(c.remote.Operations(ctx), spans...)
}

// stopRestores shuts out the writes of the restores that hold any of some keys, by taking them up as a later run would.
// It returns their marks there and on the empty feeder, which stay.
func (c *Client) stopRestores(ctx context.Context, spans keys.Spans) (restoring.Marks, error) {
	r := c.lookAtRestores()
	met, err := r.tell(ctx, spans...)
	if err != nil || len(met) == 0 {
		return nil, err
	}
	marks, err := r.tell(ctx, append(spans, keys.EmptyFeeder).Disjoint()...)
	if err != nil {
		return nil, err
	}
	marks = slices.DeleteFunc(marks, func(m restoring.Mark) bool { return !hasRestore(met, m.Name) })
	for _, m := range marks {
		if m.Phase == restoring.Loading {
			r.order.Step, r.order.Name, r.order.Holds = restoring.Claim, m.Name, m.Holds
			if _, err := r.tell(ctx, restoring.Marks{m}.Spans().Hull()); err != nil {
				return nil, err
			}
		}
	}
	return marks, nil
}
