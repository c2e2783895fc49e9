package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"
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
		if took := time.Since(began); !errors.Is(err, fs.ErrClosed) || took > time.Minute {
			t.Errorf("after %s: %v", took, err)
		}
	})
}

// move is a task that moves points for a while, unless it is stopped.
func move(task Task, d time.Duration, stopped func() bool) error {
	for range d / time.Second {
		if time.Sleep(time.Second); stopped() {
			return fs.ErrClosed
		}
		task.Moving()
	}
	return nil
}

func TestACrewOutlastsBriefOutagesBesideDeadMachines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, crew := time.Now(), Crew{Machines: []string{"a", "b", "c", "dead", "dead"}, Patience: time.Minute}
		crew.Do = func(_ context.Context, machine string, task Task) (Result, error) {
			return Result{}, move(task, 10*time.Minute, func() bool {
				now := time.Since(began)
				return machine == "dead" || now < 15*time.Minute && now%(4*time.Minute) > 3*time.Minute+30*time.Second
			})
		}
		_, err := crew.Run(t.Context(), Task{}, make([]Part, 4))
		check(t, err)
	})
}

func TestACrewEndsThoughItsTasksMoveBeforeTheyFail(t *testing.T) {
	for _, story := range []struct {
		parts        int
		moves, limit time.Duration
	}{{1000, 2 * time.Second, time.Minute}, {1, time.Minute, 15 * time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			crew := Crew{Machines: []string{"a", "b"}, Patience: 10 * time.Second, Do: func(_ context.Context, _ string, task Task) (Result, error) {
				err := move(task, story.moves, func() bool { return false })
				time.Sleep(15 * time.Second)
				return Result{}, errors.Join(err, fs.ErrClosed)
			}}
			ctx, cancel := context.WithTimeout(t.Context(), story.limit)
			defer cancel()
			if _, err := crew.Run(ctx, Task{}, make([]Part, story.parts)); !errors.Is(err, fs.ErrClosed) {
				t.Errorf("with %d parts: %v", story.parts, err)
			}
		})
	}
}

func TestTwoMachinesThatAreCutOffDoNotKeepATaskToThemselves(t *testing.T) {
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			crew := Crew{Machines: []string{"a", "b", "c", "x", "y"}, Patience: 20 * time.Second, Do: func(_ context.Context, machine string, _ Task) (Result, error) {
				if machine < "x" {
					time.Sleep(time.Second)
					return Result{}, nil
				}
				time.Sleep(15 * time.Second)
				return Result{}, fs.ErrClosed
			}}
			for parts := range 8 {
				_, err := crew.Run(t.Context(), Task{}, make([]Part, parts))
				check(t, err)
			}
		})
	}
}

func TestACrewEndsAtOnceOnlyIfMostMachinesDenyIt(t *testing.T) {
	for _, deniers := range [][]string{{"a", "b"}, {"a", "b", "c"}, {"a", "b", "c", "d", "e"}} {
		synctest.Test(t, func(t *testing.T) {
			began, crew := time.Now(), Crew{Machines: []string{"a", "b", "c", "d", "e"}, Patience: time.Minute, Denial: fs.ErrPermission}
			crew.Do = func(_ context.Context, machine string, _ Task) (Result, error) {
				if slices.Contains(deniers, machine) {
					return Result{}, fs.ErrPermission
				}
				time.Sleep(time.Second)
				return Result{}, nil
			}
			_, err := crew.Run(t.Context(), Task{}, make([]Part, 100))
			if took := time.Since(began); len(deniers) < 3 {
				check(t, err)
			} else if !errors.Is(err, fs.ErrPermission) || took > time.Second {
				t.Errorf("with %d deniers, after %s: %v", len(deniers), took, err)
			}
		})
	}
}
