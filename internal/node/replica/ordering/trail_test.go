package ordering

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

type point struct {
	meter int
	time  int64
}

func batchOf(value float64, points ...point) batch.Batch {
	var b batch.Builder
	for _, p := range points {
		b.Add([]byte(keys.Series{Feeder: "1", Meter: strconv.Itoa(p.meter), Channel: "kw"}.Key()), p.time, value)
	}
	b.Sort()
	encoded, _ := b.Encode(nil, 0, b.Len(), math.MaxInt32)
	return encoded
}

func pieceOf(seen uint64, points batch.Batch) *Piece {
	footprint, _ := FootprintOf(points, false)
	return &Piece{Points: points, Footprint: footprint, Seen: seen, Stores: true}
}

// With room for everything, a trail turns back just the writes that a map of every key would. With less, it turns back no fewer.
func TestATrailAgreesWithAMapOfEveryKey(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		roomy := seed%2 == 0
		memory, pause := Memory{MaxSeries: 1 << 20, MaxBytes: 1 << 20}, time.Duration(0)
		if !roomy {
			memory, pause = Memory{MaxSeries: r.IntN(200), MaxBytes: r.IntN(4000)}, time.Duration(r.IntN(6))*time.Second
		}
		trail, written := memory.Begin(1, 0), map[point]uint64{}
		for index := uint64(2); index < 100; {
			points := make([]point, 1+r.IntN(4))
			seen, overtaken := index-1-r.Uint64N(1+r.Uint64N(index-1)), false
			for i := range points {
				points[i] = point{r.IntN(20), int64(seen/4) + r.Int64N(3)}
				overtaken = overtaken || written[points[i]] > seen
			}
			placed, order := trail.Place(pieceOf(seen, batchOf(float64(index), points...)), index)
			if turnedBack := order == TurnedBack; overtaken && !turnedBack || roomy && turnedBack && !overtaken {
				t.Fatalf("seed %d, index %d: order %d for %v, which had seen %d", seed, index, order, points, seen)
			}
			if trail.EndEntry(); order == InThisEntry {
				placed.Step.Settle(time.Duration(index)*pause, index, placed.Own)
				for _, p := range points {
					written[p] = index
				}
				index++
			}
			if memory.series > memory.MaxSeries || memory.bytes > memory.MaxBytes || len(trail.steps) > len(memory.withFootprint)+len(memory.withPoints) || len(trail.blurs) > maxBlurs {
				t.Fatalf("seed %d: %d series, %d bytes, %d steps and %d blurs", seed, memory.series, memory.bytes, len(trail.steps), len(trail.blurs))
			}
		}
	}
}

// The first ten entries are an earlier leader's, which stored no time beyond 4.
func TestATrailSaysOfNoWrittenKeyThatItWasNot(t *testing.T) {
	const first, newest, last = 11, 4, 100
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 2))
		roomy := seed%2 == 0
		memory, pause := Memory{MaxSeries: 1 << 20, MaxBytes: 1 << 20}, time.Duration(0)
		if !roomy {
			memory, pause = Memory{MaxSeries: r.IntN(400), MaxBytes: r.IntN(4000)}, time.Duration(r.IntN(6))*time.Second
		}
		trail, written := memory.Inherit(first, &Legacy{blurred: first - 1}, newest), map[uint64]point{}
		for index := uint64(first + 1); index < last; index++ {
			written[index] = point{r.IntN(3), int64(index/8) + r.Int64N(3)}
			placed, _ := trail.Place(pieceOf(index-1, batchOf(1, written[index])), index)
			trail.EndEntry()
			placed.Step.Settle(time.Duration(index)*pause, index, placed.Own)
		}
		for range 200 {
			p, after, upTo := point{r.IntN(3), r.Int64N(16)}, r.Uint64N(last), r.Uint64N(last)
			want := after < first-1 && p.time <= newest
			for index := after + 1; index <= upTo; index++ {
				want = want || index > first && written[index] == p
			}
			if got := trail.MayHaveWritten(batchOf(0, p), after, upTo); want && !got || roomy && got && !want {
				t.Fatalf("seed %d: %v may be written after %d and up to %d: %t", seed, p, after, upTo, got)
			}
		}
	}
}

func TestOnlyRememberedDeletesOfOtherMetersSpareAWrite(t *testing.T) {
	trail := new(Memory).Begin(5, 0)
	trail.Deleted(3, 10, []keys.Selection{{Span: keys.Meter("1", "2"), From: 100, To: 200}})
	trail.Deleted(10, 20, []keys.Selection{keys.All(keys.Meter("1", "4")), keys.All(keys.Meter("1", "6"))})
	for _, c := range []struct {
		meter                int
		since, latest, known uint64
		spared               bool
	}{
		{3, 5, 20, 3, true}, {2, 5, 20, 0, false}, {2, 10, 20, 10, true}, {6, 10, 20, 0, false}, {5, 10, 20, 10, true},
		{3, 2, 20, 0, false}, {3, 20, 25, 0, false},
	} {
		if known, spared := trail.Spares(batchOf(1, point{1, 0}, point{c.meter, 100}, point{7, 0}), c.since, c.latest); known != c.known || spared != c.spared {
			t.Errorf("%+v: got %d, %t", c, known, spared)
		}
	}
}

