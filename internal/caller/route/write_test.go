package route_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func (k *task) wantSavedOnce(rows ...routetest.Row) {
	k.t.Helper()
	if err := k.op.Err(); err != nil {
		k.t.Fatal(err)
	}
	for _, row := range rows {
		if saves := k.cluster.Saves(row.Value); saves != 1 {
			k.t.Fatalf("%v was saved %d times", row, saves)
		}
	}
}

// onWrite has the next write call answered by serve.
func (w *world) onWrite(serve func(call *route.Call) reply) {
	w.serve = func(call *route.Call) reply {
		if call.Method != protocol.MethodWrite {
			return w.honest(call)
		}
		w.serve = nil
		return serve(call)
	}
}

// refuseWrites has every write call answered with a code, for as long as refusing returns true.
func (w *world) refuseWrites(code protocol.Code, refusing func(*route.Call) bool) {
	w.serve = func(call *route.Call) reply {
		if call.Method != protocol.MethodWrite || !refusing(call) {
			return w.honest(call)
		}
		var answer protocol.WriteReply
		for range routetest.Decode[protocol.WriteRequest](call.Request).Pieces {
			answer.Results = append(answer.Results, protocol.WriteResult{Fault: protocol.Fault{Code: code, Message: "the disk is full"}})
		}
		return reply{frames: [][]byte{routetest.Encode(&answer)}}
	}
}

func always(*route.Call) bool { return true }

func TestOneRequestForEachLeader(t *testing.T) {
	w := warmWorld(t)
	rows := []routetest.Row{row(3, 30, 1, 101), row(0, 0, 1, 102), row(2, 20, 1, 103), row(1, 10, 1, 104)}
	if w.write(rows...).wantSavedOnce(rows...); len(w.calls) != 2 {
		t.Errorf("%d calls for two leaders", len(w.calls))
	}
}

func TestRetryAfterSplitReachesBothHalvesOnce(t *testing.T) {
	for _, savedFirst := range []bool{true, false} {
		w := warmWorld(t)
		w.onWrite(func(call *route.Call) reply {
			if savedFirst {
				w.honest(call)
			}
			w.cluster.Split(keys.Meter("2", "21").Start)
			w.cluster.Move(keys.Meter("2", "21").Start, 0, 1, 2, 3, 4)
			return reply{cut: true}
		})
		rows := []routetest.Row{row(2, 20, 1, 101), row(2, 22, 1, 102)}
		w.write(rows...).wantSavedOnce(rows...)
	}
}

// A split is learned, and the piece cut, while its first attempt is still out.
func TestHalvesShareTheOutcomeOfAnAttemptMadeBeforeTheCut(t *testing.T) {
	for name, savedFirst := range map[string]bool{"refused": false, "saved": true} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			right := keys.Meter("2", "21").Start
			w.onWrite(func(call *route.Call) reply {
				var late reply
				if savedFirst {
					late = w.honest(call)
				}
				w.cluster.Split(right)
				w.cluster.Evict(right)
				if !savedFirst {
					late = w.honest(call)
				}
				usual := w.delay
				w.delay = func(string) time.Duration { w.delay = usual; return time.Second }
				return late
			})
			rows := []routetest.Row{row(2, 20, 1, 101), row(2, 22, 1, 102)}
			k := w.write(rows...)
			if !savedFirst {
				k.wantSavedOnce(rows...)
			} else if saves := w.cluster.Saves(102); saves != 1 || errors.Is(k.op.Err(), route.ErrRefused) {
				t.Errorf("saved %d times: %v", saves, k.op.Err())
			}
		})
	}
}

func TestLaterWriteFencesAnAbandonedOne(t *testing.T) {
	w := warmWorld(t)
	var delayed *route.Call
	w.onWrite(func(call *route.Call) reply { delayed = call; return reply{} })
	abandoned := w.startWrite([]routetest.Row{row(2, 20, 1, 101)}, 50*ms)
	w.run()
	wantError(t, abandoned.op.Err(), route.ErrUnknown)
	correction := row(2, 20, 1, 102)
	w.write(correction).wantSavedOnce(correction)
	if w.honest(delayed); !slices.Contains(w.cluster.Rows(), correction) {
		t.Error("the delayed write undid the correction")
	}
}

