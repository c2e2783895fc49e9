package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/segment"
	"meterline/internal/storage/vfs"
)

// packer writes runs, given in key order, to one new file for each window of a
// layout that they touch. It joins small runs, and copies a block as it is if
// it is large or has no neighbour. With fileBytes, a window gets a row of files.
type packer struct {
	engine    *Engine
	layout    layout
	contents  contents
	fileBytes int64
	outputs   []*output // by time
	full      []*output // synced and closed

	// What is waiting to be written belongs to one series and one slot: the window of an output, or a slice of it.
	series  []byte
	current *output
	slot    window
	lone    block.Block
	points  run.Points

	scratch run.Points
	encoded []byte
	// work counts towards the next call of Options.GiveWay. A run costs about as much as 64 points.
	work int
}

type output struct {
	window
	blockPoints int
	number      uint64
	handle      vfs.File
	sliceWidth  time.Duration
	writer      fileWriter
	synced      int64
	index       *segment.Index
}

type fileWriter interface {
	Add(series []byte, b block.Block) error
	Size() int64
	Finish() (*segment.Index, error)
}

func (e *Engine) newPacker(l layout, c contents) *packer {
	return &packer{engine: e, layout: l, contents: c}
}

func (p *packer) add(r *run.Run) error {
	count := r.Count()
	if p.work += 64 + count; p.work > 16<<10 && p.engine.options.GiveWay != nil {
		p.work = 0
		p.engine.options.GiveWay()
	}
	if err := p.moveTo(r.Series, r.First); err != nil {
		return err
	}
	if r.Block != nil && r.Last <= p.slot.last && count <= p.current.blockPoints {
		large := 2*count > p.current.blockPoints
		if large || p.lone == nil && len(p.points.Times) == 0 {
			if err := p.drain(); err != nil {
				return err
			}
			if p.lone = r.Block; large {
				return p.drain()
			}
			return nil
		}
	}
	p.scratch.Reset()
	if r.Last <= p.slot.last {
		return p.gather(r)
	}
	if err := p.scratch.Append(r); err != nil {
		return err
	}
	for next := 0; next < len(p.scratch.Times); {
		first := p.scratch.Times[next]
		if err := p.moveTo(r.Series, first); err != nil {
			return err
		}
		inside := p.scratch.Between(first, p.slot.last+1)
		part := run.OfPoints(r.Series, inside.Times, inside.Values)
		if err := p.gather(&part); err != nil {
			return err
		}
		next += len(inside.Times)
	}
	return nil
}

// gather adds a run that lies in the current slot to the waiting points.
func (p *packer) gather(r *run.Run) error {
	if p.lone != nil {
		lone := run.Run{Block: p.lone}
		p.lone = nil
		if err := p.points.Append(&lone); err != nil {
			return err
		}
	}
	if err := p.points.Append(r); err != nil {
		return err
	}
	// One block's worth stays behind, so that the last block is never tiny.
	limit, written := p.current.blockPoints, 0
	for ; len(p.points.Times)-written >= 2*limit; written += limit {
		if err := p.encode(written, written+limit); err != nil {
			return err
		}
	}
	if written > 0 {
		p.points.Discard(written)
	}
	return nil
}

func (p *packer) encode(lo, hi int) error {
	p.encoded = block.Append(p.encoded[:0], p.points.Times[lo:hi], p.points.Values[lo:hi])
	return p.current.writer.Add(p.series, p.encoded)
}

// drain writes whatever is waiting.
func (p *packer) drain() error {
	if lone := p.lone; lone != nil {
		p.lone = nil
		return p.current.writer.Add(p.series, lone)
	}
	for lo, n := 0, len(p.points.Times); lo < n; {
		hi := lo + run.EvenCut(n-lo, p.current.blockPoints)
		if err := p.encode(lo, hi); err != nil {
			return err
		}
		lo = hi
	}
	p.points.Reset()
	return nil
}

// maxUnsynced keeps a large merge from ending in one long fsync, which would hold up the log's.
const maxUnsynced = 8 << 20

// pause ends a step. It copies what is waiting out of its file, which may go bad before the next.
func (p *packer) pause() error {
	p.series, p.lone = bytes.Clone(p.series), bytes.Clone(p.lone)
	for _, o := range p.outputs {
		if size := o.writer.Size(); size-o.synced > maxUnsynced {
			if err := o.handle.Sync(); err != nil {
				return err
			}
			o.synced = size
		}
	}
	return nil
}

