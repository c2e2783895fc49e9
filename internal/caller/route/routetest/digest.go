package routetest

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"meterline/internal/points/chunk"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/run"
	"meterline/internal/wire/protocol"
)

// digestFrames turns frames of blocks into frames of a digest that are cut at the same keys.
func digestFrames(request *protocol.ScanRequest, frames [][]byte) [][]byte {
	selection := request.Selection
	for i, frame := range frames {
		var head protocol.ScanFrame
		body, _ := head.UnmarshalMsg(frame)
		if head.Fault.Code != protocol.OK {
			continue
		}
		selection.Span = head.Covered
		b, err := plan.NewBuilder(request.Digest, selection)
		if err != nil {
			panic(err)
		}
		b.Begin(head.Covered.Start)
		skipTo := ""
		for records := chunk.NewReader(body); records.Next(); {
			if r := run.OfBlock(records.Series(), records.Block()); string(r.Series) >= skipTo {
				key, _ := b.Add(&r) // the blocks were made just now
				skipTo = string(key)
			}
		}
		body, _ = b.End(head.Covered.End)
		frames[i] = append(Encode(&head), body...)
		b.Close()
	}
	return frames
}

// trimmed leaves out of frames of blocks what a keeper would.
func trimmed(request *protocol.ScanRequest, frames [][]byte) [][]byte {
	flanks, set := request.Flanks.Get()
	for i, selection := 0, request.Selection; set && i < len(frames); i++ {
		var head protocol.ScanFrame
		body, _ := head.UnmarshalMsg(frames[i])
		selection.Span = head.Covered
		body, _ = (&digest.Trimmer{Flanks: flanks}).Trim(body, &selection) // the blocks were made just now
		frames[i] = append(Encode(&head), body...)
	}
	return frames
}

// Summary is one row of a summary, a total or a listing.
type Summary struct {
	keys.Series
	Time, Count                int64
	Min, Max, Sum, First, Last float64
	Held                       float64
	Estimated                  int64
	// Size is the sum of the values' sizes, by which the error in Sum is judged.
	Size float64
}

// Measured reports whether the row has meters, and no figure of theirs rests on a guess.
func (s Summary) Measured() bool { return s.Count > 0 && s.Estimated == 0 }

func (s *Summary) add(value, size float64) {
	if s.Count == 0 {
		s.Min, s.Max, s.First = value, value, value
	}
	s.Count, s.Sum, s.Size, s.Last = s.Count+1, s.Sum+value, s.Size+size, value
	s.Min, s.Max = min(s.Min, value), max(s.Max, value)
}

// Summarize groups an answer a point at a time. With byMeter, a change of feeder starts no new group.
func Summarize(answer []Row, byMeter bool, bucket Bucket) (all []Summary) {
	if byMeter {
		answer = oneValueEach(answer)
	}
	for _, row := range answer {
		start, _ := bucket(row.Time)
		n := len(all) - 1
		if n < 0 || all[n].Time != start || all[n].Channel != row.Channel || all[n].Meter != row.Meter || !byMeter && all[n].Feeder != row.Feeder {
			all, n = append(all, Summary{Time: start}), n+1
		}
		all[n].Series = row.Series
		all[n].add(row.Value, math.Abs(row.Value))
	}
	return all
}

// oneValueEach keeps, of a meter's readings at one time, the first.
func oneValueEach(answer []Row) (kept []Row) {
	for _, row := range answer {
		if n := len(kept) - 1; n < 0 || kept[n].Time != row.Time || kept[n].Channel != row.Channel || kept[n].Meter != row.Meter {
			kept = append(kept, row)
		}
	}
	return kept
}

// Names lists the names in an answer, by meter first if byMeter.
func Names(answer []Row, kind digest.Kind, byMeter bool) (all []Summary) {
	for _, row := range answer {
		switch kind {
		case digest.Feeders:
			row.Meter, row.Channel = "", ""
		case digest.Meters:
			row.Channel = ""
		}
		if n := len(all) - 1; n < 0 || all[n].Series != row.Series {
			all = append(all, Summary{Series: row.Series})
		}
	}
	slices.SortFunc(all, func(a, b Summary) int {
		if byMeter && a.Meter != b.Meter {
			return keys.CompareIDs(a.Meter, b.Meter)
		}
		return cmp.Compare(a.Key(), b.Key())
	})
	return slices.CompactFunc(all, func(a, b Summary) bool { return a.Series == b.Series })
}

// Differ describes the first difference between an answer and the model's. Only
// sums, and what a total derives from them, may differ, and by no more than is documented.
func Differ(got, want []Summary, total bool) error {
	for i := range min(len(got), len(want)) {
		g, w := got[i], want[i]
		slack := 2 * float64(w.Count) * w.Size * 0x1p-52 // the model rounds too
		if total {
			slack = 1e-12 * w.Size
		}
		within := func(a, b, slack float64) bool { return math.Abs(a-b) <= slack || a == b || a != a && b != b }
		same := g.Series == w.Series && g.Time == w.Time && g.Count == w.Count && within(g.Sum, w.Sum, slack) && within(g.Held, w.Held, 1e-9)
		if !total {
			slack = 0
			same = same && within(g.First, w.First, 0) && within(g.Last, w.Last, 0)
		}
		if !same || !within(g.Min, w.Min, slack) || !within(g.Max, w.Max, slack) {
			return fmt.Errorf("row %d is %+v, want %+v", i, g, w)
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("got %d rows, want %d", len(got), len(want))
	}
	return nil
}