func TestADeleteSparesItsMetersOtherTimes(t *testing.T) {
	trail := new(Memory).Begin(5, 0)
	trail.Deleted(3, 10, []keys.Selection{{Span: keys.Meter("1", "2"), From: 100, To: 200}})
	trail.Deleted(10, 20, []keys.Selection{{Span: keys.Feeders("1", "1"), From: 300, To: 400}})
	for at, want := range map[int64]bool{99: true, 100: false, 199: false, 200: true, 300: false, 400: true} {
		if _, spared := trail.Spares(batchOf(1, point{1, 150}, point{2, 0}, point{2, at}, point{2, 500}), 5, 20); spared != want {
			t.Errorf("a point at %d is spared: %t", at, spared)
		}
	}
}

// The leader's first entry is 10, and a write of the key is in flight as entry 12.
func TestAWriteFollowsOnlyThoseInFlightWhenThisLeaderTurnedItBack(t *testing.T) {
	for name, c := range map[string]struct {
		seen, beganBy uint64
		want          Order
	}{
		"never turned back":                     {11, 0, TurnedBack},
		"turned back before the other came":     {11, 11, TurnedBack},
		"turned back by a leader with more log": {9, 15, TurnedBack},
		"turned back after the other came":      {11, 12, InThisEntry},
	} {
		trail := (&Memory{MaxSeries: 100, MaxBytes: 1 << 20}).Begin(10, 0)
		trail.Place(pieceOf(11, batchOf(1, point{})), 12)
		trail.EndEntry()
		piece := pieceOf(c.seen, batchOf(2, point{}))
		piece.BeganBy = c.beganBy
		if _, order := trail.Place(piece, 13); order != c.want {
			t.Errorf("%s: order %d, want %d", name, order, c.want)
		}
	}
}

// Senders of one key give up at any moment, and their calls arrive in any order. Entries commit far more slowly than calls come.
func TestContendersKeepTheirOrderAndAreSeldomTurnedBack(t *testing.T) {
	type sender struct {
		piece                   *Piece
		began, ended, turnbacks int
		nextBeganBy             uint64
		placed                  Placed
	}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 2))
		trail := (&Memory{MaxSeries: 1 << 20, MaxBytes: 1 << 24}).Begin(1, 0)
		var calling, inFlight []*sender
		owners := map[string]*sender{}
		commit, winnerBegan, commitEvery := uint64(1), 0, 2+r.IntN(30)
		for now := 1; now < 600; now++ {
			last := commit + uint64(len(inFlight))
			switch {
			case now%commitEvery == 0 && len(inFlight) > 0:
				s := inFlight[0]
				commit, inFlight = commit+1, inFlight[1:]
				if s.placed.Step.Settle(0, commit, s.placed.Own); s.placed.Own == nil {
					continue
				}
				if s.ended != 0 && s.ended < winnerBegan {
					t.Fatalf("seed %d: a write that ended at %d has undone one that began at %d", seed, s.ended, winnerBegan)
				}
				winnerBegan = max(winnerBegan, s.began)
			case len(calling) == 0 || len(calling) < 6 && r.IntN(3) == 0:
				s := &sender{piece: pieceOf(commit-r.Uint64N(min(commit, 3)), batchOf(float64(now), point{})), began: now}
				s.piece.ID.Writer, calling, owners[string(s.piece.Points)] = uint64(now), append(calling, s), s
			case r.IntN(8) == 0:
				s := slices.Concat(calling, inFlight)[r.IntN(len(calling)+len(inFlight))]
				s.ended = cmp.Or(s.ended, now)
			default:
				at := r.IntN(len(calling))
				s := calling[at]
				placed, order := trail.Place(s.piece, last+1)
				if trail.EndEntry(); order == TurnedBack {
					trail.TurnBack(s.piece.ID, last)
					s.piece.Seen, s.piece.BeganBy, s.nextBeganBy = commit, cmp.Or(s.nextBeganBy, last), last
					if s.turnbacks++; s.turnbacks > 5 {
						t.Fatalf("seed %d: a write was turned back %d times", seed, s.turnbacks)
					}
				} else if order == InThisEntry {
					s.placed, inFlight = placed, append(inFlight, s)
					if giver := owners[string(placed.Points)]; giver.ended != 0 && giver.ended < s.began {
						t.Fatalf("seed %d: a write that began at %d gave way to one that ended at %d", seed, s.began, giver.ended)
					}
				}
				if order == InThisEntry || order == TurnedBack && s.ended != 0 {
					calling = slices.Delete(calling, at, at+1)
				}
			}
		}
	}
}

func TestWritesThatWereTurnedBackTogetherWaitForNoCommit(t *testing.T) {
	trail := (&Memory{MaxSeries: 1000, MaxBytes: 1 << 20}).Begin(10, 0)
	for writer := range uint64(6) {
		trail.TurnBack(WriteID{Writer: writer}, 11)
	}
	for writer := range uint64(6) {
		piece := pieceOf(11, batchOf(float64(writer), point{}))
		piece.ID.Writer, piece.BeganBy = writer, 11
		if _, order := trail.Place(piece, 12); order != InThisEntry {
			t.Errorf("write %d has order %d", writer, order)
		}
	}
}
