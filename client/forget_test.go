package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// lossWatcher records what a model cluster is sent while a loss is accepted.
type lossWatcher struct {
	mu      sync.Mutex
	told    map[int]protocol.ForgetRequest
	entries []string
}

// watchLoss gives the cluster three pairs of feeder and meter, and returns their directory entries in order.
func watchLoss(f *fake) (w *lossWatcher, entries []string) {
	spread(f)
	for _, name := range []keys.Series{{Feeder: "1", Meter: "a"}, {Feeder: "9", Meter: "a"}, {Feeder: "8", Meter: "b"}} {
		for _, name.Channel = range []string{"kw", "v"} {
			f.Load(name, []int64{1}, []float64{1})
		}
		entries = append(entries, string(keys.AppendDirectoryEntry(nil, name.Key())))
	}
	w = &lossWatcher{told: map[int]protocol.ForgetRequest{}}
	f.handle(func(c call) ([][]byte, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch c.method {
		case protocol.MethodForget:
			w.told[c.node] = *routetest.Decode[protocol.ForgetRequest](c.request)
			return answer(&protocol.Fault{})
		case protocol.MethodStatus:
			return answer(&protocol.StatusReply{})
		case protocol.MethodWrite:
			for _, piece := range routetest.Decode[protocol.WriteRequest](c.request).Pieces {
				for reader := batch.Batch(piece.Batch).Reader(); reader.Next(); {
					w.entries = append(w.entries, string(reader.Series()))
				}
			}
		}
		return f.honest(c)
	})
	return w, entries
}

func (w *lossWatcher) wantEntries(t *testing.T, want []string) {
	t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	if got := slices.Compact(slices.Sorted(slices.Values(w.entries))); !slices.Equal(got, want) {
		t.Errorf("wrote %q, want %q", got, want)
	}
}

func TestAcceptingALossOnARunningNodeKeepsItsSeats(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		w, entries := watchLoss(f)
		must(t, c.Forget(t.Context(), "n7", true))
		w.wantEntries(t, entries)
		want := []protocol.ForgottenSeat{{Range: f.Route(keys.Feeders("8", "").Start).ID}, {Range: f.Route(keys.Feeders("9", "").Start).ID}}
		for node := range 8 {
			if request, told := w.told[node]; told != (node >= 3) || told && (!request.AcceptLoss || !slices.Equal(request.Seats, want)) {
				t.Errorf("node %d got %+v", node, request)
			}
		}
	})
}

// The node's seats may all have been replaced by the time that the command is run again.
func TestAcceptingALossOnAnUnknownNodeOnlyRebuildsTheDirectory(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		w, entries := watchLoss(f)
		must(t, c.Forget(t.Context(), "n99", true))
		if w.wantEntries(t, entries); len(w.told) > 0 {
			t.Errorf("told %+v", w.told)
		}
	})
}

func TestAnExchangeOutlastsALossOfTheDirectory(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		w, entries := watchLoss(f)
		exchange := keys.Series{Meter: "c", Channel: keys.ExchangeChannel("kwh")}
		f.Load(exchange, []int64{2, 3}, []float64{7, 0})
		must(t, c.Forget(t.Context(), "n99", true))
		w.wantEntries(t, append(entries, string(keys.AppendDirectoryEntry(nil, exchange.Key()))))
	})
}

func TestForgettingWithoutALossWritesNothing(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		w, _ := watchLoss(f)
		f.kill(7)
		must(t, c.Forget(t.Context(), "n7", false))
		if w.wantEntries(t, nil); len(w.told) != 7 || w.told[3].AcceptLoss {
			t.Errorf("told %+v", w.told)
		}
	})
}

func TestAnUnfinishedRebuildIsAnError(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		watchLoss(f)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var scans atomic.Int32
		f.on(protocol.MethodScan, func(call) ([][]byte, error) {
			if scans.Add(1) == 3 {
				cancel()
			}
			return nil, errors.New("the range is not back yet")
		})
		err := c.Forget(ctx, "n99", true)
		if err == nil || errors.Is(err, client.ErrInvalid) {
			t.Fatalf("got %v", err)
		}
		wantMention(t, err.Error(), "not yet rebuilt")
	})
}

