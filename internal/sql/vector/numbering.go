package vector

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"meterline/internal/sql/value"
)

// Numbering gives each distinct row of some keys a number, counting from 0 as they first come. NULL is a value like any other.
//
// It takes one key at a time, and numbers the pairs of that key and the number that the earlier keys have had. So a key that
// is constant in a batch costs one look-up. Texts go first, since those are the likeliest to be constant.
type Numbering struct {
	levels []level
	// numbers and before are what the last two levels have given.
	numbers, before, words Vector
	key                    []byte
}

// Missing is the number of a row that Find does not know.
const Missing = -1

type level struct {
	column int
	of     value.Type
	pairs
	// texts numbers the values that are no words, which take textBytes.
	texts     map[string]int64
	textBytes int
}

// NewNumbering takes the types of the keys.
func NewNumbering(types []value.Type) *Numbering {
	n := new(Numbering)
	for _, texts := range []bool{true, false} {
		for i, t := range types {
			if (FormOf(t) == Texts) == texts {
				n.levels = append(n.levels, level{column: i, of: t})
			}
		}
	}
	return n
}

// Len returns how many numbers it has given. With no keys there is always one.
func (n *Numbering) Len() int {
	if len(n.levels) == 0 {
		return 1
	}
	return len(n.levels[len(n.levels)-1].entries)
}

// Bytes estimates its memory.
func (n *Numbering) Bytes() (bytes int) {
	for i := range n.levels {
		bytes += 16*cap(n.levels[i].entries) + 4*cap(n.levels[i].slots) + n.levels[i].textBytes
	}
	return bytes
}

// Reset forgets all rows. It keeps the memory that as many would need again.
func (n *Numbering) Reset() {
	for i := range n.levels {
		l := &n.levels[i]
		if len(l.slots) > 16*len(l.entries) {
			l.pairs = pairs{}
		}
		clear(l.slots)
		l.entries, l.texts, l.textBytes = l.entries[:0], nil, 0
	}
}

// Number returns the numbers of so many rows, which are valid until it is next used.
func (n *Numbering) Number(keys []*Vector, rows int) *Vector { return n.look(keys, rows, true) }

// Find is Number, but gives no new ones.
func (n *Numbering) Find(keys []*Vector, rows int) *Vector { return n.look(keys, rows, false) }

func (n *Numbering) look(keys []*Vector, rows int, add bool) *Vector {
	n.numbers.Set(Words, value.Value{})
	for i := range n.levels {
		l := &n.levels[i]
		key := keys[l.column]
		n.before, n.numbers = n.numbers, n.before
		count := rows
		if n.numbers.Constant = key.Constant && n.before.Constant; n.numbers.Constant {
			count = 1
		}
		n.numbers.Words = Sized(n.numbers.Words, count)
		words := n.wordsOf(l, key, add)
		if len(key.Nulls) > 0 {
			n.markNulls(key, count)
		}
		l.number(n.numbers.Words, n.before.Words, words, add)
	}
	return &n.numbers
}

// markNulls gives the rows whose key is NULL an earlier number that no other has.
func (n *Numbering) markNulls(key *Vector, rows int) {
	if n.before.Constant {
		n.before.Fill(Words, n.before.At(0), rows)
	}
	for row := range n.before.Words {
		if key.IsNull(row) {
			n.before.Words[row] += 1 << 40
		}
	}
}

// wordsOf returns a word for each of a key's entries, which is the same just where those are not distinct.
func (n *Numbering) wordsOf(l *level, key *Vector, add bool) []int64 {
	if key.Form == Words && len(key.Nulls) == 0 && !l.of.IsFloat() {
		return key.Words
	}
	n.words.Words = Sized(n.words.Words, key.entries())
	words := n.words.Words
	for i := range words {
		switch {
		case len(key.Nulls) > 0 && key.Nulls[i]:
			words[i] = 0
		case key.Form == Texts && i > 0 && key.Texts[i] == key.Texts[i-1] && !key.IsNull(i-1):
			words[i] = words[i-1]
		case key.Form == Texts:
			words[i] = l.wordOf(key.Texts[i], add)
		case key.Form == Values:
			n.key = l.of.AppendKey(n.key[:0], key.Values[i])
			words[i] = l.wordOf(string(n.key), add)
		case !l.of.IsFloat():
			words[i] = key.Words[i]
		case math.IsNaN(Floats(key.Words)[i]):
			Floats(words)[i] = math.NaN()
		default:
			Floats(words)[i] = Floats(key.Words)[i] + 0 // which makes 0 of -0
		}
	}
	return words
}

