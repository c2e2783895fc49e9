package write_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// onWrite has the next write call answered by serve.
func (w *world) onWrite(serve func(call *route.Call) callertest.Reply) {
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodWrite {
			return w.Honest(call)
		}
		w.Serve = nil
		return serve(call)
	}
}

// refuseWrites has every write call answered with a code, for as long as refusing returns true.
func (w *world) refuseWrites(code protocol.Code, refusing func(*route.Call) bool) {
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodWrite || !refusing(call) {
			return w.Honest(call)
		}
		var answer protocol.WriteReply
		for range routetest.Decode[protocol.WriteRequest](call.Request).Pieces {
			answer.Results = append(answer.Results, protocol.WriteResult{Fault: protocol.Fault{Code: code, Message: "the disk is full"}})
		}
		return callertest.Reply{Frames: [][]byte{routetest.Encode(&answer)}}
	}
}

func always(*route.Call) bool { return true }

func TestOneRequestForEachLeader(t *testing.T) {
	w := warmWorld(t)
	rows := []routetest.Row{callertest.Row(3, 30, 1, 101), callertest.Row(0, 0, 1, 102), callertest.Row(2, 20, 1, 103), callertest.Row(1, 10, 1, 104)}
	if w.Write(rows...).WantSavedOnce(rows...); len(w.Calls) != 2 {
		t.Errorf("%d calls for two leaders", len(w.Calls))
	}
}

func TestRetryAfterSplitReachesBothHalvesOnce(t *testing.T) {
	for _, savedFirst := range []bool{true, false} {
		w := warmWorld(t)
		w.onWrite(func(call *route.Call) callertest.Reply {
			if savedFirst {
				w.Honest(call)
			}
			w.Cluster.Split(keys.Meter("2", "21").Start)
			w.Cluster.Move(keys.Meter("2", "21").Start, 0, 1, 2, 3, 4)
			return callertest.Reply{Cut: true}
		})
		rows := []routetest.Row{callertest.Row(2, 20, 1, 101), callertest.Row(2, 22, 1, 102)}
		w.Write(rows...).WantSavedOnce(rows...)
	}
}

// A split is learned, and the piece cut, while its first attempt is still out.
func TestHalvesShareTheOutcomeOfAnAttemptMadeBeforeTheCut(t *testing.T) {
	for name, savedFirst := range map[string]bool{"refused": false, "saved": true} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			right := keys.Meter("2", "21").Start
			w.onWrite(func(call *route.Call) callertest.Reply {
				var late callertest.Reply
				if savedFirst {
					late = w.Honest(call)
				}
				w.Cluster.Split(right)
				w.Cluster.Evict(right)
				if !savedFirst {
					late = w.Honest(call)
				}
				usual := w.Delay
				w.Delay = func(string) time.Duration { w.Delay = usual; return time.Second }
				return late
			})
			rows := []routetest.Row{callertest.Row(2, 20, 1, 101), callertest.Row(2, 22, 1, 102)}
			k := w.Write(rows...)
			if !savedFirst {
				k.WantSavedOnce(rows...)
			} else if saves := w.Cluster.Saves(102); saves != 1 || errors.Is(k.Op.Err(), route.ErrRefused) {
				t.Errorf("saved %d times: %v", saves, k.Op.Err())
			}
		})
	}
}

func TestLaterWriteFencesAnAbandonedOne(t *testing.T) {
	w := warmWorld(t)
	var delayed *route.Call
	w.onWrite(func(call *route.Call) callertest.Reply { delayed = call; return callertest.Reply{} })
	abandoned := w.StartWrite([]routetest.Row{callertest.Row(2, 20, 1, 101)}, 50*ms)
	w.Run()
	callertest.WantError(t, abandoned.Op.Err(), route.ErrUnknown)
	correction := callertest.Row(2, 20, 1, 102)
	w.Write(correction).WantSavedOnce(correction)
	if w.Honest(delayed); !slices.Contains(w.Cluster.Rows(), correction) {
		t.Error("the delayed write undid the correction")
	}
}

func TestForgottenWriter(t *testing.T) {
	w := warmWorld(t)
	w.Cluster.Evict(callertest.FeederKey(2))
	first := callertest.Row(2, 20, 1, 101)
	w.Write(first).WantSavedOnce(first)

	w.onWrite(func(call *route.Call) callertest.Reply {
		w.Honest(call)
		w.Cluster.Evict(callertest.FeederKey(2))
		return callertest.Reply{Cut: true}
	})
	callertest.WantError(t, w.Write(callertest.Row(2, 20, 1, 102)).Op.Err(), route.ErrUnknown, "no longer remembers")
	if saves := w.Cluster.Saves(102); saves != 1 {
		t.Errorf("saved %d times", saves)
	}
}

