package gather

import (
	"strconv"
	"testing"
	"time"

	"meterline/internal/wire/protocol"
)

// watch is a courier's standings of nine gatherers.
type watch struct {
	standings
	now time.Duration
	// others is what those say that are not short of time.
	others protocol.Shortage
}

// hear has the first few say for some time that they are short of it, and returns how many then rest.
func (w *watch) hear(short int, length time.Duration) (resting int) {
	for end := w.now + length; w.now < end; {
		w.now, resting = w.now+protocol.MaxWavePace, 0
		for i := range 9 {
			if addr := strconv.Itoa(i); !w.passesOver(w.now, addr) {
				w.note(w.now, addr, map[bool]protocol.Shortage{true: protocol.FullCores, false: w.others}[i < short])
			} else {
				resting++
			}
		}
	}
	return resting
}

func TestGatherersRestOnlyWhileFewAreShortOfTime(t *testing.T) {
	for short, want := range map[int]int{0: 0, 1: 1, 3: 3, 4: 0, 9: 0} {
		if got := new(watch).hear(short, 3*time.Second); got != want {
			t.Errorf("with %d of nine short of time, %d rest", short, got)
		}
	}
}

func TestNoGathererRestsWhileTheOthersAreBusy(t *testing.T) {
	if w := (watch{others: protocol.BusyCores}); w.hear(1, 3*time.Second) > 0 {
		t.Error("one rests")
	}
}

func TestOneFrameEarnsNoRest(t *testing.T) {
	var w watch
	for range 10 {
		if w.hear(1, protocol.MaxWavePace); w.hear(0, protocol.MaxWavePace) > 0 {
			t.Fatal("a gatherer rests")
		}
	}
}

func TestAGathererThatStaysShortIsTriedEverLessOften(t *testing.T) {
	var w watch
	tries := 0
	for w.now < 10*time.Minute {
		tries += 1 - w.hear(1, protocol.MaxWavePace)
	}
	if tries > 15 {
		t.Errorf("it was called at %d beats", tries)
	}
	if w.hear(0, longestRest+time.Second) > 0 {
		t.Error("it rests though it has long had time")
	}
}

func TestANodeIsShortOfTimeOnlyIfThatLasts(t *testing.T) {
	for name, c := range map[string]struct {
		idle  []float64
		stall []time.Duration
		want  protocol.Shortage
	}{
		"busy":         {[]float64{0.4, 0}, []time.Duration{20 * time.Millisecond}, protocol.BusyCores},
		"full":         {[]float64{0.05, 0}, []time.Duration{0}, protocol.FullCores},
		"paused once":  {[]float64{1}, append(make([]time.Duration, 39), time.Minute), 0},
		"often paused": {[]float64{1}, []time.Duration{0, 200 * time.Millisecond, 0}, protocol.Stalls},
	} {
		g := idleGatherer()
		for i := range 40 {
			g.Gauge(c.idle[i%len(c.idle)], c.stall[i%len(c.stall)])
		}
		if got := g.shortage.get(); got != c.want {
			t.Errorf("%s: the shortage is %d", name, got)
		}
	}
}
