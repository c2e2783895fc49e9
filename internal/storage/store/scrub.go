package store

import (
	"cmp"
	"errors"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

const (
	// ScrubEvery is how often Engine.Scrub should be called.
	ScrubEvery = time.Second
	// Its steps grow with the files, so that a pass takes no longer than about scrubPass.
	scrubPass = 14 * day
)

// scrubPosition is the least store, file number and key not yet checked in this pass.
type scrubPosition struct {
	store cluster.RangeID
	file  uint64
	key   keys.Key
}

// Scrub checks the next few megabytes of the files against their checksums, and
// turns what is damaged into holes. It takes back what has become readable again.
// It reports false once at the end of each pass.
func (e *Engine) Scrub() (bool, error) {
	e.scrubMu.Lock()
	defer e.scrubMu.Unlock()
	if err := e.failed(); err != nil {
		return false, err
	}
	e.recheck()
	e.fetchSplitIndexes()
	all := e.files.points.Load() + int64(e.Files())*layerCost
	for spent := 0; spent < max(e.options.StepPoints, int(all/int64(scrubPass/ScrubEvery))); {
		s, l := e.nextToScrub()
		if l == nil {
			e.scrubbed = scrubPosition{}
			return false, nil
		}
		if p := &e.scrubbed; p.file != l.file.number {
			p.file, p.key = l.file.number, keys.Everything.Start
		}
		read, err := e.scrub(s, l, &e.scrubbed.key)
		if err != nil {
			return true, err
		}
		spent += layerCost + read.points
	}
	return true, nil
}

// layerCost is the work of beginning to read a file, in points.
const layerCost = 1 << 17

func (e *Engine) nextToScrub() (*Store, *layer) {
	for _, s := range e.Stores() {
		if s.id < e.scrubbed.store {
			continue
		}
		if s.id > e.scrubbed.store {
			e.scrubbed = scrubPosition{store: s.id}
		}
		if l := e.scrubbed.next(s.view.Load()); l != nil {
			return s, l
		}
	}
	return nil, nil
}

func (p scrubPosition) next(v *view) *layer {
	var next *layer
	for _, l := range v.layers {
		if l.file == nil || l.file.number < p.file || l.file.number == p.file && !p.key.Less(l.span.End) {
			continue
		}
		if next == nil || l.file.number < next.file.number || l.file == next.file && l.span.Start.Less(next.span.Start) {
			next = l
		}
	}
	return next
}

// effort is what a step has read.
type effort struct{ points, bytes int }

// scrub reads a step's worth of a layer from a key on, and moves the key past what was sound.
func (e *Engine) scrub(s *Store, l *layer, from *keys.Key) (read effort, err error) {
	r := reader{engine: e}
	defer r.close()
	if !r.hold(l) {
		return read, nil
	}
	if *from == keys.Everything.Start {
		if index, err := e.files.readIndex(l.file.number); lost(err) || err == nil && index.Sum != l.file.outline.Sum {
			s.markFrail(l.file)
		}
	}
	r.sel = keys.All(keys.Span{Start: *from, End: keys.Everything.End})
	err = r.guard(func() error {
		for {
			next := r.runs.Next()
			switch {
			case next == nil && r.runs.Err() != nil:
				return r.runs.Err()
			case next == nil:
				*from = l.span.End
				return nil
			case read.points >= e.options.StepPoints:
				*from = next.Key()
				return nil
			}
			read.points += runCost + next.Count()
			read.bytes += cmp.Or(len(next.Block), next.Count())
		}
	})
	if errors.Is(err, ErrHole) || errors.Is(err, errFault) {
		return read, nil
	}
	return read, err
}
