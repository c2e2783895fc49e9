package sim

import (
	"strings"
	"testing"

	"meterline/internal/lab/knownbug"
)

// Any change to what is sent shifts the seed, which may then pass.
func TestKnownBugTurnsOnSeveralFeedersUseUpAWritesTime(t *testing.T) {
	t.Parallel()
	_, err := RunJoining(6106100811, nil)
	if err != nil && !strings.Contains(err.Error(), "no service in the storm: write") {
		t.Fatal(err)
	}
	knownbug.MayShow(t, err)
}
