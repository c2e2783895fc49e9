package store

import (
	"container/list"
	"fmt"
	"sync"
	"sync/atomic"

	"meterline/internal/storage/store/segment"
	"meterline/internal/storage/vfs"
)

// indexCache bounds the memory of files' indexes, which is a thousandth of the disk's size. One that has not been used
// since the cache last came round to it is dropped, and read again when it is needed. Running scans keep theirs.
type indexCache struct {
	limit int64
	bytes atomic.Int64

	mu    sync.Mutex // taken after any other
	files list.List  // in order of eviction
}

// cachedIndex is a file's place in the cache.
type cachedIndex struct {
	loaded atomic.Pointer[segment.Index]
	used   atomic.Bool
	// place is guarded by indexCache.mu.
	place *list.Element
}

// get returns nil unless the index is in memory.
func (c *cachedIndex) get() *segment.Index {
	if !c.used.Load() {
		c.used.Store(true)
	}
	return c.loaded.Load()
}

func (c *indexCache) add(f *file, index *segment.Index) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.index.place != nil {
		return
	}
	c.bytes.Add(index.Bytes())
	for tries := 2 * c.files.Len(); c.bytes.Load() > c.limit && c.files.Len() > 0 && tries > 0; tries-- {
		// That of a frail file may be gone from the disk.
		if oldest := c.files.Front().Value.(*file); oldest.index.used.Swap(false) || oldest.frail.Load() {
			c.files.MoveToBack(oldest.index.place)
		} else {
			c.drop(oldest)
		}
	}
	f.index.place = c.files.PushBack(f)
	f.index.loaded.Store(index)
}

func (c *indexCache) remove(f *file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.index.place != nil {
		c.drop(f)
	}
}

func (c *indexCache) drop(f *file) {
	c.files.Remove(f.index.place)
	f.index.place = nil
	c.bytes.Add(-f.index.loaded.Swap(nil).Bytes())
}

// loadIndex reads the index of a held file through its handle, which serves even if the name has gone.
func (f *file) loadIndex(handle vfs.File) (*segment.Index, error) {
	if index := f.index.get(); index != nil {
		return index, nil
	}
	size, err := handle.Size()
	if err != nil {
		return nil, err
	}
	index, err := segment.ReadIndex(handle, size)
	if err != nil {
		return nil, err
	}
	if index.Sum != f.sum {
		return nil, fmt.Errorf("%w: another file has taken its name", segment.ErrCorrupt)
	}
	index.Outline = f.outline // by which damage names the file
	f.set.indexes.add(f, index)
	return index, nil
}

// opened is what a read needs of a file. It is valid until giveBack.
type opened struct {
	data   []byte
	handle vfs.File
	index  *segment.Index
}

// open is borrow with the index too. Unless it may wait for the disk, it may return nothing.
func (f *file) open(mayWait bool) (o opened, err error) {
	if o.index = f.index.get(); o.index == nil && !mayWait {
		return opened{}, nil
	}
	if o.data, o.handle, err = f.borrow(mayWait); o.handle == nil {
		return opened{}, err
	}
	if o.index == nil {
		if o.index, err = f.loadIndex(o.handle); err != nil {
			f.giveBack()
			return opened{}, err
		}
	}
	return o, nil
}

// indexOf waits for a file's index. It returns nil after any error, which the next scan of the file will meet.
func (e *Engine) indexOf(f *file) *segment.Index {
	index := f.index.get()
	if index != nil || !f.tryHold() {
		return index
	}
	defer f.release()
	e.reads.run(func() {
		if o, err := f.open(true); err == nil {
			index = o.index
			f.giveBack()
		}
	})
	return index
}

// IndexBytes returns the memory of the files' indexes that are cached.
func (e *Engine) IndexBytes() int64 { return e.files.indexes.bytes.Load() }
