package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/attributes"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/attribute"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// pastDeadline lets delivered entries land or expire, so that they do not land between the two listings of a check.
const pastDeadline = 2 * time.Second

// abandonLoad gives a load up while its entries are on their way. The function that it returns delivers them.
func (c *clerk) abandonLoad(ctx context.Context, row attribute.Row) (deliver func()) {
	loading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var held []*exchange
	c.enqueue(func() {
		c.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodWrite {
				return false
			}
			piece := routetest.Decode[protocol.WriteRequest](x.request).Pieces[0]
			if piece.Asks || !batch.Batch(piece.Batch).Within(keys.Records(keys.SpaceAttributes, row.Meter)) {
				return false
			}
			held = append(held, x)
			giveUp()
			return true
		}
	})
	// It has a client of its own, whose next write would otherwise shut it out.
	own := c.newRemote()
	defer own.Close()
	err := loadRowsBy(loading, own, clerkNames, row)
	c.enqueue(func() {
		if c.weather.intercept = nil; len(held) == 0 {
			c.complain(fmt.Errorf("the story is stuck before a load is given up: %w", err))
		}
	})
	return func() {
		c.enqueue(func() {
			for _, m := range c.machines {
				c.resend(m.self.Addr, held[0])
			}
		})
		time.Sleep(300 * time.Millisecond)
	}
}

func (c *clerk) requireListed(ctx context.Context, periods int) error {
	all, err := c.list(ctx, nil)
	if err == nil && len(all) != periods {
		return route.Invalid(fmt.Errorf("%v is listed, and not %d periods", all, periods))
	}
	return err
}

// The meter has no entry when it is deleted.
func TestALoadThatWasGivenUpUndoesNoDelete(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	row := attribute.Row{Meter: meterName(0), Feeder: "10", Values: []string{"a", "b"}}
	c.run(t, 1, func() {
		c.changeIDsTo(declared.IDsPerFeeder)
		for name, remove := range map[string]func(ctx context.Context, deliver func()) error{
			"whole":     func(ctx context.Context, _ func()) error { return c.client.Delete(ctx, wholeMeter(0)) },
			"by feeder": func(ctx context.Context, _ func()) error { return c.client.Delete(ctx, wholeMeter(0, "10")) },
			"prepared": func(ctx context.Context, _ func()) error {
				prepared, err := c.client.PrepareDelete(ctx, wholeMeter(0))
				if err != nil {
					return err
				}
				return prepared.Do(ctx)
			},
			"prepared before it lands": func(ctx context.Context, deliver func()) error {
				prepared, err := c.client.PrepareDelete(ctx, wholeMeter(0))
				if err != nil {
					return err
				}
				if deliver(); errors.Is(prepared.Do(ctx), route.ErrUnknown) {
					return c.client.Delete(ctx, wholeMeter(0))
				}
				return nil
			},
		} {
			c.do("delete "+name, func(ctx context.Context) error {
				deliver := c.abandonLoad(ctx, row)
				err := remove(ctx, deliver)
				deliver()
				time.Sleep(pastDeadline)
				return route.Invalid(cmp.Or(err, c.requireListed(ctx, 0)))
			})
		}
		c.do("deliver with no delete", func(ctx context.Context) error {
			c.abandonLoad(ctx, row)()
			time.Sleep(pastDeadline)
			return c.requireListed(ctx, 1)
		})
	})
}

var phaseA = attribute.Where{{Name: "phase", Values: []string{"a"}}}

// The meter is deleted before each step of a load in turn, and the load dies before each of the next.
func TestTheIndexHasEveryRowWhereverALoadDiesBesideADelete(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	row := attribute.Row{Meter: meterName(0), Values: []string{"a", "b"}}
	c.run(t, 1, func() {
		for step, reached := 0, true; reached; step++ {
			for lives, died := 0, true; died; lives++ {
				c.do(fmt.Sprint("delete at step ", step, ", and die ", lives, " later"), func(ctx context.Context) error {
					loading, kill := context.WithCancel(ctx)
					defer kill()
					err, cluster := c.loadRows(ctx, clerkNames, row), &countdown{Cluster: c.remote.Operations(loading), left: step}
					reached, cluster.meanwhile = false, func() {
						reached, err = true, cmp.Or(err, c.client.Delete(ctx, wholeMeter(0)))
						cluster.left, cluster.meanwhile = lives, kill
					}
					var part attributes.Part
					for e := range row.Entries(clerkNames, 1, 1) {
						part.Add(e)
					}
					failure := (&attributes.Store{Reader: cluster, Cluster: cluster}).Save(&part, nil)
					if died = loading.Err() != nil; !died {
						err = cmp.Or(err, failure)
					}
					_, wrong := c.checkIndex(ctx, phaseA)
					return route.Invalid(cmp.Or(err, wrong))
				})
			}
		}
	})
}

