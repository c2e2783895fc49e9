package rangestate

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

func newState(writers int) *State {
	d := cluster.Descriptor{ID: 2, Span: keys.Everything, Changed: cluster.Position{Term: 1, Index: 1}}
	for id := range cluster.SeatID(cluster.Voters) {
		d.Seats = append(d.Seats, cluster.Seat{ID: id + 1, Keeper: id < cluster.Copies})
	}
	s := Genesis(d)
	s.Retries.Limit = writers
	return s
}

func (s *State) next(c Command) Effect {
	return s.Apply(cluster.Position{Term: 1, Index: s.Applied.Index + 1}, &c)
}

func onFeeders(feeders ...string) []byte {
	var b batch.Builder
	for _, feeder := range feeders {
		b.Add(keys.AppendSeries(nil, feeder, "1", "w"), 0, 1)
	}
	b.Sort()
	encoded, _ := b.Encode(nil, 0, b.Len(), 1<<20)
	return encoded
}

func TestNoCopyOfAWriteTakesEffectTwiceOrOutOfTurn(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newState(1 + random.IntN(6))
		var sent []Write
		var sequence, saved [10]uint64
		for range 300 {
			writer := random.IntN(len(sequence))
			sequence[writer]++
			fresh := Write{Writer: uint64(writer), Sequence: sequence[writer], Since: s.Applied.Index, Batch: onFeeders("1")}
			sent = append(sent, fresh)
			if verdict := s.Judge(&fresh); verdict != Saved {
				t.Fatalf("seed %d: a new write with a current index would get verdict %d", seed, verdict)
			}
			w := sent[len(sent)-1-random.IntN(min(len(sent), 1+random.IntN(40)))]
			if s.next(Command{Writes: []Write{w}}).Verdicts[0] != Saved {
				continue
			}
			if w.Sequence <= saved[w.Writer] {
				t.Fatalf("seed %d: %+v was saved after sequence %d", seed, w, saved[w.Writer])
			}
			saved[w.Writer] = w.Sequence
		}
		if s.Retries.EvictedThrough == 0 || len(s.Retries.Writers) > s.Retries.Limit {
			t.Fatalf("seed %d: %d writers, evicted through %d", seed, len(s.Retries.Writers), s.Retries.EvictedThrough)
		}
	}
}

func TestBothHalvesOfASplitKnowARetry(t *testing.T) {
	left := newState(10)
	w := Write{Writer: 7, Sequence: 1, Batch: onFeeders("1", "9")}
	left.next(Command{Writes: []Write{w}})
	split := Command{Change: &Change{Action: Split, At: keys.Feeders("5", "5").Start, Number: 3}}
	right := left.next(split).Right
	for half, feeder := range map[*State]string{left: "1", right: "9"} {
		if verdict := half.Judge(&w); verdict != Outside {
			t.Errorf("range %s gives the whole write verdict %d", half.Descriptor.ID, verdict)
		}
		if verdict := half.Judge(&Write{Writer: 7, Sequence: 1, Batch: onFeeders(feeder)}); verdict != Repeated {
			t.Errorf("range %s gives its piece verdict %d", half.Descriptor.ID, verdict)
		}
	}
	split.Change.At = keys.Feeders("2", "2").Start
	if left.next(split).Right != nil {
		t.Error("a range split again before its floor had passed the first split")
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	snapshot := newState(1).Snapshot()
	snapshot[0]++
	if _, err := Restore(snapshot); !errors.Is(err, format.ErrNewer) {
		t.Errorf("got %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	f.Add(newState(1).Snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Restore(data)
		if err != nil {
			return
		}
		if again, err := Restore(s.Snapshot()); err != nil || !bytes.Equal(again.Snapshot(), s.Snapshot()) {
			t.Errorf("a snapshot does not survive a round trip: %v", err)
		}
	})
}
