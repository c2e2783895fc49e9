package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// Loss is keys that may lack acknowledged points of any time, since an operator accepted a loss or a restore is incomplete.
// A query that meets them fails, or with Partial gives what there is.
type Loss struct {
	Range string `json:"range"`
	// From and To bound the keys, as in a Gap.
	From string `json:"from"`
	To   string `json:"to"`
	// Directory means that those meters' lists of feeders may be short, which matters to queries by meter.
	Directory bool `json:"directory"`
}

var directory = keys.Space(keys.SpaceDirectory)

func inDirectory(loss protocol.Loss) bool {
	return loss.Span.Start.Less(keys.Space(keys.SpacePoints).Start)
}

// Losses lists the marks of accepted losses in key order.
// If some range has no leader that answers, it returns those that it found and an error.
func (c *Client) Losses(ctx context.Context) ([]Loss, error) {
	nodes, err := c.rosterWithLeaders(ctx)
	losses := []Loss{}
	for _, loss := range nodes.losses() {
		losses = append(losses, Loss{Range: loss.Range.String(), From: loss.Span.Start.String(), To: loss.Span.End.String(), Directory: inDirectory(loss)})
	}
	return losses, err
}

// leaderPatience outlasts an election.
const leaderPatience = 10 * time.Second

// rosterWithLeaders asks the nodes until each range's leader has been among them. Any other seat may have missed a mark.
func (c *Client) rosterWithLeaders(ctx context.Context) (roster, error) {
	nodes := roster{}
	var led []protocol.Extent
	var short error
	for began := time.Now(); ; {
		latest, err := c.roster(ctx, protocol.RosterRequest{Extents: true})
		if err != nil {
			return nodes, cmp.Or(short, err)
		}
		maps.Copy(nodes, latest)
		led = append(led, slices.DeleteFunc(latest.extents(), func(e protocol.Extent) bool { return !e.Led })...)
		unled := firstOutside(led)
		if unled == keys.Everything.End {
			return nodes, nil
		}
		short = remote.Unavailable(fmt.Sprintf("cannot tell which ranges are marked, as no leader answers for the keys from %s; see `meterline status`", unled))
		if time.Since(began) > leaderPatience || remote.Pause(ctx, short) != nil {
			return nodes, short
		}
		led = slices.Compact(led)
	}
}

// firstOutside sorts extents, and returns the first key that none has.
func firstOutside(extents []protocol.Extent) keys.Key {
	key := keys.Everything.Start
	slices.SortFunc(extents, func(a, b protocol.Extent) int { return a.Span.Start.Compare(b.Span.Start) })
	for _, e := range extents {
		if e.Span.Contains(key) {
			key = e.Span.End
		}
	}
	return key
}

// losses takes the latest mark of each range. Of two alike, the narrower has seen a split.
func (r roster) losses() (all []protocol.Loss) {
	for _, reply := range r {
		all = append(all, reply.Losses...)
	}
	slices.SortFunc(all, func(a, b protocol.Loss) int {
		return cmp.Or(cmp.Compare(a.Range, b.Range), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Accepted, a.Accepted), a.Span.End.Compare(b.Span.End))
	})
	all = slices.CompactFunc(all, func(a, b protocol.Loss) bool { return a.Range == b.Range })
	slices.SortFunc(all, func(a, b protocol.Loss) int { return a.Span.Start.Compare(b.Span.Start) })
	return all
}

// Resent says that what the given ranges may have lost has been sent again, or is given
// up, so that their answers count as whole. With no range it speaks for all of them.
// The directory's marks need no word: they go with the last mark on points.
func (c *Client) Resent(ctx context.Context, ranges ...string) error {
	// The settings' range must be back first, or it would have yet to be marked.
	if _, err := query.LossOnly(query.Read(ctx, c.remote, read.Request{Spans: []keys.Span{settingsSpace}, From: 1, To: 2, Partial: true}).Drain()); err != nil {
		return err
	}
	partials, err := c.partialRestores(ctx)
	if err != nil {
		return err
	}
	nodes, err := c.roster(ctx, protocol.RosterRequest{Extents: true})
	if err != nil {
		return err
	}
	marked := nodes.losses()
	chosen := slices.DeleteFunc(slices.Clone(marked), func(loss protocol.Loss) bool {
		return inDirectory(loss) || len(ranges) > 0 && !slices.Contains(ranges, loss.Range.String())
	})
	for _, id := range ranges {
		if !slices.ContainsFunc(chosen, func(loss protocol.Loss) bool { return loss.Range.String() == id }) {
			return fmt.Errorf("%w: no range of points named %q is marked; see `meterline loss list`", route.ErrInvalid, id)
		}
	}
	// A loss may have taken a range back to an old retention, which would pass for the last once its mark is gone.
	if err := persist(ctx, func() error { return c.mendDeclared(ctx, marked, nil) }); err != nil {
		return err
	}
	last := len(chosen) == len(slices.DeleteFunc(slices.Clone(marked), inDirectory))
	if chosen, err = c.dropCopiesUnder(ctx, chosen, nodes, last); err != nil {
		return err
	}
	if err := persist(ctx, func() error { return c.copyAgain(ctx, chosen) }); err != nil {
		return err
	}
	if now, err := c.partialRestores(ctx); err != nil || now != partials {
		return cmp.Or(err, errPartialMeanwhile)
	}
	if err := c.lift(ctx, chosen, false); err != nil {
		return err
	}
	// A restore that held those marks may be about to set the settings.
	if err = c.shutOutChanges(ctx); err == nil && slices.ContainsFunc(marked, inDirectory) {
		err = persist(ctx, func() error { return c.mendDirectory(ctx, nil) })
	}
	if err != nil || !last || !slices.ContainsFunc(marked, wasLost) {
		return err
	}
	// The first survey went by a directory that was still marked.
	return persist(ctx, func() error { return c.orderSurvey(ctx, keys.Spans{keys.EmptyFeeder}, nil) })
}

