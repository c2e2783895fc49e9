package query

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// retake is for steps in which keepers judge meters by their readings. If a meter has come to another feeder meanwhile,
// only the stretches that it is in are read again, and the steps are then taken anew on what all stretches have given.
type retake struct {
	*steps
	request read.Request
	ledger  ledger
}

// newRetake has a request with steps keep each stretch's entries.
func newRetake(s *steps, request *read.Request) (*retake, error) {
	if request.Looked = s.source.run.look(*request); request.Looked != nil && request.Looked.Err() != nil {
		return nil, request.Looked.Err()
	}
	r := &retake{steps: s, request: *request, ledger: newLedger()}
	s.merger.KeepTop(s.steps.Top.K + spareRows)
	r.ledger.keepEntriesOf(request)
	return r, nil
}

// finish follows the read. Afterwards no keeper has judged a meter that the directory has on several feeders.
func (r *retake) finish() error {
	src := r.source
	for round := 1; ; round++ {
		now := src.run.sharedMeters(r.request.Spans, &src.listsCharged[1])
		if now.All {
			return errUnconfirmed
		}
		moved := slices.DeleteFunc(slices.Clone(now.Keys), src.relied.Has)
		if src.relied = &now; len(moved) > 0 && r.ledger.forgotten {
			return errMeterMoved
		}
		spans := r.takeBack(moved)
		if len(spans) == 0 {
			return r.redoSteps(round > 1 || len(moved) > 0)
		}
		if err := r.read(spans, round >= maxReads); err != nil {
			return err
		}
	}
}

func (r *retake) watched() bool {
	if r.request.Looked == nil {
		return false
	}
	watched, _ := r.request.Looked.Watched()
	return watched
}

// takeBack returns the keys to read again. Those of the empty feeder are left out if it had no point at first.
func (r *retake) takeBack(meters []string) (spans keys.Spans) {
	asked := keys.Spans(r.request.Spans)
	if !r.watched() {
		asked = asked.Within(keys.NamedFeeders)
	}
	for _, key := range meters {
		spans = append(spans, asked.Within(r.ledger.takeBack(keys.First(key)))...)
	}
	return spans
}

// read replaces what has been taken back. If it is for good, keepers judge no meter, so that no move can upset those keys again.
func (r *retake) read(spans keys.Spans, forGood bool) error {
	request, fresh := r.request, ledger{bytes: r.ledger.bytes}
	sent := digest.Steps{Plan: r.merger.ForKeepers().Plan, Shared: r.source.relied.SeriesSet}
	if forGood {
		sent.Shared = digest.SeriesSet{All: true}
	}
	request.Spans, request.Looked, request.Unwatched = spans, nil, true
	request.Digest, request.Stepped = &digest.Spec{Kind: digest.Stepped, Steps: &sent}, func([]byte) error { return r.source.charge(r.merger.Bytes() + fresh.bytes) }
	fresh.keepEntriesOf(&request)
	request.Stretched = func(start keys.Key) { fresh.pages = append(fresh.pages, &page{start: start, settled: forGood}) }
	if err := r.source.run.read(request).drainSteps(); err != nil {
		return err
	}
	if fresh.forgotten {
		return errMeterMoved
	}
	r.ledger.replace(&fresh)
	return nil
}

func (r *retake) redoSteps(retaken bool) error {
	defer r.ledger.forget()
	if retaken {
		// Keys have been read since the read's own last look.
		if r.watched() {
			if err := r.source.run.look(r.request).Err(); err != nil {
				return err
			}
		}
		r.merger = r.merger.Anew()
		r.merger.ForKeepers().Shared = r.source.relied.SeriesSet
		if err := r.ledger.replay(r.merger); err != nil {
			return err
		}
	}
	r.merger.KeepTop(r.steps.steps.Top.K)
	return nil
}
