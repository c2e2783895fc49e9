package wal

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

var seeds = flag.Uint64("seeds", 40, "how many seeded runs TestRandomOperations makes")

// TestRandomOperations compares the log with a plain model. Before every call
// that changes the disk, also those of Open, it cuts the power of a copy of the
// disk and checks what that copy recovers.
func TestRandomOperations(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprintf("seed%d", seed), func(t *testing.T) {
			t.Parallel()
			r := newRun(t, seed)
			for range 600 {
				r.step()
			}
			r.heal()
		})
	}
}

type run struct {
	t       *testing.T
	rng     *rand.Rand
	options Options
	disk    *vfs.Memory
	log     *Log

	now       plainLog
	tickets   []plainLog // the state at each ticket since Open
	synced    uint64
	past      []plainLog // the state at every Seal ever
	corrupted bool       // until the next Open returns
	failure   error      // for some coming disk call
}

func newRun(t *testing.T, seed uint64) *run {
	rng := rand.New(rand.NewPCG(seed, 0))
	r := &run{t: t, rng: rng, disk: vfs.NewMemory(), tickets: []plainLog{{}}, past: []plainLog{{}}}
	r.options = Options{
		SegmentBytes: 64 << rng.IntN(6),
		CacheBytes:   1 << rng.IntN(14),
		RelogBytes:   16 << rng.IntN(8),
		PadBytes:     []int64{-1, 600, 4000}[rng.IntN(3)],
		BlockBytes:   16 << (seed % 5),
		Reserves:     int(seed % 3),
	}
	r.disk.SetHook(r.beforeDiskCall)
	r.reopen()
	return r
}

func (r *run) beforeDiskCall(op vfs.Op, _ string) (err error) {
	if !op.Mutates() {
		return nil
	}
	r.checkPowerLoss()
	if r.rng.IntN(3) == 0 {
		err, r.failure = r.failure, nil
	}
	return err
}

func (r *run) checkPowerLoss() {
	twin := r.disk.Clone()
	twin.Crash(r.rng)
	r.checkRecovered(open(r.t, twin, r.options))
}

func (r *run) checkRecovered(l *Log) plainLog {
	got := readBack(r.t, l)
	switch {
	case r.corrupted:
		if !slices.ContainsFunc(r.past, got.within) {
			r.t.Fatalf("after corruption, recovered a state that never was: %v", got)
		}
	case l.Damaged():
		r.t.Fatal("a crash was taken for damage")
	case !slices.ContainsFunc(r.tickets[r.synced:], got.equal):
		r.t.Fatalf("recovered %v, want one of %v", got, r.tickets[r.synced:])
	}
	return got
}

func (r *run) reopen() {
	l, err := Open(r.disk, testDir, r.options)
	for errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) { // r.failure struck.
		l, err = Open(r.disk, testDir, r.options)
	}
	must(r.t, err)
	r.log, r.now = l, r.checkRecovered(l)
	r.tickets, r.synced = []plainLog{maps.Clone(r.now)}, 0
}

func (r *run) step() {
	switch n := r.rng.IntN(200); {
	case n < 100:
		r.change()
	case n < 115:
		r.read()
	case n < 135:
		r.log.Maintain(relogAtOnce)
	case n < 160:
		r.seal()
	case n < 180:
		r.seal()
		r.sync()
	case n < 190:
		if err := r.log.Clean(); !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
			must(r.t, err)
		}
	case n < 195:
		r.failure = []error{syscall.ENOSPC, syscall.EIO}[r.rng.IntN(2)]
	case n < 197:
		r.fillDisk()
	case n < 199:
		r.restart()
	default:
		r.corrupt()
	}
}

func (r *run) bytes(most int) []byte {
	b := make([]byte, r.rng.IntN(most))
	for i := range b {
		b[i] = byte(r.rng.Uint32())
	}
	return b
}

// change picks the higher groups rarely, so that their records grow old.
func (r *run) change() {
	id := cluster.RangeID(1 + min(r.rng.IntN(6), r.rng.IntN(6)))
	g, p := r.log.Group(id), r.now[id]
	switch n := r.rng.IntN(20); {
	case n < 12:
		kept := len(p.entries)
		if n == 0 {
			kept = r.rng.IntN(kept + 1)
		}
		p.entries = slices.Clone(p.entries[:kept])
		for range 1 + r.rng.IntN(3) {
			last := p.last()
			p.entries = append(p.entries, Entry{last.Term + r.rng.Uint64N(2), last.Index + 1, uint8(r.rng.IntN(3)), r.bytes(60)})
		}
		g.Append(slices.Clone(p.entries[kept:]))
	case n < 14:
		p.hard = HardState{p.hard.Term + 1, r.rng.Uint64(), p.base.Index}
		g.SetHardState(p.hard)
	case n < 15:
		p.meta = append(r.bytes(20), 1)
		g.SetMeta(p.meta)
	case n < 19:
		dropped := r.rng.IntN(len(p.entries) + 1)
		p.base = plainGroup{base: p.base, entries: p.entries[:dropped]}.last()
		p.entries, p.snapshot = p.entries[dropped:], r.bytes(100)
		g.Trim(p.base, p.snapshot)
	default:
		p.base = cluster.Position{Term: p.base.Term, Index: r.rng.Uint64N(p.last().Index + 5)}
		p.entries, p.snapshot = nil, r.bytes(100)
		g.Reset(p.base, p.snapshot)
	}
	r.now[id] = p
}

