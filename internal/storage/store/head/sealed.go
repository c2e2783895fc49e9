package head

import (
	"meterline/internal/points/block"
	"meterline/internal/points/run"
)

// A series' sealed blocks are a list, newest first. A backlog can make it hundreds long, and each step
// is a cache miss. So the blocks are numbered from 1, and every fourth has a shortcut over as many as
// the lowest set bit of its number, with their times. A read then visits few but those that it wants.
//
//	link (4) | number (2) | [shortcut (4) | least time (8) | greatest (8)] | block
const (
	sealedBytes   = linkBytes + 2
	shortcutBytes = linkBytes + 16
	shortcutEvery = 4
)

type sealedRecord []byte

func (r sealedRecord) earlier() ref   { return ref(words.Uint32(r)) }
func (r sealedRecord) number() uint16 { return words.Uint16(r[linkBytes:]) }

// hasShortcut is false for the number 0, at which a very long list starts to count again.
func hasShortcut(number uint16) bool { return number%shortcutEvery == 0 && number != 0 }

func (r sealedRecord) shortcut() (to ref, first, last int64) {
	s := r[sealedBytes:]
	return ref(words.Uint32(s)), int64(words.Uint64(s[linkBytes:])), int64(words.Uint64(s[linkBytes+8:]))
}

func (r sealedRecord) block() block.Block {
	at := sealedBytes
	if hasShortcut(r.number()) {
		at += shortcutBytes
	}
	b, _, err := block.Cut(r[at:])
	if err != nil {
		panic("head: " + err.Error())
	}
	return b
}

// pushSealed adds a block to the list that begins at newest, and returns its new beginning.
func pushSealed(a *arena, newest ref, b block.Block) ref {
	var room [sealedBytes + shortcutBytes]byte
	number := uint16(1)
	if newest != 0 {
		number = sealedRecord(a.at(newest)).number() + 1
	}
	header := words.AppendUint16(words.AppendUint32(room[:0], uint32(newest)), number)
	if hasShortcut(number) {
		first, last := b.Times()
		to := newest
		for passed := uint16(1); passed < number&-number; {
			r := sealedRecord(a.at(to))
			var least, greatest int64
			if n := r.number(); hasShortcut(n) {
				to, least, greatest = r.shortcut()
				passed += n & -n
			} else {
				least, greatest = r.block().Times()
				to, passed = r.earlier(), passed+1
			}
			first, last = min(first, least), max(last, greatest)
		}
		header = words.AppendUint64(words.AppendUint64(words.AppendUint32(header, uint32(to)), uint64(first)), uint64(last))
	}
	at, record := a.alloc(len(header) + len(b))
	copy(record[copy(record, header):], b)
	return at
}

// appendSealed appends the blocks of a list that meet the times from <= t < to, newest first.
func appendSealed(runs []run.Run, a *arena, at ref, series []byte, from, to int64) []run.Run {
	for at != 0 {
		r := sealedRecord(a.at(at))
		if hasShortcut(r.number()) {
			if beyond, first, last := r.shortcut(); first >= to || last < from {
				at = beyond
				continue
			}
		}
		if found := run.OfBlock(series, r.block()); found.First < to && found.Last >= from {
			runs = append(runs, found)
		}
		at = r.earlier()
	}
	return runs
}