func TestDirectoryEntryInDoubtOutlivesItsWriter(t *testing.T) {
	w := warmWorld(t)
	w.onWrite(func(points *route.Call) callertest.Reply {
		w.onWrite(func(entries *route.Call) callertest.Reply {
			w.Honest(entries)
			w.Cluster.Evict(keys.Directory("9999").Start)
			return callertest.Reply{Cut: true}
		})
		return w.Honest(points)
	})
	first := callertest.Row(2, 9999, 1, 101)
	w.Write(first).WantSavedOnce(first)
}

// After a split the halves count their logs separately, so the left half's
// index would vouch for too much in the right half.
func TestIndexOfOneHalfIsNotUsedInTheOther(t *testing.T) {
	w := warmWorld(t)
	right := keys.Meter("2", "21").Start
	w.Cluster.Split(right)
	for i := range 20 {
		w.Write(callertest.Row(2, 20, 1, float64(200+i)))
	}
	calls := 0
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodWrite {
			return w.Honest(call)
		}
		if calls++; calls == 1 {
			return callertest.Reply{Cut: true}
		}
		r := w.Honest(call)
		if w.Cluster.Saves(101) == 1 {
			w.Serve = nil
			w.Cluster.Evict(right)
			return callertest.Reply{Cut: true}
		}
		return r
	}
	callertest.WantError(t, w.Write(callertest.Row(2, 22, 1, 101)).Op.Err(), route.ErrUnknown)
	if saves := w.Cluster.Saves(101); saves != 1 {
		t.Errorf("saved %d times", saves)
	}
}

// The cache parts two pieces at a bound that the range they both come to does not have.
func TestTwoPiecesNeverMeetInOneRange(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.Cluster.Split(callertest.FeederKey(2))
	w.Expect(callertest.Feeders(0, 2))
	w.Cluster = routetest.New(2, w.Addrs)
	rows := []routetest.Row{callertest.Row(0, 1, 1, 101), callertest.Row(2, 2, 1, 102)}
	for _, r := range rows {
		w.Cluster.Load(r.Series, []int64{0}, []float64{0})
	}
	w.StartQuery(callertest.Feeders(2, 2)) // gives up first, and so empties the cache
	if err := w.Write(rows...).Op.Err(); err == nil && w.Cluster.Saves(102) == 0 {
		t.Error("the second piece was taken for a repeat of the first, and lost")
	}
}

func TestWritesResumeSoonAfterAPausedLeaderIsReplaced(t *testing.T) {
	w := warmWorld(t)
	w.Paused[w.Addrs[5]] = true
	w.After(time.Second, func() { w.Cluster.Elect(callertest.FeederKey(2), 1) })
	point := callertest.Row(2, 20, 1, 101)
	k := w.Write(point)
	if k.WantSavedOnce(point); k.Took > 1400*ms || len(w.Calls) > 15 {
		t.Errorf("took %s and %d calls", k.Took, len(w.Calls))
	}
	if k = w.Write(point); k.Took > ms {
		t.Errorf("the next write took %s", k.Took)
	}
}

func TestOverloadIsRetriedGently(t *testing.T) {
	w := warmWorld(t)
	until := w.Time + 2*time.Second
	w.refuseWrites(protocol.Overloaded, func(*route.Call) bool { return w.Time < until })
	point := callertest.Row(2, 20, 1, 101)
	if w.Write(point).WantSavedOnce(point); len(w.Calls) > 15 {
		t.Errorf("%d calls", len(w.Calls))
	}
}

func TestRefusedIsToldFromUnknown(t *testing.T) {
	onlyFeeder2 := func(call *route.Call) bool { return call.Addr >= "host5" }
	for name, test := range map[string]struct {
		prepare        func(*world)
		outcome, cause error
	}{
		"all nodes down":     {func(w *world) { w.Kill(0, 1, 2, 3, 4, 5, 6, 7, 8, 9) }, route.ErrRefused, route.ErrUnavailable},
		"overloaded":         {func(w *world) { w.refuseWrites(protocol.Overloaded, always) }, route.ErrRefused, context.DeadlineExceeded},
		"no leader":          {func(w *world) { w.refuseWrites(protocol.NotLeader, always) }, route.ErrRefused, route.ErrUnavailable},
		"invalid":            {func(w *world) { w.refuseWrites(protocol.Invalid, always) }, route.ErrRefused, route.ErrInvalid},
		"proposed":           {func(w *world) { w.refuseWrites(protocol.Unknown, always) }, route.ErrUnknown, route.ErrUnavailable},
		"a code from future": {func(w *world) { w.refuseWrites(99, always) }, route.ErrUnknown, route.ErrUnavailable},
		"one range saved":    {func(w *world) { w.refuseWrites(protocol.Overloaded, onlyFeeder2) }, route.ErrUnknown, route.ErrUnavailable},
		"leaders silent":     {func(w *world) { w.Paused[w.Addrs[0]], w.Paused[w.Addrs[5]] = true, true }, route.ErrUnknown, route.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			test.prepare(w)
			k := w.Write(callertest.Row(1, 10, 1, 101), callertest.Row(2, 20, 1, 102))
			callertest.WantError(t, k.Op.Err(), test.outcome)
			if callertest.WantError(t, k.Op.Err(), test.cause); k.Took > 4100*ms {
				t.Errorf("took %s", k.Took)
			}
		})
	}
}

