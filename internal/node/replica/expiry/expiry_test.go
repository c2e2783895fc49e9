package expiry

import (
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

const (
	period = 30 * 24 * time.Hour
	// setAt is the time of day at which an admin set the period.
	setAt = int64(1000 * period)
)

var (
	setting = protocol.Retention{Version: setAt, Period: period}
	step    = protocol.RetentionLag(period)
)

// leader is the first of five seats. Their clocks are right, but for skew.
type leader struct {
	Range
	skew [cluster.Voters]time.Duration
}

func newLeader() *leader {
	l := &leader{Range: Range{Held: *retain(setting, setAt).Retention}}
	l.Clock = NewClock(0, func() int64 { return l.trueTime() + int64(l.skew[0]) }, Limits{Slack: time.Minute, Late: 5 * time.Second})
	l.KeepCounting()
	return l
}

func (l *leader) trueTime() int64 { return setAt + int64(l.Now) }

func (l *leader) seats() Seats {
	descriptor := new(cluster.Descriptor)
	for id := range cluster.SeatID(cluster.Voters) {
		descriptor.Seats = append(descriptor.Seats, cluster.Seat{ID: id + 1})
	}
	return Seats{descriptor, 1, func(s cluster.Seat) (int64, bool) { return l.trueTime() + int64(l.skew[s.ID-1]), true }}
}

func (l *leader) stepIfDue() {
	if to, due := l.Due(l.seats()); due {
		l.Held = *l.Step(setting, to).Retention
	}
}

func TestFastClocksRemoveNothingEarly(t *testing.T) {
	for fast := range cluster.Voters + 1 {
		l := newLeader()
		for i := range fast {
			l.skew[i] = period
		}
		for ; l.Now < 10*step; l.Now += step / 7 {
			if l.stepIfDue(); l.Held.Horizon > l.trueTime()-int64(period) {
				t.Fatalf("with %d fast clocks, points went early after %v", fast, l.Now)
			}
		}
		if behind := time.Duration(l.trueTime() - l.believed()); behind > 2*step {
			t.Errorf("with %d fast clocks, the horizon is %v behind", fast, behind)
		}
		if problem := l.Problem(l.seats()); strings.Contains(problem, "put the clocks right") != (fast >= cluster.Quorum) {
			t.Errorf("with %d fast clocks, the admin is told %q", fast, problem)
		}
	}
}

func TestASettingIsAdoptedNoFurtherThanItsAdminsTime(t *testing.T) {
	l := newLeader()
	l.Now = time.Hour
	shorter := protocol.Retention{Version: setAt + 1, Period: period / 2}
	if _, settled := l.Judge(shorter); settled {
		t.Fatal("it counts as adopted")
	}
	l.Held = *l.Change(shorter, l.seats()).Retention
	if horizon, settled := l.Judge(shorter); !settled || *horizon != shorter.Version-int64(shorter.Period) {
		t.Errorf("the range holds %+v", l.Held)
	}
}

func TestACountStopsAtTheTimeOfDayAndIgnoresEarlierSettings(t *testing.T) {
	l := newLeader()
	l.Clock.Hear(0, "earlier", Count{setAt - 1, 2 * setAt})
	if l.counted() != setAt {
		t.Error("an earlier setting's count was taken")
	}
	l.Clock.Hear(0, "fast", Count{setAt, 2 * setAt})
	if count := l.Clock.Count(0); count != (Count{setAt, setAt}) {
		t.Errorf("it passes on %+v", count)
	}
}

func TestReadsWaitForAStepOnlyAfterAnOutage(t *testing.T) {
	var running, returned Wait
	l := newLeader()
	for l.Now = time.Second; !l.IsOverdue(); l.Now += time.Second {
		if running.Tick(l.Range); l.UnexpiredFrom() != 0 {
			t.Fatal("reads fail before a step is overdue")
		}
	}
	if running.Holds(l.Range) {
		t.Error("reads wait for a step that is stuck")
	}
	if !returned.Holds(l.Range) {
		t.Error("reads do not simply wait after an outage")
	}
	half := returned.ForHalf()
	if l.Now += patience; returned.Holds(l.Range) || half.Holds(l.Range) {
		t.Error("reads wait on")
	}
	if l.Now += time.Minute; l.UnexpiredFrom() <= l.Held.Horizon || l.UnexpiredFrom() > l.trueTime()-int64(period) {
		t.Errorf("answers may have points from %d, with the horizon at %d", l.UnexpiredFrom(), l.Held.Horizon)
	}
}

func TestAStuckStepFailsNothingAtFirstAndThenServesNoLatePoint(t *testing.T) {
	l := newLeader()
	for _, due := l.Due(l.seats()); !due; _, due = l.Due(l.seats()) {
		l.Now += time.Second
	}
	l.stepIfDue()
	var stuckFor time.Duration
	for end := l.Now + 3*step; l.Now < end; l.Now += time.Second {
		if _, due := l.Due(l.seats()); due && l.UnexpiredFrom() == 0 {
			stuckFor += time.Second
		}
		oldest := max(l.Held.Horizon, l.UnexpiredFrom())
		if late := time.Duration(l.trueTime()-oldest) - period - step; late > 5*time.Second {
			t.Fatalf("it serves a point that is %v late", late)
		}
	}
	if stuckFor < 10*time.Minute {
		t.Errorf("reads fail once a step has been stuck for %v", stuckFor)
	}
}

// Its lag leaves no time to spare, so points are served late rather than fail the reads of each election in the first range.
func TestWithAShortPeriodAStuckStepOutlastsAnElection(t *testing.T) {
	l := newLeader()
	l.Held = *retain(protocol.Retention{Version: setAt, Period: time.Minute}, setAt).Retention
	for l.Now < time.Minute && l.UnexpiredFrom() == 0 {
		l.Now += time.Second
	}
	if late := l.Now - time.Second - protocol.RetentionLag(time.Minute); late != 15*time.Second {
		t.Errorf("reads are served until the step is %v late", late)
	}
}
