package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// valuesOn reads a feeder whatever its marks, and reports whether any reading there is disputed.
func (d *declarer) valuesOn(span keys.Span) (values []float64, disputed bool) {
	d.w.complain(d.w.await(func(then func(error)) {
		d.clients[0].runErrand(time.Minute, func(cluster settle.Cluster) {
			q := cluster.Read(read.Request{Spans: []keys.Span{span}, From: keys.MinTime, To: keys.MaxTime, Partial: true}, func(q *read.Query) bool {
				values = append(values, q.Columns().Values...)
				return true
			})
			disputed = !q.Disputed().Empty()
		}, func() { then(nil) })
	}))
	return values, disputed
}

// writeAfterTheLook gives a reading its second value while a command ends ids per feeder, and returns that value.
func (d *declarer) writeAfterTheLook(ids declared.IDs) (late float64) {
	w := d.w
	d.must(declared.IDsPerFeeder)
	d.mustWrite(d.point("20", 0, 0))
	// The command has looked and stored the ids, and has yet to tell any range.
	c, looked := w.newClient(), false
	c.detains = func(call *route.Call) bool {
		facts, _ := declared.Fold(d.state.History)
		looked = call.Method == protocol.MethodJoin && facts.IDs == ids
		return looked
	}
	command := d.change(c, ids, func(error) {})
	w.until("the command has looked", func() bool { return looked })
	command.giveUp()
	d.mustWrite(d.point("", 0, 0))
	late = d.book.values - 1
	d.must(ids)
	w.runFor(10 * time.Second)
	return late
}

func TestADisputeExcusesNoMarkOnItsNeighbour(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.writeAfterTheLook(declared.IDsUndeclared)
		neighbour := d.point("20", 0, 1)
		d.mustWrite(neighbour)
		if disputed, err := d.readAroundDisputes(w.newClient(), everything); err != nil || len(disputed) == 0 {
			w.failf("the real dispute is explained by %v: %v", disputed, err)
		}
		d.insist("planting a dispute", func(c *client, then func(error)) {
			var err error
			c.runErrand(time.Minute, func(cluster settle.Cluster) {
				err = settle.Dispute(cluster, keys.Span{Start: neighbour.key(), End: neighbour.key().Next()})
			}, func() { then(err) })
		})
		if _, err := d.readAroundDisputes(w.newClient(), everything); !says(err, "beside the disputed readings") || !says(err, disputeMark) {
			w.failf("with a planted dispute: %v", err)
		}
	})
}

func TestAWriteAfterTheLookForClashesOutlastsIDsPerFeeder(t *testing.T) {
	for _, ids := range []declared.IDs{declared.IDsUndeclared, declared.IDsUnique} {
		t.Run(ids.String(), func(t *testing.T) {
			tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
				late := d.writeAfterTheLook(ids)
				if values, disputed := d.valuesOn(keys.EmptyFeeder); !slices.Contains(values, late) || !disputed {
					w.failf("the empty feeder has %v, and not a disputed %v", values, late)
				}
				d.mustWrite(d.point("20", 0, 0))
				d.requireLast(d.point("20", 0, 0))
			})
		})
	}
}

func TestIDsStayPerFeederUntilTheUpgradeIsFinished(t *testing.T) {
	tellShaped(t, calmBeforeUpgrade, func(w *world) {
		d := w.newJoiners(declared.IDsUndeclared).newDeclarer()
		d.must(declared.IDsPerFeeder)
		if err := w.await(func(then func(error)) { d.change(d.client, declared.IDsUndeclared, then) }); !errors.Is(err, route.ErrInvalid) {
			w.failf("got %v", err)
		}
	})
}