func (r *run) read() {
	if got := readBack(r.t, r.log); !got.equal(r.now) {
		r.t.Fatalf("log holds %v, want %v", got, r.now)
	}
	for _, g := range r.log.Groups() {
		want := r.now[g.ID()].entries
		if len(want) == 0 {
			continue
		}
		want = want[r.rng.IntN(len(want)):]
		want = want[:1+r.rng.IntN(len(want))]
		limit := r.rng.IntN(300)
		got, err := g.Entries(want[0].Index, want[0].Index+uint64(len(want)), limit)
		must(r.t, err)
		for i, e := range want {
			if limit -= len(e.Data); limit < 0 {
				want = want[:max(i, 1)]
				break
			}
		}
		if !sameEntries(got, want) {
			r.t.Fatalf("Entries returned %v, want %v", got, want)
		}
	}
}

func (r *run) seal() {
	switch ticket := int(r.log.Seal()); {
	case ticket == len(r.tickets):
		state := maps.Clone(r.now)
		r.tickets, r.past = append(r.tickets, state), append(r.past, state)
	case ticket != len(r.tickets)-1 || !r.now.equal(r.tickets[ticket]):
		r.t.Fatalf("Seal returned ticket %d after %d", ticket, len(r.tickets)-1)
	}
}

func (r *run) sync() {
	r.log.Submit()
	ticket, err := r.log.Sync()
	if ticket < r.synced || err == nil && int(ticket) != len(r.tickets)-1 {
		r.t.Fatalf("Sync returned ticket %d; %d was synced and %d sealed", ticket, r.synced, len(r.tickets)-1)
	}
	r.synced = ticket
	switch {
	case errors.Is(err, syscall.EIO):
		if _, err := r.log.Sync(); !errors.Is(err, syscall.EIO) {
			r.t.Fatalf("Sync after a final error returned %v", err)
		}
		r.restart()
	case !errors.Is(err, syscall.ENOSPC):
		must(r.t, err)
	}
}

func (r *run) fillDisk() {
	if err := r.log.Stock(); !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
		must(r.t, err)
	}
	r.disk.SetCapacity(r.log.DiskBytes() + r.rng.Int64N(200))
	for range 4 {
		r.change()
		r.log.Maintain(relogAtOnce)
		r.seal()
		r.sync()
	}
	r.disk.SetCapacity(1 << 30)
}

func (r *run) restart() {
	switch r.rng.IntN(3) {
	case 0:
		must(r.t, r.log.Close())
	case 1:
		r.disk.Kill()
	default:
		r.disk.Crash(r.rng)
	}
	r.reopen()
	r.checkPowerLoss() // What Open reported must be durable.
}

// heal ends the faults and requires everything to become durable.
func (r *run) heal() {
	r.failure = nil
	r.seal()
	r.sync()
	r.read()
	if r.log.Unsynced() != 0 {
		r.t.Fatalf("%d bytes are unsynced", r.log.Unsynced())
	}
	r.checkPowerLoss()
}

// corrupt harms a cleanly closed log, which then may lose nothing unnoticed.
func (r *run) corrupt() {
	r.change()
	r.heal()
	must(r.t, r.log.Close())
	before, files := r.now, slices.DeleteFunc(r.disk.Files(), func(name string) bool { return path.Ext(name) != segmentSuffix })
	r.corrupted = true
	for range 1 + r.rng.IntN(2) {
		// The newest file stays, as does the closing mark that ends its contents.
		i := r.rng.IntN(len(files))
		data, err := vfs.ReadFile(r.disk, files[i])
		must(r.t, err)
		if i < len(files)-1 && r.rng.IntN(4) == 0 {
			must(r.t, r.disk.Remove(files[i]))
			files = slices.Delete(files, i, i+1)
			continue
		}
		size := int64(len(data))
		if s := r.log.stream; i == len(files)-1 {
			size = s.synced - s.segments[len(s.segments)-1].start
		}
		if size > 0 {
			must(r.t, r.disk.Corrupt(files[i], r.rng.Int64N(size)))
		}
	}
	r.reopen()
	if !r.now.equal(before) && !r.log.Damaged() {
		r.t.Fatalf("lost data without reporting damage: %v became %v", before, r.now)
	}
	r.heal()
	r.corrupted = false
	r.checkPowerLoss() // The damage is reported no more, and no lost group returns.
}