func (l *level) wordOf(text string, add bool) int64 {
	const entryBytes = 48
	word, known := l.texts[text]
	if known {
		return word
	} else if !add {
		return Missing
	}
	if l.texts == nil {
		l.texts = map[string]int64{}
	}
	word = int64(len(l.texts))
	l.texts[text], l.textBytes = word, l.textBytes+entryBytes+len(text)
	return word
}

type pair struct{ before, word int64 }

// pairs is a hash table with open addressing.
type pairs struct {
	entries []pair
	// A slot has a place in entries, plus one. At most half are used.
	slots []int32
}

// seeds keeps a statement from choosing keys that collide.
var seeds = [2]uint64{rand.Uint64(), rand.Uint64()}

func (p *pairs) slotOf(key pair) *int32 {
	high, low := bits.Mul64(uint64(key.before)^seeds[0], uint64(key.word)^seeds[1])
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	for at := high ^ low; ; at++ {
		if slot := &p.slots[at&uint64(len(p.slots)-1)]; *slot == 0 || p.entries[*slot-1] == key {
			return slot
		}
	}
}

func (p *pairs) find(key pair, add bool) int {
	if 2*len(p.entries) >= len(p.slots) {
		p.slots = make([]int32, max(2*len(p.slots), 16))
		for i, entry := range p.entries {
			*p.slotOf(entry) = int32(i + 1)
		}
	}
	slot := p.slotOf(key)
	if *slot == 0 && add {
		p.entries = append(p.entries, key)
		*slot = int32(len(p.entries))
	}
	return int(*slot) - 1
}

// number takes lists that have an item for each row, or one for all. Series mostly have the same times,
// so it first tries the entry that follows the last row's, and that entry itself.
func (p *pairs) number(numbers, before, words []int64, add bool) {
	maskOf := func(list []int64) int { return -min(len(list)-1, 1) }
	last, beforeMask, wordMask := Missing, maskOf(before), maskOf(words)
	for row := range numbers {
		key := pair{before[row&beforeMask], words[row&wordMask]}
		if next := last + 1; next < len(p.entries) && p.entries[next] == key {
			last = next
		} else if last == Missing || p.entries[last] != key {
			last = p.find(key, add)
		}
		numbers[row] = int64(last)
	}
}

// Firsts appends the rows that were the first with their numbers, given how many had been given before.
func Firsts(rows []int32, numbers *Vector, known int) []int32 {
	for row, number := range numbers.Words {
		if int(number) == known {
			rows, known = append(rows, int32(row)), known+1
		}
	}
	return rows
}

// Lists has the rows of each number, in order.
type Lists struct {
	starts, rows []int32
}

// NewLists takes each row's number, which is Missing or below some count.
func NewLists(numbers []int32, count int) Lists {
	l := Lists{starts: make([]int32, count+1)}
	for _, number := range numbers {
		if number != Missing {
			l.starts[number]++
		}
	}
	for i := range count {
		l.starts[i+1] += l.starts[i]
	}
	l.rows = make([]int32, l.starts[count])
	for row, number := range slices.Backward(numbers) {
		if number != Missing {
			l.starts[number]--
			l.rows[l.starts[number]] = int32(row)
		}
	}
	return l
}

// Of returns the rows of a number, which may be Missing.
func (l *Lists) Of(number int64) []int32 {
	if number == Missing {
		return nil
	}
	return l.rows[l.starts[number]:l.starts[number+1]]
}