// lossPatience is how long ranges get to come back after a loss is accepted, or to lift their marks.
const lossPatience = 45 * time.Second

// persist repeats an attempt until it succeeds, or lossPatience is over.
func persist(ctx context.Context, attempt func() error) error {
	var last error
	for began := time.Now(); ; {
		err := attempt()
		if err != nil && last != nil && ctx.Err() != nil {
			return remote.Interrupted(ctx, last) // an attempt that was cut short names no cause
		}
		last = err
		if err == nil || errors.Is(err, route.ErrDenied) || time.Since(began) > lossPatience || remote.Pause(ctx, err) != nil {
			return err
		}
	}
}

// lift ends the given marks, also in ranges that have since split off, and no later ones.
func (c *Client) lift(ctx context.Context, losses []protocol.Loss, onlySettings bool) error {
	return persist(ctx, func() error {
		nodes, err := c.roster(ctx, protocol.RosterRequest{})
		requests, declarations := map[string]*protocol.ResentRequest{}, settingsSpace.Hull(meterRecords)
		for addr, reply := range nodes {
			left := slices.DeleteFunc(reply.Losses, func(held protocol.Loss) bool {
				return onlySettings && !held.Span.Overlaps(declarations) || !slices.ContainsFunc(losses, func(loss protocol.Loss) bool {
					return loss.Epoch == held.Epoch && loss.Accepted == held.Accepted && loss.Span.Covers(held.Span)
				})
			})
			if len(left) > 0 {
				requests[addr] = &protocol.ResentRequest{Losses: left, OnlySettings: onlySettings}
				err = remote.Unavailable(fmt.Sprintf("range %s is still marked on node %s; see `meterline status`", left[0].Range, reply.Node.Name))
			}
		}
		return cmp.Or(tell(ctx, c, protocol.MethodResent, requests), err)
	})
}

// mendDirectory mends the settings, and lists every meter in the directory again. A leader asks for an entry only if it has
// no points of the meter, so a lost entry would hide even the meter's later readings from queries by number.
// If no range of points is marked, the directory is then known to be whole, and its marks are lifted.
func (c *Client) mendDirectory(ctx context.Context, earlier roster) error {
	// The directory's ranges must be back first, or they would have yet to be marked. Their entries have time 0.
	if _, err := query.LossOnly(query.Read(ctx, c.remote, read.Request{Spans: []keys.Span{directory, meterRecords, settingsSpace}, From: 1, To: 2, Partial: true}).Drain()); err != nil {
		return err
	}
	nodes, err := c.roster(ctx, protocol.RosterRequest{})
	if err != nil {
		return err
	}
	marks := slices.DeleteFunc(nodes.losses(), func(loss protocol.Loss) bool { return !inDirectory(loss) })
	if err := c.mendDeclared(ctx, marks, earlier); err != nil {
		return err
	}
	if len(marks) > 0 {
		if err := c.doubtRegistrations(ctx); err != nil {
			return err
		}
	}
	if lossy, err := c.listMetersInDirectory(ctx); err != nil || lossy || len(marks) == 0 {
		return err
	}
	return c.lift(ctx, marks, false)
}

// doubtRegistrations must come before the listing, or a write whose entry was lost could land behind it.
func (c *Client) doubtRegistrations(ctx context.Context) error {
	d := c.remote.NewDriver(ctx)
	defer d.End()
	doubt := c.remote.Router().Doubt(d, c.remote.Timeout)
	for !doubt.Done() {
		d.Advance(doubt)
	}
	return doubt.Err()
}

func (c *Client) listMetersInDirectory(ctx context.Context) (lossy bool, err error) {
	const entriesEach = 100_000
	var entries batch.Builder
	meters := c.listMeters(ctx, plan.Select{All: true, Partial: true})
	defer meters.Close()
	var series []byte
	add := func(feeder, meter string) {
		series = keys.AppendSeries(series[:0], feeder, meter, "")
		entries.Add(keys.AppendDirectoryEntry(nil, series), 0, 0)
	}
	for meters.Next() {
		if add(meters.Rows().Feeder, meters.Rows().Meter); entries.Len() == entriesEach {
			if err := c.remote.Write(ctx, &entries); err != nil {
				return false, err
			}
			entries.Reset()
		}
	}
	if lossy, err = query.LossOnly(meters.Err()); err == nil {
		err = c.remote.LookUp(ctx).EachExchanged(keys.Space(keys.SpacePoints), add)
	}
	return lossy, cmp.Or(err, c.remote.Write(ctx, &entries))
}
