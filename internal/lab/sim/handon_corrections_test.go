package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// redeclarer changes exchanges while an admin deletes feeder 20.
type redeclarer struct {
	*joiners
	reader *analyst
	admin  *client
}

// atEachCall gives each try a meter of its own, whose number is that of the delete's calls before the change. It returns the first symptom.
func atEachCall(t *testing.T, ids declared.IDs, try func(c redeclarer, meter int) (held bool, wrong error)) error {
	return symptomOf(t, calm, func(w *world) (wrong error) {
		c := redeclarer{w.newJoiners(ids), &analyst{w: w, client: w.newClient()}, w.newClient()}
		if ids == declared.IDsUnique {
			c.declare(1, ids)
			w.unique = true
		}
		for meter, more := 0, true; more && wrong == nil; meter++ {
			more, wrong = try(c, meter)
		}
		return wrong
	})
}

func (c redeclarer) duringDelete(meter int, change func()) (held bool) {
	return c.beginDelete(c.admin, meter, meter, "20").around(change)
}

// mustMisdeclareOn stores the exchange that mustDeclareOn corrects.
func (c redeclarer) mustMisdeclareOn(meter int, feeders ...string) declared.Exchange {
	e := exchangeOf(c.point("", meter, 0).Series)
	e.Final += 0.25
	for _, e.Feeder = range feeders {
		c.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
	}
	return e
}

func (c redeclarer) holders(meter int) (feeders []string) {
	c.reader.interrupt(math.MaxInt, nil, func() error {
		list, err := query.Exchanges(context.Background(), c.reader, read.Request{Meters: []string{c.point("", meter, 0).Meter}, To: keys.MaxTime})
		for _, e := range slices.DeleteFunc(list, digest.Exchange.Withdrawn) {
			name, _ := keys.ParseSeries(e.Series) // it was made by Series.Key
			feeders = append(feeders, name.Feeder)
		}
		return err
	})
	return feeders
}

func TestKnownBugACorrectionDuringADeleteMissesTheNewFeedersCopy(t *testing.T) {
	knownbug.Shows(t, atEachCall(t, declared.IDsUndeclared, func(c redeclarer, meter int) (bool, error) {
		c.mustSurround(meter, "20", "30")
		c.mustMisdeclareOn(meter, "20")
		if !c.duringDelete(meter, func() { c.mustDeclareOn(meter, "20") }) {
			return false, nil
		}
		return true, c.reader.checkExchange(c.point("", meter, 0).Series)
	}))
}

func TestKnownBugAWithdrawalDuringADeleteMissesTheNewFeedersCopy(t *testing.T) {
	knownbug.Shows(t, atEachCall(t, declared.IDsUndeclared, func(c redeclarer, meter int) (held bool, wrong error) {
		c.mustSurround(meter, "20", "30")
		ended := c.mustMisdeclareOn(meter, "20").Withdrawn()
		held = c.duringDelete(meter, func() { c.mustWriteBatch(func(points *batch.Builder) { ended.Points(points.Add) }) })
		if left := c.holders(meter); held && len(left) > 0 {
			wrong = fmt.Errorf("meter %d still has its exchange on %v", meter, left)
		}
		return held, wrong
	}))
}

// The correction has reached one of its two holders when the delete begins. Like any, it ends by seeking them again.
func TestKnownBugACorrectionDuringADeleteLeavesItsStepEstimated(t *testing.T) {
	knownbug.Shows(t, atEachCall(t, declared.IDsUnique, func(c redeclarer, meter int) (bool, error) {
		c.mustSurround(meter, "20", "30")
		c.mustMisdeclareOn(meter, "20", "25")
		c.mustDeclareOn(meter, "20")
		held := c.duringDelete(meter, func() {
			c.mustDeclareOn(meter, "25")
			c.mustDeclareOn(meter, slices.DeleteFunc(c.holders(meter), func(feeder string) bool { return feeder == "20" || feeder == "25" })...)
		})
		return held, c.reader.checkExchange(c.point("", meter, 0).Series)
	}))
}
