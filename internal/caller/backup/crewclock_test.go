package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// The second machine reports while the first one's Progress waits for the clock.
func TestProgressMayWaitOnVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heard := 0
		crew := Crew{
			Machines: []string{"a", "b"},
			Do: func(context.Context, string, Task) (Result, error) {
				time.Sleep(time.Second)
				return Result{}, nil
			},
			Progress: func(Action, int, int) {
				time.Sleep(time.Minute)
				heard++
			},
		}
		if _, err := crew.Run(t.Context(), Task{}, make([]Part, 2)); err != nil || heard != 2 {
			t.Errorf("it heard of %d tasks: %v", heard, err)
		}
	})
}
