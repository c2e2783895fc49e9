package backup

import (
	"context"
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrewThatGetsNothingDoneEndsWithItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crew := Crew{Machines: []string{"a", "b", "c"}, Patience: time.Minute, Do: func(context.Context, string, Task) (Result, error) { return Result{}, fs.ErrClosed }}
		began := time.Now()
		_, err := crew.Run(t.Context(), Task{}, make([]Part, 1000))
		if took := time.Since(began); !errors.Is(err, fs.ErrClosed) || took < crew.Patience || took > crew.Patience+longestRest {
			t.Errorf("after %s: %v", took, err)
		}
	})
}
