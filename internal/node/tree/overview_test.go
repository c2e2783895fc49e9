package tree

import (
	"testing"
	"time"

	"meterline/internal/points/keys"
)

func TestARangeThatIsDownStaysDownWhileNoSeatSpeaksForIt(t *testing.T) {
	tr := newTree(0, nil)
	down := func(spans ...keys.Span) *Summary {
		sum := &Summary{Totals: Totals{Nodes: 5, Ranges: len(spans), Unavailable: len(spans)}}
		for _, span := range spans {
			sum.Seams.add(span)
		}
		return sum
	}
	left, right := keys.Span{Start: keys.Everything.Start, End: startAt(1)}, keys.Span{Start: startAt(1), End: keys.Everything.End}
	tr.conclude(down(left, right), true)
	for ; tr.now < 5*time.Second; tr.now += minBeat {
		if tr.conclude(down(left), true); tr.totals().Unavailable != 2 {
			t.Fatalf("after %v, %d ranges are unavailable", tr.now, tr.totals().Unavailable)
		}
	}
}

func TestASeatThatHushesASpeakerTakesOverAtOnce(t *testing.T) {
	tr, route := newTree(0, nil), routeAt(1, 0, 0)
	tr.Hold(Local{Route: *route})
	s := tr.seatByID[route.ID]
	tr.hush(s)
	tr.onClaim(node(1), s, &Note{Kind: Claim, To: route.ID, Route: route, Speaker: true})
	if runFor(tr, 2*gather); !s.speaking {
		t.Error("no seat speaks for the range")
	}
}

func TestTheRangesOfAPresplitAreCountedWhileTheyMove(t *testing.T) {
	tr := newTree(0, nil)
	whole := &Summary{Totals: Totals{Nodes: 5, Ranges: 9}}
	whole.Seams.add(keys.Everything)
	tr.conclude(whole, true)
	for _, c := range []struct{ counted, believed int }{{18, 9}, {540, 540}} {
		moving := &Summary{Totals: Totals{Nodes: 5, Ranges: c.counted}, Seams: whole.Seams}
		moving.Seams.add(keys.Span{Start: startAt(1), End: startAt(c.counted)})
		tr.now += minBeat
		if tr.conclude(moving, true); tr.totals().Ranges != c.believed {
			t.Errorf("of %d ranges, %d are believed", c.counted, tr.totals().Ranges)
		}
	}
}
