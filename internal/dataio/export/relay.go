package export

import (
	"bytes"
	"io"
)

// Relay copies an answer that another program is writing. If that breaks off, out has received nothing, or something that readers reject.
func Relay(out io.Writer, format Format, answer io.Reader) error {
	r := relay{out: out, format: format, columns: 1}
	_, err := io.Copy(&r, answer)
	if err == nil {
		_, err = out.Write(r.held)
	} else if r.passed > 0 {
		_, _ = out.Write(r.failure(err)) // the caller already has an error to report
	}
	return err
}

// relay passes an answer on only as far as it could be made to fail.
type relay struct {
	out    io.Writer
	format Format
	passed int
	held   []byte
	// In CSV, quoted says that held ends inside quotes.
	quoted  bool
	columns int
}

func (r *relay) Write(more []byte) (int, error) {
	n := 0
	if r.format.Binary() {
		// A stream that ends between two messages passes for whole, and their lengths are multiples of eight.
		n = max((r.passed+len(r.held)+len(more))&^7-1-r.passed, 0)
	} else if end := r.wholeRows(more); end > 0 {
		n = len(r.held) + end
	}
	if r.held = append(r.held, more...); n == 0 {
		return len(more), nil
	}
	_, err := r.out.Write(r.held[:n])
	r.passed, r.held = r.passed+n, append(r.held[:0], r.held[n:]...)
	return len(more), err
}

// wholeRows returns where the last row ends in the next text.
func (r *relay) wholeRows(text []byte) (end int) {
	for i, c := range text {
		switch {
		case c == '"' && r.format == CSV:
			r.quoted = !r.quoted
		case r.quoted:
		case c == '\n':
			end = i + 1
		case c == ',' && r.passed+end == 0:
			r.columns++
		}
	}
	return end
}

func (r *relay) failure(reason error) []byte {
	switch {
	case r.format.Binary():
		return nil
	case r.quoted && bytes.HasPrefix(r.held, []byte(`"`+cutShort)) && bytes.HasSuffix(r.held, []byte("\n")):
		return r.held // the writer's own ending, which knows the reason better
	}
	return failedText(r.format, reason, r.columns)
}
