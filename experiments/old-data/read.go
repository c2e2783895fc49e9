//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// A modest cloud disk, and the most that it takes in one operation.
const cappedReads, cappedBytes, readBytes = 3000, 125e6, 128 << 10

// countingDisk counts the bytes written, and the stretches of pages that had to come from the disk.
type countingDisk struct {
	*vfs.Dir
	written, reads, bytes int64
}

type countingFile struct {
	vfs.File
	vfs.Paged
	disk *countingDisk
}

func (d *countingDisk) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countingFile{file, file.(vfs.Paged), d}, nil
}

func (d *countingDisk) Open(name string) (vfs.File, error)   { return d.wrap(d.Dir.Open(name)) }
func (d *countingDisk) Create(name string) (vfs.File, error) { return d.wrap(d.Dir.Create(name)) }

func (f countingFile) WriteAt(b []byte, at int64) (int, error) {
	f.disk.written += int64(len(b))
	return f.File.WriteAt(b, at)
}

func (f countingFile) Request(from, to int64) {
	const page = 4 << 10
	run := int64(0)
	for at := from &^ (page - 1); at < to; at += page {
		if f.Cached(at, min(at+page, to)) {
			run = 0
			continue
		}
		if run%readBytes == 0 {
			f.disk.reads++
		}
		run, f.disk.bytes = run+page, f.disk.bytes+page
	}
	f.Paged.Request(from, to)
}

// capped returns the time that n queries' mean reads would take of the modest disk.
func (d *countingDisk) capped(n int) time.Duration {
	return time.Duration(max(float64(d.reads)/cappedReads, float64(d.bytes)/cappedBytes) / float64(n) * float64(time.Second))
}

type query struct {
	name string
	pick func(*rand.Rand) keys.Selection
}

func queries() []query {
	const day = 24 * time.Hour
	old := func(rng *rand.Rand) time.Time {
		return present.Add(-time.Duration(20*24+rng.IntN((*days-21)*24)) * time.Hour)
	}
	meter := func(rng *rand.Rand) keys.Span { return keys.Meter("1", meterName(rng.IntN(*feederSize))) }
	feeder := keys.Feeders("1", "1")
	from := func(span keys.Span, start time.Time, length time.Duration) keys.Selection {
		return keys.Selection{Span: span, From: start.UnixNano(), To: start.Add(length).UnixNano()}
	}
	return []query{
		{"feeder, an old hour", func(rng *rand.Rand) keys.Selection { return from(feeder, old(rng), time.Hour) }},
		{"the same from half past", func(rng *rand.Rand) keys.Selection { return from(feeder, old(rng).Add(time.Hour/2), time.Hour) }},
		{"feeder, hour of today", func(rng *rand.Rand) keys.Selection {
			return from(feeder, present.Add(-time.Duration(1+rng.IntN(23))*time.Hour), time.Hour)
		}},
		{"feeder, an old day", func(rng *rand.Rand) keys.Selection { return from(feeder, old(rng), day) }},
		{"meter, 90 days", func(rng *rand.Rand) keys.Selection { return from(meter(rng), present.Add(-90*day), 90*day) }},
		{"meter, an old day", func(rng *rand.Rand) keys.Selection { return from(meter(rng), old(rng), day) }},
	}
}

func (s *subject) ask(q query) {
	const n = 15
	rng := rand.New(rand.NewPCG(1, 1))
	var cold, warm []time.Duration
	sent := 0
	s.disk.reads, s.disk.bytes = 0, 0
	for range n {
		sel := q.pick(rng)
		s.evict()
		for i := range 4 {
			start := time.Now()
			if bytes := s.scan(sel, nil); i == 0 {
				cold, sent = append(cold, time.Since(start)), sent+bytes
			} else {
				warm = append(warm, time.Since(start))
			}
		}
	}
	slices.Sort(cold)
	slices.Sort(warm)
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	fmt.Printf("%-24s %-14s %5d reads %6d KB read %5d KB sent; capped %6.1f ms, cold %6.2f, warm %6.2f\n",
		q.name, s.name, s.disk.reads/n, s.disk.bytes/n/1000, sent/n/1000, ms(s.disk.capped(n)), ms(cold[n/2]), ms(warm[len(warm)/2]))
}

// scan begins anew for each reply, as a node does.
func (s *subject) scan(sel keys.Selection, use func(store.Piece)) (bytes int) {
	for !sel.Span.Empty() {
		sc, limit := check(s.engine.Store(1).Scan(sel)), bytes+protocol.MaxReplyBytes
		for bytes < limit && !sel.Span.Empty() {
			piece := check(sc.Next())
			for _, part := range piece.Parts {
				bytes += len(part)
			}
			if sel.Span.Start = piece.Covered.End; use != nil {
				use(piece)
			}
			sc.Unpaused()
		}
		sc.Close()
	}
	return bytes
}

// copyOut reads everything, as the source of a repair does.
func (s *subject) copyOut() {
	s.evict()
	s.disk.reads, s.disk.bytes = 0, 0
	cpu := threadCPU(func() { s.scan(keys.All(keys.Everything), nil) })
	fmt.Printf("source %-14s %.0f MB a second capped, %.2f ns of CPU a point\n",
		s.name, float64(s.engine.DiskBytes())/1e6/s.disk.capped(1).Seconds(), float64(cpu)/float64(points))
}

// refill makes a new keeper in s's order from source. Its CPU includes the source's.
func (s *subject) refill(source *subject, dir string) {
	fresh := &subject{name: s.name, order: s.order, options: s.options, dir: dir}
	fresh.create()
	target := fresh.engine.Store(1)
	target.Skip(source.engine.Store(1).Status().Through, keys.Everything)
	fresh.describe("repair", threadCPU(func() {
		filler := target.Fill(target.Status().Holes[0])
		source.scan(keys.All(keys.Everything), func(piece store.Piece) { must(filler.Add(slices.Concat(piece.Parts...), piece.Covered)) })
		must(filler.Close())
		fresh.rest()
	}))
	must(fresh.engine.Close())
	must(fresh.disk.Close())
	must(os.RemoveAll(dir))
}

// evict drops this subject's own files from the page cache, which needs them unmapped.
func (s *subject) evict() {
	must(s.engine.Close())
	s.engine = check(store.Open(s.disk, storeDir, s.options))
	for _, name := range s.files() {
		file := check(os.Open(name))
		must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(file.Close())
	}
}
