package store

import (
	"slices"

	"meterline/internal/storage/vfs"
)

// Waiter runs wait, which blocks on the disk. It lets a caller give up what others need meanwhile.
type Waiter func(wait func())

// fetcher gathers the reads that a reader's cursors are about to need, and issues them together.
type fetcher struct {
	waiter  Waiter // may be nil
	watch   *readWatch
	missing []stretch
}

type stretch struct {
	file     vfs.Paged
	from, to int64
}

// watchedBytes is the most that counts as one read, so that a long one passes for no hang.
const watchedBytes = 1 << 20

func (f *fetcher) inSteps(s stretch, read func(from, to int64)) {
	for from := s.from; from < s.to; from += watchedBytes {
		f.watch.run(func() { read(from, min(from+watchedBytes, s.to)) })
	}
}

// await leaves any error to the read that follows.
func (f *fetcher) await(s stretch) { f.inSteps(s, func(from, to int64) { s.file.Await(from, to) }) }

// maxRequests bounds one reader's share of the disk's queue, in which the log's syncs wait too.
const maxRequests = 24

func (f *fetcher) aside(wait func()) {
	if f.waiter == nil {
		wait()
	} else {
		f.waiter(wait)
	}
}

// maxWaits bounds the times that a reader steps aside for the same bytes.
const maxWaits = 2

// fetch allows for memory so short that pages go again while the reader waits to get its core back. To fault them in would
// take one read for each page, and stop a thread that Go takes to be running. In the end it keeps the core while it reads.
func (f *fetcher) fetch() {
	for waits := 0; len(f.missing) > 0 && waits < maxWaits; waits++ {
		f.aside(f.read)
		f.missing = slices.DeleteFunc(f.missing, func(s stretch) bool { return f.waiter == nil || s.file.Cached(s.from, s.to) })
	}
	f.read()
	f.missing = emptied(f.missing)
}

func (f *fetcher) read() {
	for i, s := range f.missing {
		f.inSteps(s, s.file.Request)
		if i >= maxRequests {
			f.await(f.missing[i-maxRequests])
		}
	}
	for _, s := range f.missing[max(len(f.missing)-maxRequests, 0):] {
		f.await(s)
	}
}

// pager is the segment.Pager of one file.
type pager struct {
	*fetcher
	vfs.Paged
}

func (p *pager) Want(from, to int64) {
	if !p.Cached(from, to) {
		p.missing = append(p.missing, stretch{p.Paged, from, to})
	}
}

func (p *pager) Fetch() { p.fetch() }
