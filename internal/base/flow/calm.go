package flow

import "time"

// A write may take seconds, and many calls. A window that went only by the ends of such work would take
// any slowness for silence, and need many seconds to open after an overload. So it also hears how each call has fared.

// calm is what a Window has heard in that way.
type calm struct {
	// promptUntil and loadedUntil are a while after the latest call that was prompt, and that was not.
	promptUntil, loadedUntil time.Duration
	// easyWidth is that at which the window last had no line and no sign of load.
	easyWidth float64
	// wideningUntil is a while after it last gained a whole place, unless it has narrowed since.
	wideningUntil time.Duration
}

// Sound notes the answer to one call, or its refusal, and whether load held it up.
// After a second with no such load the window is as wide as it was before.
func (w *Window) Sound(now time.Duration, loaded bool) {
	if loaded {
		w.loadedUntil, w.promptUntil = now+Memory, 0
	}
	if now < w.loadedUntil {
		return
	}
	if w.promptUntil = now + MaxPause; w.width < w.easyWidth {
		// The calm may be only for the narrowing, so each try is half as bold until the line has gone.
		w.width, w.easyWidth = w.easyWidth, w.easyWidth/2
		w.usual, w.lateShare = min(w.usual, MaxPause), 0
		w.Advance(now)
	}
	if w.waiting == 0 {
		w.easyWidth = w.width
	}
}

func (c *calm) isCalm(now time.Duration) bool { return now < c.promptUntil }

// isOpening reports whether the line will soon move faster than it has. Only a window that hears of calls can tell.
func (c *calm) isOpening(now time.Duration) bool {
	return c.isCalm(now) || c.loadedUntil != 0 && now < c.wideningUntil
}

// hasRoomBeside reports whether a full window lets a ticket pass those of other lanes, which may be waiting for a stuck range.
// They may if calls are prompt, or if none is answered at all.
func (w *Window) hasRoomBeside(now time.Duration, t *Ticket) bool {
	l := t.lane
	return (w.isCalm(now) || t.Stage == Owed && w.Silent(now)) && l.waiting() == 0 && float64(l.held) < w.width && float64(w.out.size) < 2*w.width
}