func TestForgottenWriter(t *testing.T) {
	w := warmWorld(t)
	w.cluster.Evict(feederKey(2))
	first := row(2, 20, 1, 101)
	w.write(first).wantSavedOnce(first)

	w.onWrite(func(call *route.Call) reply {
		w.honest(call)
		w.cluster.Evict(feederKey(2))
		return reply{cut: true}
	})
	wantError(t, w.write(row(2, 20, 1, 102)).op.Err(), route.ErrUnknown, "no longer remembers")
	if saves := w.cluster.Saves(102); saves != 1 {
		t.Errorf("saved %d times", saves)
	}
}

func TestDirectoryEntryInDoubtOutlivesItsWriter(t *testing.T) {
	w := warmWorld(t)
	w.onWrite(func(points *route.Call) reply {
		w.onWrite(func(entries *route.Call) reply {
			w.honest(entries)
			w.cluster.Evict(keys.Directory("9999").Start)
			return reply{cut: true}
		})
		return w.honest(points)
	})
	first := row(2, 9999, 1, 101)
	w.write(first).wantSavedOnce(first)
}

// After a split the halves count their logs separately, so the left half's
// index would vouch for too much in the right half.
func TestIndexOfOneHalfIsNotUsedInTheOther(t *testing.T) {
	w := warmWorld(t)
	right := keys.Meter("2", "21").Start
	w.cluster.Split(right)
	for i := range 20 {
		w.write(row(2, 20, 1, float64(200+i)))
	}
	calls := 0
	w.serve = func(call *route.Call) reply {
		if call.Method != protocol.MethodWrite {
			return w.honest(call)
		}
		if calls++; calls == 1 {
			return reply{cut: true}
		}
		r := w.honest(call)
		if w.cluster.Saves(101) == 1 {
			w.serve = nil
			w.cluster.Evict(right)
			return reply{cut: true}
		}
		return r
	}
	wantError(t, w.write(row(2, 22, 1, 101)).op.Err(), route.ErrUnknown)
	if saves := w.cluster.Saves(101); saves != 1 {
		t.Errorf("saved %d times", saves)
	}
}

// The cache parts two pieces at a bound that the range they both come to does not have.
func TestTwoPiecesNeverMeetInOneRange(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.cluster.Split(feederKey(2))
	w.expect(feeders(0, 2))
	w.cluster = routetest.New(2, w.addrs)
	rows := []routetest.Row{row(0, 1, 1, 101), row(2, 2, 1, 102)}
	for _, r := range rows {
		w.cluster.Load(r.Series, []int64{0}, []float64{0})
	}
	w.startQuery(feeders(2, 2)) // gives up first, and so empties the cache
	if err := w.write(rows...).op.Err(); err == nil && w.cluster.Saves(102) == 0 {
		t.Error("the second piece was taken for a repeat of the first, and lost")
	}
}

func TestWritesResumeSoonAfterAPausedLeaderIsReplaced(t *testing.T) {
	w := warmWorld(t)
	w.paused[w.addrs[5]] = true
	w.after(time.Second, func() { w.cluster.Elect(feederKey(2), 1) })
	point := row(2, 20, 1, 101)
	k := w.write(point)
	if k.wantSavedOnce(point); k.took > 1400*ms || len(w.calls) > 15 {
		t.Errorf("took %s and %d calls", k.took, len(w.calls))
	}
	if k = w.write(point); k.took > ms {
		t.Errorf("the next write took %s", k.took)
	}
}

func TestOverloadIsRetriedGently(t *testing.T) {
	w := warmWorld(t)
	until := w.now + 2*time.Second
	w.refuseWrites(protocol.Overloaded, func(*route.Call) bool { return w.now < until })
	point := row(2, 20, 1, 101)
	if w.write(point).wantSavedOnce(point); len(w.calls) > 15 {
		t.Errorf("%d calls", len(w.calls))
	}
}

