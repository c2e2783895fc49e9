package client_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The first range may yet come back marked. Ranges whose marks had gone by then would vouch for its settings.
func TestResentLiftsNoMarkWhileTheFirstRangeIsDown(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, down := range []bool{true, false} {
			f, points := newFake(t, 5, plain), keys.Space(keys.SpacePoints)
			f.Split(points.Start)
			var lifted atomic.Bool
			f.handle(func(c call) ([][]byte, error) {
				switch {
				case c.method == protocol.MethodRoster:
					reply := &protocol.RosterReply{Node: cluster.Node{Name: f.addrs[c.node], Addr: f.addrs[c.node]}}
					if !lifted.Load() {
						reply.Losses = []protocol.Loss{{Range: 2, Span: points, Epoch: cluster.ForkEpoch(0)}}
					}
					return answer(reply)
				case c.method == protocol.MethodResent:
					lifted.Store(true)
					return answer(&protocol.Fault{})
				case c.method == protocol.MethodMark:
					return answer(&protocol.WriteResult{})
				case down && c.method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](c.request).Selection.Span.Start.Less(points.Start):
					return answer(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Unavailable}})
				}
				return f.honest(c)
			})
			config := client.Config{}
			if down {
				config.Patience = 200 * time.Millisecond
			}
			if err := f.client(t, config).Resent(t.Context()); lifted.Load() == down || (err != nil) != down {
				t.Errorf("with down = %t, lifted = %t, and it gave %v", down, lifted.Load(), err)
			}
		}
	})
}

// Only the marks keep a copy whose drop was lost out of whole answers.
func TestResentSurveysTheEmptyFeederBeforeItLiftsItsMark(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, ranges := range [][]string{{"r2"}, nil} {
			f := newFake(t, 5, plain)
			var ordered, awaited, lifted atomic.Bool
			f.handle(func(c call) ([][]byte, error) {
				switch c.method {
				case protocol.MethodRoster:
					reply := &protocol.RosterReply{Node: cluster.Node{Name: f.addrs[c.node], Addr: f.addrs[c.node]}}
					if !lifted.Load() {
						reply.Losses = []protocol.Loss{{Range: 2, Span: keys.EmptyFeeder, Epoch: 1}, {Range: 3, Span: keys.NamedFeeders, Epoch: 1}}
					}
					return answer(reply)
				case protocol.MethodMark, protocol.MethodJoin:
					ordered.CompareAndSwap(false, routetest.Decode[protocol.EraseRequest](c.request).Resurvey)
					return answer(&protocol.WriteResult{})
				case protocol.MethodResent:
					if lifted.Store(true); !awaited.Load() {
						t.Errorf("for ranges %q, a mark was lifted before the survey had ended", ranges)
					}
					return answer(&protocol.Fault{})
				default:
					awaited.CompareAndSwap(false, c.method == protocol.MethodScan && ordered.Load()) // unsurveyed keys serve no scan
					return f.honest(c)
				}
			})
			if err := f.client(t, client.Config{}).Resent(t.Context(), ranges...); err != nil || !lifted.Load() {
				t.Errorf("for ranges %q, lifted = %t, and it gave %v", ranges, lifted.Load(), err)
			}
		}
	})
}

// The empty feeder's range has had a loss before, and is marked again during the survey.
func TestResentLiftsItsSurveysMarkButNoLaterLoss(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const earlier = 1
		for _, epoch := range []uint64{earlier, earlier + 1} {
			f := newFake(t, 5, plain)
			var ordered atomic.Bool
			var lifted [4]atomic.Bool
			f.handle(func(c call) ([][]byte, error) {
				switch c.method {
				case protocol.MethodRoster:
					reply := &protocol.RosterReply{Node: cluster.Node{Name: f.addrs[c.node], Addr: f.addrs[c.node]}}
					extent := protocol.Extent{Range: 2, Span: keys.EmptyFeeder, Epoch: earlier}
					if ordered.Load() && !lifted[2].Load() {
						extent.Epoch, reply.Losses = epoch, []protocol.Loss{{Range: 2, Span: keys.Meter("", "7"), Epoch: epoch}}
					}
					if !lifted[3].Load() {
						reply.Losses = append(reply.Losses, protocol.Loss{Range: 3, Span: keys.NamedFeeders, Epoch: earlier + 1})
					}
					if routetest.Decode[protocol.RosterRequest](c.request).Extents {
						reply.Extents = []protocol.Extent{extent, {Range: 3, Span: keys.NamedFeeders, Epoch: earlier + 1}}
					}
					return answer(reply)
				case protocol.MethodMark, protocol.MethodJoin:
					ordered.CompareAndSwap(false, routetest.Decode[protocol.EraseRequest](c.request).Resurvey)
					return answer(&protocol.WriteResult{})
				case protocol.MethodResent:
					for _, loss := range routetest.Decode[protocol.ResentRequest](c.request).Losses {
						lifted[loss.Range].Store(true)
					}
					return answer(&protocol.Fault{})
				default:
					return f.honest(c)
				}
			})
			if err := f.client(t, client.Config{}).Resent(t.Context()); err != nil || !lifted[3].Load() || lifted[2].Load() != (epoch == earlier) {
				t.Errorf("with a mark of epoch %d, lifted = %t, and it gave %v", epoch, lifted[2].Load(), err)
			}
		}
	})
}

