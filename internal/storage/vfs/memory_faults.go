package vfs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// Kill is the death of the process: open handles stop working, and what was not
// synced is still readable and still at risk.
func (m *Memory) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
}

// Crash is a power loss. Besides what Kill does, any subset of the unsynced
// creates, renames, removes and truncations survives, and any pieces of the
// unsynced writes. Bytes that no unsynced write covered never change.
func (m *Memory) Crash(rng *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	survives := drawLuck(rng)
	for _, r := range m.relinks {
		if survives() {
			r.apply(m.durable)
		}
	}
	m.relinks = nil
	m.names = map[string]*inode{}
	for _, name := range slices.Sorted(maps.Keys(m.durable)) {
		m.names[name] = m.durable[name].afterCrash(rng)
	}
	m.durable = maps.Clone(m.names)
}

// drawLuck returns a way to decide which of a series of changes survive. Fair
// coins alone would almost never keep everything, nothing or a long prefix.
func drawLuck(rng *rand.Rand) (survives func() bool) {
	switch rng.IntN(5) {
	case 0:
		return func() bool { return false }
	case 1:
		return func() bool { return true }
	case 2:
		left := rng.IntN(8)
		return func() bool { left--; return left >= 0 }
	case 3:
		return func() bool { return rng.IntN(8) > 0 }
	default:
		return func() bool { return rng.IntN(2) > 0 }
	}
}

func (n *inode) afterCrash(rng *rand.Rand) *inode {
	contents := slices.Clone(n.durable)
	if len(n.edits) > 0 {
		survives := drawLuck(rng)
		for _, e := range n.edits {
			if e.data == nil && survives() {
				contents = e.apply(contents)
			}
			for offset, rest := e.offset, e.data; len(rest) > 0; {
				size := min(1+rng.IntN(len(e.data)), len(rest))
				if survives() {
					contents = edit{offset, rest[:size]}.apply(contents)
				}
				offset, rest = offset+int64(size), rest[size:]
			}
		}
		if rng.IntN(4) == 0 { // The new size reached the disk without the data.
			contents = grow(contents, int64(len(n.data)))
		}
	}
	return &inode{data: contents, durable: slices.Clone(contents), number: n.number}
}

// Tear is the power loss of a disk that writes whole sectors, at its worst:
// every sector that an unsynced write touches is left as zeros.
func (m *Memory) Tear(sector int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	m.relinks, m.names = nil, maps.Clone(m.durable)
	for _, n := range m.names {
		size := int64(len(n.durable))
		for _, e := range n.edits {
			from, to := e.offset/sector*sector, (e.end()+sector-1)/sector*sector
			clear(n.durable[min(from, size):min(to, size)])
		}
		n.data, n.edits = slices.Clone(n.durable), nil
	}
}

// Synced returns a new disk with what the unluckiest power cut would leave of one folder.
func (m *Memory) Synced(dir string) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMemory()
	c.dirs = maps.Clone(m.dirs)
	for name, n := range m.durable {
		if path.Dir(name) == dir {
			c.names[name] = &inode{data: slices.Clone(n.durable), durable: slices.Clone(n.durable)}
		}
	}
	c.durable = maps.Clone(c.names)
	return c
}

// Clone returns an independent disk in the same state, unsynced changes
// included, with no hook and no open handles. As with a snapshot of a whole device, the files keep their origins.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	twins := map[*inode]*inode{}
	twin := func(n *inode) *inode {
		if twins[n] == nil {
			twins[n] = &inode{slices.Clone(n.data), slices.Clone(n.durable), slices.Clone(n.edits), slices.Clone(n.unreadable), n.number}
		}
		return twins[n]
	}
	c := NewMemory()
	c.dirs, c.capacity, c.inodes, c.copies = maps.Clone(m.dirs), m.capacity, m.inodes, m.copies
	for name, n := range m.names {
		c.names[name] = twin(n)
	}
	for name, n := range m.durable {
		c.durable[name] = twin(n)
	}
	for _, r := range m.relinks {
		c.relinks = append(c.relinks, relink{r.from, r.to, twin(r.file)})
	}
	return c
}

// Copy is Clone as a program that copies files would make it: every file and folder has a new origin.
func (m *Memory) Copy() *Memory {
	c := m.Clone()
	c.copies++
	return c
}

// Corrupt inverts one byte of a file, on the disk and for every open handle and map.
func (m *Memory) Corrupt(name string, offset int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[path.Clean(name)]
	if n == nil || offset < 0 || offset >= int64(len(n.data)) {
		return fmt.Errorf("corrupt %s: no byte at offset %d", name, offset)
	}
	n.data[offset] ^= 0xff
	if offset < int64(len(n.durable)) {
		n.durable[offset] ^= 0xff
	}
	return nil
}

// Files returns the sorted full names of the files in all folders.
func (m *Memory) Files() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names))
}

// SetCapacity sets the disk's size in bytes. It may be below what is in use.
func (m *Memory) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// SetHook replaces the hook; nil removes it.
func (m *Memory) SetHook(hook Hook) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// MakeUnreadable has every read of a file's sector fail, until that file is replaced.
func (m *Memory) MakeUnreadable(name string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[path.Clean(name)]
	n.unreadable = append(n.unreadable, offset/sectorBytes)
}
