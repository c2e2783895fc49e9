package read_test

import (
	"testing"
	"time"

	"meterline/internal/caller/callertest"
)

const ms = time.Millisecond

// world lets this package's tests add methods.
type world struct{ *callertest.World }

func newWorld(t testing.TB, seed uint64, nodes int) *world {
	return &world{callertest.NewWorld(t, seed, nodes)}
}

func warmWorld(t *testing.T) *world { return &world{callertest.WarmWorld(t)} }
