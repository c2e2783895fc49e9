package write

import (
	"strings"
	"testing"

	"meterline/internal/cluster"
)

func TestATimeoutBetweenRoundsSpeaksOnlyOfTheNext(t *testing.T) {
	r := Rounds{Saved: true, Pieces: []*Piece{{delivery: delivery{Route: new(cluster.Route)}}}}
	if err := r.Explain(ErrTimeout); !strings.HasSuffix(err.Error(), "the next request had yet to be sent") {
		t.Error(err)
	}
}
