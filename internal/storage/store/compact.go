package store

import (
	"errors"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// runCost is the work of handling one run, in points.
const runCost = 64

// compaction is a merge in progress.
type compaction struct {
	store  *Store
	epoch  uint64
	asOf   uint64
	inputs map[*layer]bool
	reader reader
	packer *packer
}

// A Lane runs one merge at a time. There are two, so that nothing which is needed soon waits for one that takes minutes.
type Lane bool

const (
	// Brief takes small merges, and the files that must be rewritten, such as those with deleted points.
	Brief Lane = false
	// Long takes merges of over longMergeFiles full files, and changes of order. Those can wait for queries.
	Long Lane = true

	longMergeFiles = 8
)

// lane is guarded by Engine.compactMu.
type lane struct {
	running *compaction
	// last had the last usual turn, and lastPurged the last that was for erasing. purged says that the latest was of that kind.
	last, lastPurged cluster.RangeID
	purged           bool
}

func (e *Engine) lane(which Lane) *lane {
	if which == Long {
		return &e.long
	}
	return &e.brief
}

// Compact is a step in the first lane that has anything to do.
func (e *Engine) Compact() (bool, error) {
	if more, err := e.CompactIn(Brief); more || err != nil {
		return more, err
	}
	return e.CompactIn(Long)
}

// CompactIn does one bounded step of merging files. It reports false if there is nothing to do. The long lane looks
// only where the brief one has. After a vfs.Shortage it may be called again. A failed write is final.
func (e *Engine) CompactIn(which Lane) (bool, error) {
	e.compactMu.Lock()
	defer e.compactMu.Unlock()
	if err := e.failed(); err != nil {
		return false, err
	}
	if e.long.running != nil && e.long.running.overtaken() {
		e.long.end()
	}
	l := e.lane(which)
	if l.running == nil {
		var spared bool
		if l.running, spared = e.nextCompaction(which); spared {
			return true, e.saveOrLeaveToFlush()
		} else if l.running == nil {
			return false, nil
		}
	}
	finished, err := l.running.step(e)
	if !finished && err == nil {
		return true, nil
	}
	l.end()
	if err != nil && !errors.Is(err, ErrHole) && !errors.Is(err, errFault) {
		return false, err
	}
	return true, e.saveOrLeaveToFlush()
}

// overtaken reports whether a long merge is of no more use, or holds a file that must go. It starts again afterwards.
func (c *compaction) overtaken() bool {
	s := c.store
	v := s.view.Load()
	due := s.deletionsDue(v)
	return v.epoch != c.epoch || slices.ContainsFunc(c.reader.layers, func(l *layer) bool { return s.engine.mustRewrite(v, l, due) })
}

// nextCompaction gives the stores their turns in order of id, and every other brief turn to those that have points to erase.
// It may spare a file its rewrite instead.
func (e *Engine) nextCompaction(which Lane) (c *compaction, spared bool) {
	l := e.lane(which)
	if l.purged = which == Brief && !l.purged; l.purged {
		erasing := slices.DeleteFunc(slices.Clone(e.Stores()), func(s *Store) bool { return s.view.Load().purging() == 0 })
		if c, spared = e.nextAmong(erasing, which, &l.lastPurged); c != nil || spared {
			return c, spared
		}
	}
	l.purged = false
	return e.nextAmong(e.Stores(), which, &l.last)
}

func (e *Engine) nextAmong(stores []*Store, which Lane, last *cluster.RangeID) (_ *compaction, spared bool) {
	first, _ := findStore(stores, *last+1)
	for i := range stores {
		s := stores[(first+i)%len(stores)]
		if which == Brief && s.tidy.Swap(true) || which == Long && !s.longDue {
			continue
		}
		s.longDue = which == Brief
		v := s.view.Load()
		inputs := s.plan(v, which)
		if inputs == nil {
			continue
		}
		s.tidy.Store(false)
		// A delete may have come since the long merge was found to be of use. That keeps its layers until the next step ends it.
		if len(inputs) == 1 && !e.isMerging(inputs) && s.spare(v, inputs[0]) {
			return nil, true
		}
		if inputs = s.fitIntoRoom(v, inputs); inputs == nil || e.isMerging(inputs) {
			continue
		}
		c := &compaction{store: s, epoch: v.epoch, asOf: v.checkpoint, inputs: map[*layer]bool{}, packer: e.newPacker(s.layout(v.clock), contentsOf(inputs...))}
		// A file that is only made again stays one, or a few more bytes would leave a sliver in its row.
		if len(inputs) > 1 || inputs[0].bytes > 2*e.options.FileBytes {
			c.packer.fileBytes = e.options.FileBytes
		}
		c.reader.engine, c.reader.sel, c.reader.deletions = e, keys.All(keys.Everything), v.deletions
		if slices.ContainsFunc(inputs, func(l *layer) bool { return !c.reader.hold(l) }) {
			c.reader.close()
			continue
		}
		for _, l := range inputs {
			c.inputs[l] = true
		}
		*last = s.id
		return c, false
	}
	return nil, false
}

// isMerging reports whether a running merge has any of some layers.
func (e *Engine) isMerging(layers []*layer) bool {
	for _, c := range [...]*compaction{e.brief.running, e.long.running} {
		if c != nil && slices.ContainsFunc(layers, func(l *layer) bool { return c.inputs[l] }) {
			return true
		}
	}
	return false
}

// fitIntoRoom keeps a merge from taking the last space, which the log needs more. In its place
// it returns a layer that must be rewritten, for which room for one copy is enough, or nil.
func (s *Store) fitIntoRoom(v *view, merge []*layer) []*layer {
	free, _, err := s.engine.files.fs.Space()
	spare := free
	for _, l := range merge {
		spare -= 2 * l.bytes
	}
	if err != nil || spare > 0 {
		return merge
	}
	due := s.deletionsDue(v)
	for _, g := range v.groups(s.layout(v.clock)) {
		for _, l := range g.layers {
			if l.bytes < free && s.engine.mustRewrite(v, l, due) {
				return []*layer{l}
			}
		}
	}
	return nil
}

func (l *lane) end() {
	if c := l.running; c != nil {
		c.packer.abandon()
		c.reader.close()
		c.store.tidy.Store(false)
		l.running = nil
	}
}

func (c *compaction) step(e *Engine) (finished bool, err error) {
	if c.store.view.Load().epoch != c.epoch {
		return true, nil
	}
	err = c.reader.guard(func() error {
		for budget := e.options.StepPoints; budget > 0; {
			r := c.reader.runs.Next()
			if r == nil {
				finished = true
				return c.complete(e)
			}
			budget -= runCost + r.Count()
			if err := c.packer.add(r); err != nil {
				return e.check(err)
			}
		}
		return e.check(c.packer.pause())
	})
	return finished, err
}

func (c *compaction) complete(e *Engine) error {
	if err := c.reader.runs.Err(); err != nil {
		return err
	}
	files, err := c.packer.finish()
	if err != nil {
		return e.check(err)
	}
	defer releaseFiles(files)

	e.mu.Lock()
	defer e.mu.Unlock()
	v, inputs := c.store.view.Load().edit(), c.reader.layers
	if v.epoch != c.epoch || !c.hasInputsIn(v) {
		return nil
	}
	last := inputs[len(inputs)-1]
	writes := AtAnyTime(v.span, last.since, last.through)
	for _, l := range inputs {
		writes.Since = min(writes.Since, l.since)
		l.file.replaced.Store(true)
	}
	v.layers = slices.Insert(v.layers, slices.Index(v.layers, last), layersOf(files, writes, c.asOf)...)
	v.layers = slices.DeleteFunc(v.layers, func(l *layer) bool { return c.inputs[l] })
	c.store.change(v)
	return nil
}

// hasInputsIn reports whether a view still has every layer that the merge's files are to replace.
func (c *compaction) hasInputsIn(v *view) bool {
	found := 0
	for _, l := range v.layers {
		if c.inputs[l] {
			found++
		}
	}
	return found == len(c.inputs)
}