// Files that span less than longBlockWindow have blocks of half the length. They
// hold recent days, whose single hours are often read, and a read takes whole blocks.
const longBlockWindow = 7 * day

// moveTo makes the series and the slot for time current.
func (p *packer) moveTo(series []byte, time int64) error {
	inSlot := p.current != nil && p.slot.contains(time)
	if inSlot && bytes.Equal(series, p.series) {
		return nil
	}
	if err := p.drain(); err != nil {
		return err
	}
	if p.fileBytes > 0 && !bytes.Equal(series, p.series) {
		if err := p.endOutputs(p.fileBytes); err != nil {
			return err
		}
	}
	if p.series = series; inSlot && p.current != nil {
		return nil
	}
	at, _ := slices.BinarySearchFunc(p.outputs, time, func(o *output, t int64) int { return cmp.Compare(o.last, t) })
	if at == len(p.outputs) || !p.outputs[at].contains(time) {
		o, err := p.create(p.layout.window(time))
		if err != nil {
			return err
		}
		p.outputs = slices.Insert(p.outputs, at, o)
	}
	if p.current, p.slot = p.outputs[at], p.outputs[at].window; p.current.sliceWidth > 0 {
		slice := align(time, p.current.sliceWidth)
		p.slot = window{max(p.slot.first, slice.first), min(p.slot.last, slice.last)}
	}
	return nil
}

func (p *packer) create(w window) (_ *output, err error) {
	files, options := p.engine.files, &p.engine.options
	o := &output{window: w, blockPoints: options.BlockPoints, number: files.begin()}
	if o.handle, err = files.fs.Create(files.name(o.number)); err != nil {
		files.abandon(o.number)
		return nil, err
	}
	if tiling := p.layout.tiling(p.contents, w, options.PageBytes); tiling.SliceWidth > 0 {
		tiling.GroupBytes = min(tiling.GroupBytes, options.FileBytes)
		o.sliceWidth, o.writer = time.Duration(tiling.SliceWidth), segment.NewTileWriter(o.handle, tiling)
		return o, nil
	}
	plain := segment.NewWriter(o.handle, options.PageBytes)
	if !p.engine.options.withoutFigures {
		plain.StoreFigures()
	}
	if o.writer = plain; !apart(w.first, w.last, longBlockWindow) {
		o.blockPoints = (o.blockPoints + 1) / 2
	}
	return o, nil
}

// endOutputs finishes, syncs and closes the files that have reached a size.
func (p *packer) endOutputs(size int64) (err error) {
	for i := 0; i < len(p.outputs); {
		o := p.outputs[i]
		if o.writer.Size() < size {
			i++
			continue
		}
		if o.index == nil {
			if o.index, err = o.writer.Finish(); err != nil {
				return err
			}
		}
		err = errors.Join(o.handle.Sync(), o.handle.Close())
		if o.handle = nil; err != nil {
			return err
		}
		o.writer = nil
		p.full, p.outputs, p.current = append(p.full, o), slices.Delete(p.outputs, i, i+1), nil
	}
	return nil
}

// finish makes the files and their names durable, and returns them by time and then by key. The caller then holds them.
func (p *packer) finish() (_ []*file, err error) {
	if err := p.drain(); err != nil || len(p.outputs) == 0 {
		return nil, err
	}
	for _, o := range p.outputs { // all before the first sync, which may then serve them all
		if o.index, err = o.writer.Finish(); err != nil {
			return nil, err
		}
	}
	if err := p.endOutputs(0); err != nil {
		return nil, err
	}
	set := p.engine.files
	if err := set.fs.SyncDir(set.dir); err != nil {
		return nil, err
	}
	slices.SortStableFunc(p.full, func(a, b *output) int { return cmp.Compare(a.first, b.first) })
	files := make([]*file, len(p.full))
	for i, o := range p.full {
		files[i] = set.adopt(o.number, o.index)
	}
	p.full = nil
	return files, nil
}

// abandon deletes unfinished files.
func (p *packer) abandon() {
	for _, o := range slices.Concat(p.full, p.outputs) {
		if o.handle != nil {
			_ = o.handle.Close()
		}
		p.engine.files.abandon(o.number)
	}
	p.full, p.outputs = nil, nil
}
