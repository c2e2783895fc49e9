package admission

import (
	"testing"
	"time"
)

func TestBackgroundWorkRestsAsMuchAsClientsAreBusy(t *testing.T) {
	for _, c := range []struct{ served, rest time.Duration }{{0, 0}, {6 * time.Minute, 49 * time.Millisecond}, {2 * time.Hour, 98 * time.Millisecond}} {
		g := &Gate{cores: 2, epoch: time.Now().Add(-time.Hour)}
		g.served.Store(int64(c.served))
		b := Background{Turn: &Turn{gate: g, used: 2 * time.Millisecond}}
		if rest := b.Rest(); rest.Round(time.Millisecond) != c.rest || b.Rest() != 0 {
			t.Errorf("with %s served in an hour, it rests for %s, and not once for %s", c.served, rest, c.rest)
		}
	}
}