func TestRefusedIsToldFromUnknown(t *testing.T) {
	onlyFeeder2 := func(call *route.Call) bool { return call.Addr >= "host5" }
	for name, test := range map[string]struct {
		prepare        func(*world)
		outcome, cause error
	}{
		"all nodes down":     {func(w *world) { w.kill(0, 1, 2, 3, 4, 5, 6, 7, 8, 9) }, route.ErrRefused, route.ErrUnavailable},
		"overloaded":         {func(w *world) { w.refuseWrites(protocol.Overloaded, always) }, route.ErrRefused, context.DeadlineExceeded},
		"no leader":          {func(w *world) { w.refuseWrites(protocol.NotLeader, always) }, route.ErrRefused, route.ErrUnavailable},
		"invalid":            {func(w *world) { w.refuseWrites(protocol.Invalid, always) }, route.ErrRefused, route.ErrInvalid},
		"proposed":           {func(w *world) { w.refuseWrites(protocol.Unknown, always) }, route.ErrUnknown, route.ErrUnavailable},
		"a code from future": {func(w *world) { w.refuseWrites(99, always) }, route.ErrUnknown, route.ErrUnavailable},
		"one range saved":    {func(w *world) { w.refuseWrites(protocol.Overloaded, onlyFeeder2) }, route.ErrUnknown, route.ErrUnavailable},
		"leaders silent":     {func(w *world) { w.paused[w.addrs[0]], w.paused[w.addrs[5]] = true, true }, route.ErrUnknown, route.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			test.prepare(w)
			k := w.write(row(1, 10, 1, 101), row(2, 20, 1, 102))
			wantError(t, k.op.Err(), test.outcome)
			if wantError(t, k.op.Err(), test.cause); k.took > 4100*ms {
				t.Errorf("took %s", k.took)
			}
		})
	}
}

func TestAWriteNamesTheRefusalThatUsedUpItsTime(t *testing.T) {
	for refusedFor, named := range map[time.Duration]bool{3 * time.Second: true, time.Second: false} {
		w := warmWorld(t)
		until := w.now + refusedFor
		w.refuseWrites(protocol.Overloaded, func(call *route.Call) bool { return call.Addr < "host5" && w.now < until })
		w.after(refusedFor, func() { w.kill(5, 6, 7, 8, 9) })
		err := w.write(row(2, 999, 1, 101)).op.Err()
		if wantError(t, err, route.ErrTimeout); strings.Contains(err.Error(), "the disk is full") != named {
			t.Errorf("after the directory refused for %s: %v", refusedFor, err)
		}
	}
}

func TestNoPointIsSavedWithoutItsDirectoryEntry(t *testing.T) {
	w := warmWorld(t)
	w.kill(0, 1, 2, 3, 4)
	point := row(2, 999, 1, 101)
	wantError(t, w.write(point).op.Err(), route.ErrRefused, "directory")
	clear(w.dead)
	w.write(point).wantSavedOnce(point)
	w.expect(meters("999"))
}

func TestBigBatchGoesInRoundsAcrossSplits(t *testing.T) {
	w := warmWorld(t)
	var rows []routetest.Row
	for i := range 400_000 {
		rows = append(rows, row(2, 20+i/200_000, 1000+int64(i), 1+w.rand.Float64()))
	}
	var sequences []uint64
	w.serve = func(call *route.Call) reply {
		if call.Method != protocol.MethodWrite {
			return w.honest(call)
		}
		sequences = append(sequences, routetest.Decode[protocol.WriteRequest](call.Request).Sequence)
		if len(sequences) < 6 {
			at := rows[len(sequences)*len(sequences)*12_000]
			w.cluster.Split(keys.Key{Series: at.Key(), Time: at.Time})
		}
		return w.honest(call)
	}
	if w.write(rows...).wantSavedOnce(rows...); !slices.IsSorted(sequences) || sequences[len(sequences)-1] == sequences[0] {
		t.Errorf("sequences %v", sequences)
	}
}

func TestWriteSearchesOnWhileItsOldSeatsAreGoneOrPaused(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed, 14)
		w.restartClient(route.Config{Seeds: w.addrs[:10]})
		w.write(row(2, 20, 1, 100))
		w.cluster.Move(feederKey(2), 9, 10, 11, 12, 13)
		w.paused[w.addrs[0]] = true
		for _, addr := range w.addrs[1:9] {
			w.dead[addr] = true
		}
		point := row(2, 20, 2, 101)
		k := w.write(point)
		if k.wantSavedOnce(point); k.took > 1500*ms {
			t.Errorf("seed %d: took %s", seed, k.took)
		}
	}
}

func TestWritesGoByAnotherSeatWhileOnlyTheClientIsCutOffFromTheLeader(t *testing.T) {
	for _, alsoCut := range []int{6, 8} {
		w := warmWorld(t)
		w.cluster.Relays, w.paused[w.addrs[5]], w.paused[w.addrs[alsoCut]] = true, true, true
		var took time.Duration
		for i := range 10 {
			point := row(2, 20, 1, float64(101+i))
			k := w.write(point)
			if k.wantSavedOnce(point); k.took > 2*time.Second {
				t.Errorf("write %d took %s", i, k.took)
			}
			took = k.took
		}
		if took > ms {
			t.Errorf("the tenth write took %s", took)
		}
	}
}