// A restore moves no epoch on, so its mark looks like the survey's own, or like the one that was to be lifted.
func TestResentLiftsNoMarkOfARestoreThatBeganDuringItsSurvey(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		lost := protocol.Loss{Range: 3, Span: keys.NamedFeeders, Epoch: 2}
		for name, claimed := range map[string]protocol.Loss{
			"the empty feeder":              {Range: 2, Span: keys.EmptyFeeder, Accepted: 9},
			"the empty feeder after a loss": {Range: 2, Span: keys.EmptyFeeder, Accepted: 9, Epoch: 1},
			"the lost keys":                 {Range: lost.Range, Span: lost.Span, Accepted: 9, Epoch: lost.Epoch},
		} {
			f := newFake(t, 5, plain)
			var begun, lifted atomic.Bool
			f.handle(func(c call) ([][]byte, error) {
				switch c.method {
				case protocol.MethodRoster:
					reply := &protocol.RosterReply{Node: cluster.Node{Name: f.addrs[c.node], Addr: f.addrs[c.node]}}
					reply.Extents = []protocol.Extent{{Range: claimed.Range, Span: claimed.Span, Epoch: claimed.Epoch}}
					if !lifted.Load() {
						if reply.Losses = []protocol.Loss{lost}; begun.Load() {
							reply.Losses = append(reply.Losses, claimed)
						}
					}
					return answer(reply)
				case protocol.MethodMark, protocol.MethodJoin:
					if begun.CompareAndSwap(false, routetest.Decode[protocol.EraseRequest](c.request).Resurvey) {
						return answer(&protocol.WriteResult{})
					}
					holds := []restoring.Hold{{Span: claimed.Span, From: keys.MinTime, To: keys.MaxTime}}
					return answer(&protocol.WriteResult{Restores: restoring.Marks{{Name: restoring.Name{Backup: "7"}, Run: 1, Phase: restoring.Loading, Holds: holds}}})
				case protocol.MethodResent:
					lifted.Store(true)
					return answer(&protocol.Fault{})
				default:
					return f.honest(c)
				}
			})
			if err := f.client(t, client.Config{}).Resent(t.Context()); lifted.Load() || err == nil || !strings.Contains(err.Error(), "the restore of backup 7") {
				t.Errorf("beside a restore of %s, lifted = %t, and it gave %v", name, lifted.Load(), err)
			}
		}
	})
}

// A salvage is no fork, and moves the epoch on by one. The history that it gave up may have had a later change.
func TestASalvageOfTheFirstRangeRevivesNoRetention(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, mend := range map[string]func(*client.Client) error{
			"forget": func(c *client.Client) error { return c.Forget(t.Context(), "lost", true) },
			"resent": func(c *client.Client) error { return c.Resent(t.Context()) },
		} {
			f, points := newFake(t, 5, plain), keys.Space(keys.SpacePoints)
			f.Split(points.Start)
			var lifted atomic.Bool
			f.handle(func(c call) ([][]byte, error) {
				switch c.method {
				case protocol.MethodRoster:
					reply := &protocol.RosterReply{Node: cluster.Node{Name: f.addrs[c.node], Addr: f.addrs[c.node]}, Extents: []protocol.Extent{{Span: keys.Everything}}}
					reply.Condition.Seats = 1
					if !lifted.Load() {
						reply.Losses = []protocol.Loss{{Range: cluster.RootRange, Span: keys.Span{Start: keys.Everything.Start, End: points.Start}, Epoch: 1}}
					}
					return answer(reply)
				case protocol.MethodResent:
					lifted.Store(true)
					return answer(&protocol.Fault{})
				case protocol.MethodForget:
					return answer(&protocol.Fault{})
				case protocol.MethodRetain:
					return answer(&protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Invalid}})
				case protocol.MethodWrite:
					if routetest.Decode[protocol.WriteRequest](c.request).Pieces[0].Kind == whereabouts.Doubt {
						return answer(&protocol.WriteReply{Results: make([]protocol.WriteResult, 1)})
					}
					return f.honest(c)
				default:
					return f.honest(c)
				}
			})
			c := f.client(t, client.Config{})
			if err := c.SetRetention(t.Context(), time.Hour); err == nil || !strings.Contains(err.Error(), "the retention is set") {
				t.Fatal(err)
			}
			if err := mend(c); err != nil {
				t.Fatal(err)
			}
			if got, err := c.Retention(t.Context()); err != nil || !got.Lost {
				t.Errorf("after %s the retention is %+v, %v", name, got, err)
			}
		}
	})
}

func TestAcceptingALossWaitsForCopiesOfWhatIsSalvaged(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, plain)
		var looks atomic.Int64
		const copiedAt = 6
		f.handle(func(c call) ([][]byte, error) {
			switch c.method {
			case protocol.MethodRoster:
				reply := &protocol.RosterReply{Node: cluster.Node{Name: f.addrs[c.node], Addr: f.addrs[c.node]}, Extents: []protocol.Extent{{Span: keys.Everything}}}
				reply.Condition.Seats = 1
				reply.Losses = []protocol.Loss{{Range: 2, Span: keys.Space(keys.SpacePoints), Epoch: 1}}
				if c.node == 0 && looks.Add(1) < copiedAt {
					reply.Condition.Unsound = protocol.Copying
				}
				return answer(reply)
			case protocol.MethodForget:
				return answer(&protocol.Fault{})
			default:
				return f.honest(c)
			}
		})
		if err := f.client(t, client.Config{}).Forget(t.Context(), "lost", true); err != nil || looks.Load() < copiedAt {
			t.Errorf("it gave %v after %d looks", err, looks.Load())
		}
	})
}
