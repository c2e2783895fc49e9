package flow

import (
	"testing"
	"time"
)

func TestALineIsCrowdedOnlyIfLongOldAndMoving(t *testing.T) {
	w, now := Window{width: minWidth}, time.Second
	enter := func(count int) {
		for range count {
			w.Enter(now, &Ticket{Deadline: time.Minute, Wake: func() {}})
		}
	}
	if enter(Few); w.Crowded(now + Late) {
		t.Error("a few are a crowd")
	}
	if enter(1); w.Crowded(now) {
		t.Error("a burst that has only just come is a crowd")
	}
	if w.Crowded(now + Late) {
		t.Error("a burst that may pass is a crowd")
	}
	if w.heardAt = now + MaxPause; !w.Crowded(now + MaxPause + 2*Late) {
		t.Error("many have waited long, and are no crowd")
	}
	if w.Crowded(now + 2*MaxPause + Late) {
		t.Error("an outage is taken for overload")
	}
	w = Window{width: minWidth}
	if enter(8*Few + 1); !w.Crowded(now + Late) {
		t.Error("a flood is given time to pass")
	}
}
