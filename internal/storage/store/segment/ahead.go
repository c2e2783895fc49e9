package segment

// Mapping is a whole file, mapped into memory.
type Mapping struct {
	Bytes []byte
	// Pager, if set, is told of all bytes before they are touched.
	Pager Pager
	// Ahead is about how many bytes a cursor first asks for beyond those that it needs at once. A long read asks for more.
	Ahead int64
}

// Pager brings parts of a file in from the disk.
type Pager interface {
	Cached(from, to int64) bool
	// Want notes bytes that will be read after the next Fetch.
	Want(from, to int64)
	// Fetch reads all that is wanted, of this file and others, at once.
	Fetch()
}

const (
	maxAhead = 4 << 20
	// Reading across a gap of up to maxGap costs a disk less than another operation does.
	maxGap = 8 << 10
)

// wishes joins a cursor's ascending extents into as few as it can.
type wishes struct {
	file     *Mapping
	from, to int64
	bytes    int64
}

// add leaves out an extent that is not in the file, since a table is only checked when it is used.
func (w *wishes) add(from, to int64) {
	if from < 0 || from >= to || to > int64(len(w.file.Bytes)) {
		return
	}
	if w.bytes += to - from; from < w.to || from > w.to+maxGap || w.from == w.to {
		w.send()
		w.from = from
	}
	w.to = to
}

func (w *wishes) send() {
	if w.from < w.to {
		w.file.Pager.Want(w.from, w.to)
	}
	w.from = w.to
}

func (w *wishes) enough() bool { return w.bytes > w.file.Ahead }

// grow doubles the reach of a read that has used up its last.
func (m *Mapping) grow() { m.Ahead = min(max(2*m.Ahead, maxGap), maxAhead) }

// WantTables and then WantPages, each followed by a Fetch, spare the first Next its waits. So all files of a scan wait together.
func (c *Cursor) WantTables() {
	if c.file.Pager != nil {
		c.wantLeaves(c.nextLeaf)
	}
}

// WantPages reads the file, as Next does.
func (c *Cursor) WantPages() {
	c.reading = true
	if c.file.Pager != nil && c.seek() {
		c.wantPages(c.next, false)
	}
	c.reading = false
}

func (c *Cursor) wantLeaves(i int) {
	root, w := &c.index.root, wishes{file: &c.file}
	for ; i < root.len() && !w.enough() && root.before(i, c.sel.Span.End); i++ {
		if root.wanted(i, &c.sel) {
			w.add(root.offset(i), root.offset(i+1))
		}
	}
	w.send()
	c.leavesAhead = i
}

// wantPages asks for the pages from i of the open leaf on, as far as the leaves are at hand.
func (c *Cursor) wantPages(i int, needed bool) {
	root, leaf, w := &c.index.root, c.leaf, wishes{file: &c.file}
	defer w.send()
	all := c.readsAll()
	for next := c.nextLeaf; ; i = 0 {
		for ; i < leaf.len(); i, needed = i+1, false {
			if w.enough() || !leaf.before(i, c.sel.Span.End) {
				return
			}
			if needed || leaf.wanted(i, &c.sel) && (all || !c.mayGoUnread(&leaf, i)) {
				w.add(leaf.offset(i), leaf.offset(i+1))
				c.pagesAhead = leaf.offset(i + 1)
			}
			c.allAhead = all
		}
		for next < c.leavesAhead && !root.wanted(next, &c.sel) {
			next++
		}
		// A fault in a later leaf would be blamed on this one, so it must be in memory.
		if next >= c.leavesAhead || root.extent(next, c.file.Bytes) == nil || !c.file.Pager.Cached(root.offset(next), root.offset(next+1)) {
			return
		}
		var ok bool
		if leaf, ok = parseTable(root.extent(next, c.file.Bytes)); !ok {
			return
		}
		next++
	}
}

// awaitLeaf and awaitPage make sure that what is about to be read has been fetched.
func (c *Cursor) awaitLeaf(i int) {
	if c.file.Pager != nil && i >= c.leavesAhead {
		c.wantLeaves(i)
		c.file.Pager.Fetch()
	}
}

func (c *Cursor) awaitPage(i int) {
	switch {
	case c.file.Pager == nil:
	case c.isKept, !c.allAhead && !c.readsAll() && c.mayGoUnread(&c.leaf, i):
		c.afterAll().fetch(c, c.leaf.offset(i), c.leaf.offset(i+1))
	case c.leaf.offset(i) >= c.pagesAhead || !c.allAhead && c.mayGoUnread(&c.leaf, i):
		c.wantPages(i, true)
		c.file.Pager.Fetch()
		c.file.grow()
	}
}

// readsAll reports whether pages are fetched though they have notes. A digest that has had to read most of those will read the rest too.
func (c *Cursor) readsAll() bool {
	return !c.HoursFirst && !c.FiguresFirst || c.readAfterAll > 2 && 2*c.readAfterAll > c.leftUnread
}

// sequel fetches the pages that are read though they have notes. While those follow each other, as in a series that its figures do not serve, it reads ever further ahead.
type sequel struct{ from, to, ahead int64 }

const maxSequel = 256 << 10

func (c *Cursor) afterAll() *sequel {
	if c.sequel == nil {
		c.sequel = new(sequel)
	}
	return c.sequel
}

func (s *sequel) fetch(c *Cursor, from, to int64) {
	if from >= s.from && to <= s.to {
		return
	}
	if follows := s.from <= from && from <= s.to; !follows {
		*s = sequel{from: from}
	} else if s.ahead = min(2*s.ahead, maxSequel); s.ahead == 0 && from-s.from > to-from {
		s.ahead = maxGap // from the third page on
	}
	s.to = max(to, min(to+s.ahead, c.index.root.extra(c.index.root.len())))
	w := wishes{file: &c.file}
	w.add(from, s.to)
	w.send()
	c.file.Pager.Fetch()
}
