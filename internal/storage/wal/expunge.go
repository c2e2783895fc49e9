package wal

// End returns the position after all changes so far.
func (l *Log) End() int64 { return l.end() }

// Start returns the position at which the oldest file begins.
func (l *Log) Start() int64 {
	s := l.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.segments) == 0 {
		return s.synced
	}
	return s.segments[0].start
}

// Expunge has Maintain free every file that begins below a position, whatever that
// costs, so that the entries dropped by then leave the disk. It is done when Start has reached that position.
func (l *Log) Expunge(position int64) {
	l.stream.expunged.Store(max(position, l.stream.expunged.Load()))
}

// closeExpunged makes an idle log write something, since only that begins a new file.
func (l *Log) closeExpunged() {
	if position := l.stream.expunged.Load(); l.keep < position && l.Unsynced() == 0 {
		if _, closed := l.stream.boundaryAfter(position - 1); !closed {
			l.write(&record{typ: recordKeep, keep: l.keep})
		}
	}
}
