package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/knownbug"
)

func TestACrewOutlastsARollingRestartDuringSlowTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, crew := time.Now(), Crew{Machines: []string{"a", "b", "c", "d", "e"}, Patience: time.Minute}
		crew.Do = func(_ context.Context, machine string, _ Task) (Result, error) {
			down := began.Add(time.Duration(1+slices.Index(crew.Machines, machine)) * crew.Patience)
			if time.Since(down) < time.Second {
				time.Sleep(time.Until(down))
				return Result{}, fs.ErrClosed
			}
			time.Sleep(10 * crew.Patience)
			return Result{}, nil
		}
		_, err := crew.Run(t.Context(), Task{}, make([]Part, 100))
		check(t, err)
	})
}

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

func TestACrewWhoseTasksFailSlowlyEndsNearItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crew := Crew{Machines: []string{"a", "b"}, Patience: 10 * time.Second, Do: func(context.Context, string, Task) (Result, error) {
			time.Sleep(15 * time.Second)
			return Result{}, fs.ErrClosed
		}}
		began := time.Now()
		_, err := crew.Run(t.Context(), Task{}, make([]Part, 100))
		var symptom error
		if took := time.Since(began); took > 5*time.Minute {
			symptom = fmt.Errorf("after %s: %w", took, err)
		}
		knownbug.Shows(t, symptom)
	})
}
