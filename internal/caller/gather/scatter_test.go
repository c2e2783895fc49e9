package gather

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/presplit"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tapped is a network on which nothing is answered. It notes the methods that are called.
type tapped struct {
	*bench
	pass    flow.Pass
	methods []protocol.Method
}

func (n *tapped) Pass() flow.Pass { return n.pass }
func (n *tapped) InTheWay() bool  { return false }

func (n *tapped) Open(call *route.Call) route.Stream {
	n.methods = append(n.methods, call.Method)
	return silentStream{}
}

type silentStream struct{}

func (silentStream) Send()                   {}
func (silentStream) SendAfter(time.Duration) {}
func (silentStream) Release([]byte)          {}
func (silentStream) Withdraw() bool          { return false }
func (silentStream) Close()                  {}

type doorPass struct{}

func (doorPass) Age() time.Duration    { return 0 }
func (doorPass) Delayed(time.Duration) {}
func (doorPass) Renew()                {}
func (doorPass) StandAside()           {}

// callsOf returns those of a scattered write in a cluster with couriers, whose ranges are being cut for a time.
func callsOf(t *testing.T, pass flow.Pass, timeout, cutFor time.Duration) (parcels, direct bool) {
	b := newBench(t, true)
	b.sender.scattered = 2
	var points batch.Builder
	for i := range presplit.LeastPoints {
		points.Add(keys.AppendSeries(nil, strconv.Itoa(i), strconv.Itoa(i), "kw"), 1, 1)
	}
	net := &tapped{bench: b, pass: pass}
	op := b.writer.Write(net, &points, timeout)
	for began := b.now; b.now < began+timeout-flow.Late; b.now += benchStep {
		plan := &protocol.GatherPlan{Spans: []protocol.GatherSpan{{Gatherers: []string{"n0"}}}, Ranges: 500, Pace: protocol.MaxWavePace, Crews: [][]string{{"n1", "n2", "n3", "n4"}}}
		if b.now < began+cutFor {
			format.Put(&plan.Youth, protocol.Youth{Presplitting: true})
		}
		b.sender.plans.learn(b.now, plan)
		if op.Step(b.now); slices.Contains(net.methods, protocol.MethodParcel) {
			break
		}
	}
	return slices.Contains(net.methods, protocol.MethodParcel), slices.Contains(net.methods, protocol.MethodWrite)
}

func TestAWriteThatHasSpentItsTimeAtADoorIsStillGathered(t *testing.T) {
	if parcels, direct := callsOf(t, doorPass{}, time.Second, 0); !parcels || direct {
		t.Errorf("through a door: parcels %v, direct %v", parcels, direct)
	}
	if parcels, direct := callsOf(t, nil, time.Second, 0); parcels || !direct {
		t.Errorf("with a short timeout of its own: parcels %v, direct %v", parcels, direct)
	}
}

func TestAWriteThatWasHeldForTheCuttingBeginsOnlyWithTimeToEnd(t *testing.T) {
	for cutFor, begins := range map[time.Duration]bool{500 * time.Millisecond: true, 2 * time.Second: false} {
		if parcels, direct := callsOf(t, nil, 3500*time.Millisecond, cutFor); parcels != begins || direct {
			t.Errorf("held for %s: parcels %v, direct %v", cutFor, parcels, direct)
		}
	}
}