// divide has each node hear only those that hears allows, and hold a log wherever it has a seat.
func divide(f *fake, hears func(node, other int) bool) (told *atomic.Int32) {
	told = new(atomic.Int32)
	spread(f)
	f.handle(func(c call) ([][]byte, error) {
		switch c.method {
		case protocol.MethodForget:
			told.Add(1)
			return answer(&protocol.Fault{})
		case protocol.MethodStatus:
			return answer(&protocol.StatusReply{})
		case protocol.MethodRoster:
			reply := routetest.Decode[protocol.RosterReply](f.Handle(f.addrs[c.node], c.method, c.request)[0])
			for other, node := range reply.Linked {
				if hears(c.node, other) {
					reply.Heard = append(reply.Heard, node)
				}
			}
			for _, seat := range reply.Seats {
				reply.Extents = append(reply.Extents, protocol.Extent{Range: seat.Range, Span: keys.Everything})
			}
			return answer(reply)
		}
		return f.honest(c)
	})
	return told
}

func TestNoLossIsAcceptedOfNodesThatAreSeenToBeCutOff(t *testing.T) {
	for _, test := range []struct {
		evidence string
		hidden   []int
		hears    func(node, other int) bool
	}{
		{"node n0 still hears n7", []int{5, 6, 7}, func(node, other int) bool { return other < 5 || node == 0 && other == 7 }},
		{"out of reach of node", nil, func(node, other int) bool { return node < 5 == (other < 5) }},
	} {
		t.Run(test.evidence, func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				f, c := start(t, 8)
				told := divide(f, test.hears)
				f.kill(test.hidden...)
				_, err := c.ForgetNodes(t.Context(), client.ForgetOptions{Names: []string{"n5", "n6", "n7"}, AcceptLoss: true})
				wantError(t, err, client.ErrInvalid)
				if wantMention(t, err.Error(), test.evidence); told.Load() > 0 {
					t.Error("consent was given")
				}
			})
		})
	}
}

func TestALossIsAcceptedOnceItsNodesAreMissed(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		var asked atomic.Int32
		told := divide(f, func(_, other int) bool { return other < 7 || asked.Add(1) < 10 })
		f.kill(7)
		if must(t, c.Forget(t.Context(), "n7", true)); told.Load() == 0 {
			t.Error("no consent was given")
		}
	})
}

// No node takes the order from another, so one that goes without it leaves its ranges down.
func TestForgettingPassesOverNoNodeThatOthersHear(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, recovers := range []bool{true, false} {
			f, c := start(t, 8)
			var asked, told atomic.Int32
			f.handle(func(c call) ([][]byte, error) {
				switch {
				case c.method == protocol.MethodForget:
					told.Add(1)
					return answer(&protocol.Fault{})
				case c.method != protocol.MethodRoster:
					return f.honest(c)
				case c.node == 3 && !recovers:
					return nil, errors.New("no answer")
				case c.node == 3 && asked.Add(1) == 1:
					time.Sleep(remote.QuickAnswer + 100*time.Millisecond)
				}
				reply := routetest.Decode[protocol.RosterReply](f.Handle(f.addrs[c.node], c.method, c.request)[0])
				if reply.Heard = reply.Linked; c.node >= 1 && c.node <= 3 {
					reply.Seats = append(reply.Seats, protocol.NamedSeat{Range: 77, Seat: 1, Node: cluster.Node{Name: "gone"}})
					reply.Extents = append(reply.Extents, protocol.Extent{Range: 77, Span: keys.Everything})
				}
				return answer(reply)
			})
			if err := c.Forget(t.Context(), "gone", false); !recovers {
				wantError(t, err, client.ErrUnavailable)
				wantMention(t, err.Error(), "has not reached n3,")
			} else if err != nil || told.Load() != 8 {
				t.Errorf("%d of 8 nodes were told: %v", told.Load(), err)
			}
		}
	})
}

// A node that called just before it died is still reported as kept out, for a few seconds.
func TestForgettingWaitsOutWordOfANodeThatHasSinceStopped(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		began := time.Now()
		f.handle(func(c call) ([][]byte, error) {
			if c.method == protocol.MethodForget {
				return answer(&protocol.Fault{})
			} else if c.method != protocol.MethodRoster {
				return f.honest(c)
			}
			reply := routetest.Decode[protocol.RosterReply](f.Handle(f.addrs[c.node], c.method, c.request)[0])
			reply.Seats = append(reply.Seats, protocol.NamedSeat{Node: cluster.Node{Name: "gone"}})
			if time.Since(began) < time.Second {
				reply.KeptApart = []protocol.KeptApart{{Name: "gone", Problem: "it may be a copy"}}
			}
			return answer(reply)
		})
		if must(t, c.Forget(t.Context(), "gone", false)); time.Since(began) < time.Second {
			t.Error("it was forgotten while it may have run")
		}
	})
}