func TestAWriteNamesTheRefusalThatUsedUpItsTime(t *testing.T) {
	for refusedFor, named := range map[time.Duration]bool{3 * time.Second: true, time.Second: false} {
		w := warmWorld(t)
		until := w.Time + refusedFor
		w.refuseWrites(protocol.Overloaded, func(call *route.Call) bool { return call.Addr < "host5" && w.Time < until })
		w.After(refusedFor, func() { w.Kill(5, 6, 7, 8, 9) })
		err := w.Write(callertest.Row(2, 999, 1, 101)).Op.Err()
		if callertest.WantError(t, err, write.ErrTimeout); strings.Contains(err.Error(), "the disk is full") != named {
			t.Errorf("after the directory refused for %s: %v", refusedFor, err)
		}
	}
}

func TestNoPointIsSavedWithoutItsDirectoryEntry(t *testing.T) {
	w := warmWorld(t)
	w.Kill(0, 1, 2, 3, 4)
	point := callertest.Row(2, 999, 1, 101)
	callertest.WantError(t, w.Write(point).Op.Err(), route.ErrRefused, "directory")
	clear(w.Dead)
	w.Write(point).WantSavedOnce(point)
	w.Expect(callertest.Meters("999"))
}

func TestBigBatchGoesInRoundsAcrossSplits(t *testing.T) {
	w := warmWorld(t)
	var rows []routetest.Row
	for i := range 400_000 {
		rows = append(rows, callertest.Row(2, 20+i/200_000, 1000+int64(i), 1+w.Rand.Float64()))
	}
	var sequences []uint64
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodWrite {
			return w.Honest(call)
		}
		sequences = append(sequences, routetest.Decode[protocol.WriteRequest](call.Request).Sequence)
		if len(sequences) < 6 {
			at := rows[len(sequences)*len(sequences)*12_000]
			w.Cluster.Split(keys.Key{Series: at.Key(), Time: at.Time})
		}
		return w.Honest(call)
	}
	if w.Write(rows...).WantSavedOnce(rows...); !slices.IsSorted(sequences) || sequences[len(sequences)-1] == sequences[0] {
		t.Errorf("sequences %v", sequences)
	}
}

func TestWriteSearchesOnWhileItsOldSeatsAreGoneOrPaused(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed, 14)
		w.RestartClient(route.Config{Seeds: w.Addrs[:10]})
		w.Write(callertest.Row(2, 20, 1, 100))
		w.Cluster.Move(callertest.FeederKey(2), 9, 10, 11, 12, 13)
		w.Paused[w.Addrs[0]] = true
		for _, addr := range w.Addrs[1:9] {
			w.Dead[addr] = true
		}
		point := callertest.Row(2, 20, 2, 101)
		k := w.Write(point)
		if k.WantSavedOnce(point); k.Took > 1500*ms {
			t.Errorf("seed %d: took %s", seed, k.Took)
		}
	}
}

func TestWritesGoByAnotherSeatWhileOnlyTheClientIsCutOffFromTheLeader(t *testing.T) {
	for _, alsoCut := range []int{6, 8} {
		w := warmWorld(t)
		w.Cluster.Relays, w.Paused[w.Addrs[5]], w.Paused[w.Addrs[alsoCut]] = true, true, true
		var took time.Duration
		for i := range 10 {
			point := callertest.Row(2, 20, 1, float64(101+i))
			k := w.Write(point)
			if k.WantSavedOnce(point); k.Took > 2*time.Second {
				t.Errorf("write %d took %s", i, k.Took)
			}
			took = k.Took
		}
		if took > ms {
			t.Errorf("the tenth write took %s", took)
		}
	}
}

func TestAWriteOfTwinsOutlivesAnOKToItsQuestion(t *testing.T) {
	w := warmWorld(t)
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method == protocol.MethodWrite {
			if pieces := routetest.Decode[protocol.WriteRequest](call.Request).Pieces; pieces[0].Asks {
				frame, _ := (&protocol.WriteReply{Results: make([]protocol.WriteResult, len(pieces))}).MarshalMsg(nil)
				return callertest.Reply{Frames: [][]byte{frame}}
			}
		}
		return w.Honest(call)
	}
	twins := []routetest.Row{callertest.Row(0, 7, 1000, 1), callertest.Row(1, 7, 1000, 2)}
	w.Write(twins...).WantSavedOnce(twins...)
}
