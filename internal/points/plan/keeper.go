package plan

import (
	"errors"
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A frame ends once it has taken about as long to make as its bytes would to send and use, which is a few milliseconds.
// Its groups take far more bytes in memory than in the frame.
const pointsPerByte, bytesPerRun, heldPerByte = 16, 32, 16

// keeper is the keeper's half of a plan's steps. The store has merged its runs, so no reading
// that it is given has been corrected, and a filter cannot uncover one that was.
type keeper struct {
	pipeline
	spec *digest.Spec
	// frame is the keys of the frame that is being made. Its end is not known until it has come.
	frame keys.Span
	work  int
	// folder has buckets if the first step takes summaries.
	folder    digest.Folder
	summaries []digest.Row
	hours     []block.Summary
	decoded   run.Points
	times     []int64
	figures   []float64
}

// NewBuilder checks a scan's digest, and starts the reply to it. The builder must be closed.
func NewBuilder(spec *digest.Spec, selection keys.Selection) (*digest.Builder, error) {
	if err := spec.Check(); err != nil {
		return nil, err
	}
	if spec.Steps == nil {
		return digest.NewBuilder(spec, selection), nil
	}
	if !selection.Span.Empty() && !keys.Space(keys.SpacePoints).Covers(selection.Span) {
		return nil, errors.New("only points take steps")
	}
	steps, figures := new(Steps), 1
	if spec.Kind == digest.Totals {
		figures = widthOfLoads(spec)
	}
	if _, err := steps.UnmarshalMsg(spec.Steps.Plan); err != nil {
		return nil, err
	}
	if err := steps.check(figures); err != nil {
		return nil, err
	}
	k := &keeper{spec: spec}
	if k.init(steps, k); len(k.stages) > 0 && k.stages[0].takesSummaries() {
		k.folder.Buckets = &k.stages[0].Buckets
	}
	b := digest.NewBuilder(spec, selection)
	b.StepWith(k)
	return b, nil
}

// Begin implements digest.Stepper.
func (k *keeper) Begin(start keys.Key) {
	k.frame, k.out, k.work = keys.Span{Start: start}, k.out[:0], 0
}

// Size implements digest.Stepper.
func (k *keeper) Size() int { return max(k.work, len(k.out), k.Bytes()/heldPerByte) }

// AddRun implements digest.Stepper. It decodes a block only if its summaries do not say enough.
func (k *keeper) AddRun(r *run.Run, from, to int64) error {
	k.work += bytesPerRun + r.Count()/pointsPerByte
	k.enter(r.Series, seriesDepth)
	share, err := k.wantedOf(r)
	if err != nil || share == noValues {
		return err
	}
	if k.folder.Buckets != nil {
		if k.summaries, err = k.folder.Run(k.summaries[:0], r, from, to); err != nil || k.addSummaries() {
			return err
		}
	}
	if err := r.Load(); err != nil {
		return err
	}
	if share == allValues && len(k.stages)+k.Top.K == 0 && r.Block != nil && from <= r.First && r.Last < to {
		k.out = appendBlock(k.out, r.Series, r.Block)
		return nil
	}
	k.decoded.Reset()
	err = k.decoded.Append(r)
	k.addPoints(r.Series, k.decoded.Between(from, to))
	return err
}

// wantedOf returns the share of a run's readings that pass the filter, or none if they cannot be among the top.
func (k *keeper) wantedOf(r *run.Run) (share, error) {
	ranks := len(k.stages) == 0 && k.top.bar != nil && k.Top.By.isPlain()
	if !k.Filter.Only && !ranks {
		return allValues, nil
	}
	s, err := k.summaryOf(r)
	if ranks && s.Count > 0 && !math.IsNaN(s.Min) && k.top.rulesOut(s.Min) && k.top.rulesOut(s.Max) {
		return noValues, err
	}
	return k.Filter.shareOf(&s), err
}

func (k *keeper) summaryOf(r *run.Run) (s block.Summary, err error) {
	if r.Hours != nil {
		k.hours, _ = r.Hours.Append(k.hours[:0])
		for _, hour := range k.hours {
			s.Merge(hour)
		}
	}
	if s.Count > 0 {
		return s, nil
	}
	if err = r.Load(); r.Block != nil {
		return r.Block.Summary(), err
	}
	return block.SummaryOf(r.Values), err
}

// addSummaries gives a run's to the first step. It reports false, and gives none, if some filter cuts through one.
func (k *keeper) addSummaries() bool {
	s := &k.stages[0]
	cuts := func(set *Values) bool {
		for i := 0; set.Only && i < len(k.summaries); i++ {
			if set.shareOf(&k.summaries[i].Summary) == someValues {
				return true
			}
		}
		return false
	}
	if cuts(&k.Filter) || slices.ContainsFunc(k.summaries, func(r digest.Row) bool { return math.IsNaN(r.Min) }) {
		return false
	}
	for i := range s.Measures {
		if cuts(&s.Measures[i].Where) {
			return false
		}
	}
	for at := range k.summaries {
		if row := &k.summaries[at]; k.Filter.shareOf(&row.Summary) == allValues {
			g := k.firstLane().group(s.rowTime(row.Start))
			for i := range s.Measures {
				s.Measures[i].addSummary(&g.cells[i], &row.Summary, s.arithmetic)
			}
		}
	}
	return true
}

// AddReading implements digest.Stepper.
func (k *keeper) AddReading(series []byte, time int64, value float64) {
	k.enter(series, seriesDepth)
	k.times, k.figures = append(k.times[:0], time), append(k.figures[:0], value)
	k.addPoints(series, run.Points{Times: k.times, Values: k.figures})
}

// AddLoads implements digest.Stepper.
func (k *keeper) AddLoads(series []byte, loads []digest.Load) {
	k.enter(series, seriesDepth)
	k.times, k.figures = appendBuckets(k.times[:0], k.figures[:0], nil, loads, widthOfLoads(k.spec))
	k.addRows(0, series, k.times, k.figures, false)
}

func (*keeper) waits(*stage) bool { return false }

func (k *keeper) endStretch(i int) {
	s := &k.stages[i]
	if s.isCutAt(k.frame.Start) || s.isCutAt(k.frame.End) || s.isOfMeterIn(&k.spec.Steps.Shared) || k.spec.SetsAside(s.stretch) {
		k.out = k.appendGroups(k.out, i, s.open, &s.near)
	} else {
		k.finish(i, &s.near)
	}
}

// isCutAt reports whether the stretch has keys on both sides of one.
func (s *stage) isCutAt(key keys.Key) bool {
	if n := len(s.stretch); len(key.Series) < n || key.Series[:n] != string(s.stretch) {
		return false
	}
	if s.depth == seriesDepth {
		return len(key.Series) == len(s.stretch) && key.Time != keys.MinTime
	}
	span := keys.Under(string(s.stretch))
	return span.Start != key && span.Contains(key)
}

// isOfMeterIn reports whether the stretch's groups take in all feeders of a meter, which is in a set.
func (s *stage) isOfMeterIn(meters *digest.SeriesSet) bool {
	return s.by.spansFeeders() && meters.Has(string(prefixOf(s.open, meterDepth)))
}

// End implements digest.Stepper.
func (k *keeper) End(end keys.Key) []byte {
	k.frame.End = end
	k.leave()
	for i := range k.stages {
		k.out = k.appendGroups(k.out, i, nil, &k.stages[i].far)
	}
	if k.out = k.top.appendUnsent(k.out); k.outOfRange {
		k.out, k.outOfRange = appendCounted(append(k.out, outOfRangeEntry), Keys(0).appendOf(nil, nil)), false
	}
	return k.out
}
