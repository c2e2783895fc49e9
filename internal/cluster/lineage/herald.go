package lineage

import "time"

// tellFor is how long marks carry their branches after a sign that someone may lack them.
const tellFor = 2 * time.Second

// Herald keeps marks short while all who talk to each other are on one branch.
type Herald struct {
	head  uint64
	until time.Duration
}

// Mark returns what to send with a message.
func (h *Herald) Mark(now time.Duration, l Line) Mark {
	mark := l.Mark()
	if mark.Head != h.head {
		h.head, h.until = mark.Head, now+tellFor
	}
	if now >= h.until {
		mark.Branches = nil
	}
	return mark
}

// Tell has the marks of this moment carry their branches, for a message that will not soon be repeated.
func (h *Herald) Tell(now time.Duration) { h.until = max(h.until, now+1) }

// Judge is Line.Judge for the mark of a message. After Unknown, the caller drops the
// message and sends any other, whose mark makes the sender tell its branches.
func (h *Herald) Judge(now time.Duration, l Line, m Mark) Verdict {
	if m.Head == l.Head() {
		return Kin
	}
	h.until = now + tellFor
	return l.Judge(m)
}
