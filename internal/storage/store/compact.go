package store

import (
	"errors"
	"slices"

	"meterline/internal/points/keys"
)

// runCost is the work of handling one run, in points.
const runCost = 64

// compaction is a merge in progress.
type compaction struct {
	store  *Store
	epoch  uint64
	asOf   uint64
	reader reader
	packer *packer
}

// Compact does one bounded step of merging files. It reports false if there is
// nothing to do. After a vfs.Shortage it may be called again. A failed write is final.
func (e *Engine) Compact() (bool, error) {
	e.compactMu.Lock()
	defer e.compactMu.Unlock()
	if err := e.failed(); err != nil {
		return false, err
	}
	if e.compaction == nil {
		var spared bool
		if e.compaction, spared = e.nextCompaction(); spared {
			return true, e.saveOrLeaveToFlush()
		} else if e.compaction == nil {
			return false, nil
		}
	}
	finished, err := e.compaction.step(e)
	if !finished && err == nil {
		return true, nil
	}
	e.endCompaction()
	if err != nil && !errors.Is(err, ErrHole) && !errors.Is(err, errFault) {
		return false, err
	}
	return true, e.saveOrLeaveToFlush()
}

// nextCompaction gives the stores their turns in order of id. It may spare a file its rewrite instead.
func (e *Engine) nextCompaction() (_ *compaction, spared bool) {
	stores := e.Stores()
	first, _ := findStore(stores, e.lastCompacted+1)
	for i := range stores {
		s := stores[(first+i)%len(stores)]
		if s.tidy.Swap(true) {
			continue
		}
		v := s.view.Load()
		inputs := s.plan(v)
		rearranging := inputs == nil
		if rearranging {
			inputs = s.planRearranging(v)
		}
		if inputs == nil {
			continue
		}
		s.tidy.Store(false)
		if len(inputs) == 1 && s.spare(v, inputs[0]) {
			return nil, true
		}
		if inputs = s.fitIntoRoom(v, inputs); inputs == nil {
			continue
		}
		c := &compaction{store: s, epoch: v.epoch, asOf: v.checkpoint, packer: e.newPacker(s.layout(v.clock), contentsOf(inputs...))}
		// A file that is only made again stays one, or a few more bytes would leave a sliver in its row.
		if len(inputs) > 1 || inputs[0].bytes > 2*e.options.FileBytes {
			c.packer.fileBytes = e.options.FileBytes
		}
		c.reader.engine, c.reader.sel, c.reader.deletions = e, keys.All(keys.Everything), v.deletions
		if slices.ContainsFunc(inputs, func(l *layer) bool { return !c.reader.hold(l) }) {
			c.reader.close()
			continue
		}
		e.lastCompacted = s.id
		e.rearranging.Store(rearranging)
		return c, false
	}
	return nil, false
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

func (e *Engine) endCompaction() {
	if c := e.compaction; c != nil {
		c.packer.abandon()
		c.reader.close()
		e.compaction = nil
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
	if v.epoch != c.epoch {
		return nil
	}
	last := inputs[len(inputs)-1]
	writes := AtAnyTime(v.span, last.since, last.through)
	for _, l := range inputs {
		writes.Since = min(writes.Since, l.since)
		l.file.replaced.Store(true)
	}
	v.layers = slices.Insert(v.layers, slices.Index(v.layers, last), layersOf(files, writes, c.asOf)...)
	v.layers = slices.DeleteFunc(v.layers, func(l *layer) bool {
		merged := len(inputs) > 0 && l == inputs[0]
		if merged {
			inputs = inputs[1:]
		}
		return merged
	})
	c.store.change(v)
	return nil
}
