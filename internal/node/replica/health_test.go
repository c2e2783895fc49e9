package replica

import (
	"strings"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
)

func TestASilentKeeperIsNoReasonToAcceptALoss(t *testing.T) {
	s := seat{host: new(Host), leader: new(leader), state: new(rangestate.State)}
	s.state.Descriptor.Seats = []cluster.Seat{{ID: 1, Node: cluster.Node{Name: "n1"}, Keeper: true}}
	if advice := s.historyProblem(); strings.Contains(advice, "--accept-loss") || !strings.Contains(advice, "node forget n1") {
		t.Errorf("while it is silent: %s", advice)
	}
	s.gone = []cluster.SeatID{1}
	if advice := s.historyProblem(); !strings.Contains(advice, "--accept-loss") {
		t.Errorf("once it is forgotten: %s", advice)
	}
}