func TestForgettingNeedsNoNodeThatHasJustDied(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		began := time.Now()
		f.handle(func(c call) ([][]byte, error) {
			switch {
			case c.method == protocol.MethodForget:
				return answer(&protocol.Fault{})
			case c.method != protocol.MethodRoster:
				return f.honest(c)
			case c.node == 3:
				return nil, errors.New("no answer")
			}
			reply := routetest.Decode[protocol.RosterReply](f.Handle(f.addrs[c.node], c.method, c.request)[0])
			if time.Since(began) < time.Second {
				reply.Heard = reply.Linked
			}
			if c.node == 1 || c.node == 2 {
				reply.Seats = append(reply.Seats, protocol.NamedSeat{Range: 77, Seat: 1, Node: cluster.Node{Name: "gone"}})
				reply.Extents = append(reply.Extents, protocol.Extent{Range: 77, Span: keys.Everything})
			}
			return answer(reply)
		})
		must(t, c.Forget(t.Context(), "gone", false))
	})
}

// amendRosters changes what the nodes of a watched cluster say of themselves.
func amendRosters(f *fake, amend func(*protocol.RosterReply)) {
	usual := *f.handler.Load()
	f.handle(func(c call) ([][]byte, error) {
		frames, err := usual(c)
		if c.method != protocol.MethodRoster {
			return frames, err
		}
		reply := routetest.Decode[protocol.RosterReply](frames[0])
		amend(reply)
		return answer(reply)
	})
}

func TestTheMissingIncludeNodesThatHaveJustDied(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, acceptLoss := range []bool{false, true} {
			f, c := start(t, 8)
			watchLoss(f)
			f.kill(7)
			var asked atomic.Int32
			amendRosters(f, func(reply *protocol.RosterReply) {
				if dead := reply.Linked[7]; reply.Node.Name == "n0" && asked.Add(1) <= 2 {
					reply.Heard = []cluster.Node{dead}
				} else {
					reply.Seats = []protocol.NamedSeat{{Range: 77, Seat: 1, Node: dead}}
				}
			})
			forgotten, err := c.ForgetNodes(t.Context(), client.ForgetOptions{Missing: true, AcceptLoss: acceptLoss})
			if err != nil || !slices.Equal(forgotten, []string{"n7"}) {
				t.Errorf("with AcceptLoss %v it forgot %q: %v", acceptLoss, forgotten, err)
			}
		}
	})
}

// keepOutside has the nodes know of no cluster, and of no other node, until they have joined.
func keepOutside(f *fake, joined func() bool) {
	amendRosters(f, func(reply *protocol.RosterReply) {
		if !joined() {
			*reply = protocol.RosterReply{Node: reply.Node}
		}
	})
	usual := *f.handler.Load()
	f.handle(func(c call) ([][]byte, error) {
		if c.method == protocol.MethodHello && !joined() {
			return answer(&protocol.HelloReply{Node: cluster.Node{Name: "new"}, Unjoined: "has yet to join a cluster"})
		} else if c.method == protocol.MethodAside {
			return answer(&protocol.AsideReply{})
		}
		return usual(c)
	})
}

func TestALossIsAcceptedThroughANodeThatIsAboutToJoin(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		w, _ := watchLoss(f)
		began := time.Now()
		keepOutside(f, func() bool { return time.Since(began) > 300*time.Millisecond })
		must(t, c.Forget(t.Context(), "n7", true))
		w.mu.Lock()
		defer w.mu.Unlock()
		if !w.told[7].AcceptLoss {
			t.Errorf("told %+v", w.told)
		}
	})
}

func TestANodeThatHasYetToJoinDoesNotSpeakForTheCluster(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		watchLoss(f)
		keepOutside(f, func() bool { return false })
		var commands sync.WaitGroup
		for name, command := range map[string]func() (any, error){
			"forget":  func() (any, error) { return c.ForgetNodes(t.Context(), client.ForgetOptions{Missing: true}) },
			"loss":    func() (any, error) { return "accepted", c.Forget(t.Context(), "n7", true) },
			"asides":  func() (any, error) { return c.Asides(t.Context()) },
			"upgrade": func() (any, error) { return c.Upgrade(t.Context()) },
		} {
			commands.Go(func() {
				if got, err := command(); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "node new has yet to join") {
					t.Errorf("%s: %+v, %v", name, got, err)
				}
			})
		}
		commands.Wait()
	})
}

