package scan

import "meterline/internal/points/keys"

// Peek reads one range's part of a span with no read check, and gives up at any trouble. What it finds is only a guess.
type Peek struct{ leg leg }

// NewPeek is for a span that is likely to fit one small frame.
func (e *Group) NewPeek(span keys.Span) *Peek {
	return &Peek{leg{env: e, selection: keys.All(span), start: span.Start, brief: true, unchecked: true}}
}

// Step reports whether it has ended.
func (p *Peek) Step() (ended bool) {
	l := &p.leg
	_, err := l.step()
	return err != nil || len(l.frames) > 0 || l.fetched() || len(l.complaints) > 0
}

// Series yields the key of each block that it has found.
func (p *Peek) Series(yield func([]byte) bool) {
	for i := range p.leg.frames {
		for found := p.leg.frames[i].blocks(); found.next(); {
			if !yield(found.Series) {
				return
			}
		}
	}
}

// Close ends its calls and gives back its frames.
func (p *Peek) Close() { p.leg.reset() }
