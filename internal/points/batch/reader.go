package batch

import "sync"

// Reader steps through a batch one series at a time. It is one pointer, because
// a `for r := b.Reader(); r.Next();` loop copies it on every turn. Use only one copy.
type Reader struct{ parser *parser }

var parsers = sync.Pool{New: func() any { return new(parser) }}

func (b Batch) parser() *parser {
	p := parsers.Get().(*parser)
	p.start(b)
	return p
}

func (r *parser) release() {
	r.data = nil
	parsers.Put(r)
}

// Reader returns a Reader placed before the first series.
func (b Batch) Reader() Reader { return Reader{b.parser()} }

// Next moves to the next series, and returns false at the end.
func (r *Reader) Next() bool { return r.parser != nil && r.parser.next() || r.finish() }

func (r *Reader) finish() bool {
	if r.parser != nil {
		r.parser.release()
		r.parser = nil
	}
	return false
}

// Series returns the current series key. Any call of Next, even the last, ends its life.
func (r *Reader) Series() []byte { return r.parser.series() }

// Points returns the current series' points in time order, valid as long as Series.
func (r *Reader) Points() ([]int64, []float64) { return r.parser.points() }
