package tree

import (
	"strings"
	"testing"
)

func TestSilenceIsNoReasonToAcceptALoss(t *testing.T) {
	route := routeAt(2, 0, 10)
	names := nodeNames(route)
	for answered := range len(names) + 1 {
		if text := lostRange(route, names[:answered]).Text; strings.Contains(text, "accept-loss") != (answered == len(names)) {
			t.Errorf("with %d of %d nodes known to be empty, the advice is %q", answered, len(names), text)
		}
	}
}
