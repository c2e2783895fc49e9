package tree

import (
	"cmp"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/wire/protocol"
)

// No write waits for the last range in stragglers.
const stragglers = 20

// youth is the tree's part in presplitting.
type youth struct {
	own Presplitting
	// roll is the whole cluster's, at the summit, or if this machine or one below it has called for that.
	roll format.Field[format.V6, Roll]
}

// SetPresplitting gives this machine's part of Totals.Presplitting.
func (t *Tree) SetPresplitting(ranges int, callsRoll bool) {
	t.youth.own = Presplitting{Ranges: ranges, Callers: count(callsRoll)}
}

// Youth says whether the cluster wants samples of its writes, or is acting on them.
func (t *Tree) Youth() (youth protocol.Youth) {
	totals := t.totals()
	if youth.Presplitting = totals.presplitting().Ranges > totals.Ranges/stragglers; presplit.Young(totals.Nodes, totals.Ranges, totals.Bytes) {
		youth.Nodes = totals.Nodes
	}
	return youth
}

// Roll returns nil until nearly all machines have answered this one's call.
func (t *Tree) Roll() []cluster.Node {
	roll, _ := t.youth.roll.Get()
	if totals := t.totals(); len(roll) < totals.Nodes-totals.Leavers-totals.Nodes/stragglers {
		return nil
	}
	// One that has changed its uplink may have answered twice.
	roll = slices.SortedFunc(slices.Values(roll), func(a, b cluster.Node) int { return cmp.Compare(a.Name, b.Name) })
	return slices.CompactFunc(roll, func(a, b cluster.Node) bool { return a.Name == b.Name })
}

// rollBelow is unset unless some machine calls the roll, or soon may. To ask for it first would keep a cold start waiting for two more beats.
func (t *Tree) rollBelow() (below format.Field[format.V6, Roll]) {
	if totals := t.totals(); totals.presplitting().Callers == 0 && !presplit.Young(totals.Nodes, totals.Ranges, totals.Bytes) {
		return below
	}
	var roll Roll
	if t.machine.TakesMore() {
		roll = append(roll, t.self)
	}
	for _, d := range t.relay.down {
		theirs, _ := d.roll.Get()
		roll = append(roll, theirs...)
	}
	format.Put(&below, roll)
	return below
}

// overlookUplinkChanges keeps a count of machines that is nearly the last one. While ranges are placed, a few are missed or counted
// twice at every beat. No overview would be made until that had long ended, and writes wait for one.
// With fewer ranges than machines, those that are missed may have all the plans.
func (t *Tree) overlookUplinkChanges(sum *Totals) {
	last := t.totals()
	if last.presplitting().Ranges > 0 && sum.Ranges >= last.Nodes && max(sum.Nodes-last.Nodes, last.Nodes-sum.Nodes) <= last.Nodes/stragglers {
		sum.Nodes = last.Nodes
	}
}

func (a *Totals) presplitting() Presplitting {
	sum, _ := a.Presplitting.Get()
	return sum
}

func (a *Totals) addPresplitting(more Presplitting) {
	if sum := a.presplitting(); more != (Presplitting{}) {
		format.Put(&a.Presplitting, Presplitting{Ranges: sum.Ranges + more.Ranges, Callers: sum.Callers + more.Callers})
	}
}