// A load sends its entries and dies before each step of a delete in turn. They arrive a step later, or once the delete has ended.
func TestTheIndexHasEveryRowOfALoadThatDiesDuringADelete(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	row := attribute.Row{Meter: meterName(0), Values: []string{"a", "b"}}
	c.run(t, 1, func() {
		// Or the erases of the index would fence the entries too.
		index := keys.Space(keys.SpaceAttributeIndex).Start
		c.until("the index has a range", func() bool {
			c.splitAtKey(index)
			return slices.ContainsFunc(c.newestRoutes(), func(r cluster.Route) bool { return r.Span.Start == index })
		})
		for step, reached := 0, true; reached; step++ {
			for _, delay := range []int{0, 1000} {
				c.do(fmt.Sprint("load at step ", step, ", arriving ", delay, " later"), func(ctx context.Context) error {
					err, deliver := c.loadRows(ctx, clerkNames, row), func() {}
					cluster := &countdown{Cluster: c.remote.Operations(ctx), left: step}
					reached, cluster.meanwhile = false, func() {
						reached, deliver = true, c.abandonLoad(ctx, row)
						cluster.left, cluster.meanwhile = delay, deliver
					}
					d := attributes.Delete{Store: &attributes.Store{Reader: cluster, Cluster: cluster}, Meters: []string{row.Meter}, Loads: attributes.AllLoads, Draw: c.rand.Float64}
					err = cmp.Or(err, d.Run())
					deliver()
					time.Sleep(pastDeadline)
					_, wrong := c.checkIndex(ctx, phaseA)
					return route.Invalid(cmp.Or(err, wrong))
				})
			}
		}
	})
}

// The entries take several replies, and all meters are deleted once the first has been listed.
func TestAListingBesideADeleteGivesNoReplacedAttribute(t *testing.T) {
	t.Parallel()
	const meters, dates = 8, 400
	c := &clerk{operator: &operator{reshape: func(w *world) { w.shape.store.PieceBytes = 64 << 10 }}}
	value := func(version, date int) string { return fmt.Sprint(version, date%2, strings.Repeat("x", 200)) }
	c.run(t, 1, func() {
		all := wholeMeter(0)
		for version := range 4 {
			var rows []attribute.Row
			for n := range meters * dates {
				rows = append(rows, attribute.Row{Meter: meterName(n / dates), From: slotStart(n % dates), Values: []string{value(version, n%dates), value(0, 0)}})
			}
			c.do("load", func(ctx context.Context) error { return c.loadRows(ctx, clerkNames, rows...) })
		}
		for meter := 1; meter < meters; meter++ {
			all.Meters = append(all.Meters, meterName(meter))
		}
		c.do("list", func(ctx context.Context) error {
			listed := map[string]int{}
			for p, err := range query.Attributes(ctx, c.remote, attribute.Selection{Names: clerkNames, From: keys.MinTime, To: keys.MaxTime}, false) {
				if err == nil && len(listed) == 0 {
					err = c.client.Delete(ctx, all)
				}
				if err == nil && p.Values[0] != value(3, listed[p.Meter]) {
					err = fmt.Errorf("period %d of %s is of version %.1s", listed[p.Meter], p.Meter, p.Values[0])
				}
				if listed[p.Meter]++; err != nil {
					return route.Invalid(err)
				}
			}
			for meter, periods := range listed {
				if periods != dates || len(listed) == meters {
					return route.Invalid(fmt.Errorf("%s has %d periods of %d, and the delete has taken %d meters from the listing", meter, periods, dates, meters-len(listed)))
				}
			}
			return nil
		})
	})
}

// Both meters are corrected before the pull. During it one is deleted, and the other loses only its row for a feeder.
func TestAPullOfAttributesKeepsNoValueThatWasReplacedBeforeIt(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	load := func(value string) {
		c.do("load "+value, func(ctx context.Context) error {
			return c.loadRows(ctx, clerkNames, attribute.Row{Meter: meterName(0), Values: []string{value, value}},
				attribute.Row{Meter: meterName(1), Values: []string{value, value}}, attribute.Row{Meter: meterName(1), Feeder: "10", Values: []string{value, "own"}})
		})
	}
	c.run(t, 1, func() {
		c.changeIDsTo(declared.IDsPerFeeder)
		load("wrong")
		c.do("pull", c.pullMirror)
		load("right")
		c.do("pull beside deletes", func(ctx context.Context) error {
			pull, err := query.AttributeChanges(ctx, c.remote, c.cursor)
			if err = cmp.Or(err, c.client.Delete(ctx, wholeMeter(0)), c.client.Delete(ctx, wholeMeter(1, "10"))); err != nil {
				return route.Invalid(err)
			}
			return route.Invalid(c.applyPull(ctx, pull))
		})
		c.do("pull", c.pullMirror)
	})
}
