package route

import (
	"strings"
	"testing"

	"meterline/internal/cluster"
)

func TestATimeoutBetweenRoundsSpeaksOnlyOfTheNext(t *testing.T) {
	r := rounds{saved: true, pieces: []*piece{{route: new(cluster.Route)}}}
	if err := r.explain(ErrTimeout); !strings.HasSuffix(err.Error(), "the next request had yet to be sent") {
		t.Error(err)
	}
}