func TestAnOrderThatNoRangeTookIsNotCalledAnAcceptedLoss(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.on(protocol.MethodScan, func(call) ([][]byte, error) {
			cancel()
			return nil, errors.New("the range is down")
		})
		err := c.Forget(ctx, "mistyped", true)
		wantError(t, err, context.Canceled)
		wantMention(t, err.Error(), "no loss is accepted")
	})
}

// A node with an empty disk can route, and meet others like it, before it learns of its seats and their partners.
func TestNodesWithNoSeatDoNotSayWhoIsMissing(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, early := range map[string]func(self, fellow cluster.Node) protocol.RosterReply{
			"routing": func(self, _ cluster.Node) protocol.RosterReply {
				return protocol.RosterReply{Node: self, Condition: protocol.Condition{Ready: true}}
			},
			"hearing": func(self, fellow cluster.Node) protocol.RosterReply {
				return protocol.RosterReply{Node: self, Heard: []cluster.Node{fellow}}
			},
			"linked": func(self, fellow cluster.Node) protocol.RosterReply {
				return protocol.RosterReply{Node: self, Linked: []cluster.Node{fellow}}
			},
		} {
			for _, acceptLoss := range []bool{false, true} {
				f, c := start(t, 8)
				watchLoss(f)
				f.kill(7)
				var asked sync.Map
				amendRosters(f, func(reply *protocol.RosterReply) {
					if _, before := asked.LoadOrStore(reply.Node.Name, true); before {
						reply.Seats = []protocol.NamedSeat{{Range: 77, Seat: 1, Node: reply.Linked[7]}}
					} else {
						*reply = early(reply.Node, reply.Linked[1])
					}
				})
				forgotten, err := c.ForgetNodes(t.Context(), client.ForgetOptions{Missing: true, AcceptLoss: acceptLoss})
				if err != nil || !slices.Equal(forgotten, []string{"n7"}) {
					t.Errorf("%s, with AcceptLoss %v, it forgot %q: %v", name, acceptLoss, forgotten, err)
				}
			}
		}
	})
}

func TestForgettingTheMissingFailsIfNoNodeWithASeatAnswers(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		watchLoss(f)
		amendRosters(f, func(reply *protocol.RosterReply) {
			*reply = protocol.RosterReply{Node: reply.Node, Condition: protocol.Condition{Ready: true}}
		})
		_, err := c.ForgetNodes(t.Context(), client.ForgetOptions{Missing: true})
		wantError(t, err, client.ErrUnavailable)
		wantMention(t, err.Error(), "no node that answers has a seat")
	})
}

func TestTheMissingIncludeANodeThatHasJustDiedBesideAnother(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		watchLoss(f)
		f.kill(6, 7)
		var asked atomic.Int32
		amendRosters(f, func(reply *protocol.RosterReply) {
			reply.Seats = []protocol.NamedSeat{{Range: 77, Seat: 1, Node: reply.Linked[6]}}
			if dead := reply.Linked[7]; reply.Node.Name == "n0" && asked.Add(1) <= 2 {
				reply.Heard = []cluster.Node{dead}
			} else {
				reply.Seats = append(reply.Seats, protocol.NamedSeat{Range: 77, Seat: 2, Node: dead})
			}
		})
		forgotten, err := c.ForgetNodes(t.Context(), client.ForgetOptions{Missing: true})
		if err != nil || !slices.Equal(forgotten, []string{"n6", "n7"}) {
			t.Errorf("it forgot %q: %v", forgotten, err)
		}
	})
}

func TestAcceptingALossOutwaitsARangeThatRecoversUnaided(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		watchLoss(f)
		var asked atomic.Int32
		amendRosters(f, func(reply *protocol.RosterReply) {
			if reply.Node.Name > "n2" {
				return
			}
			led := reply.Node.Name == "n0" && asked.Add(1) > 2
			reply.Seats = []protocol.NamedSeat{{Range: 77, Seat: 1, Node: reply.Linked[7]}}
			reply.Extents = []protocol.Extent{{Range: 77, Span: keys.Everything, Led: led}}
			reply.Disk.Partners = 4
			_ = reply.Disk.Logs.Set(format.V5{}, protocol.Logs{Trusted: []cluster.RangeID{77}})
		})
		must(t, c.Forget(t.Context(), "n7", true))
	})
}
