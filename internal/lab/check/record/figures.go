package record

import (
	"math"
	"time"

	"meterline/internal/lab/check/history"
)

// Totals and increases depend on a series' rhythm, which the rest of the load lacks. This load
// gives new meters a register that is read every minute for some hours, and then goes dark.

const (
	register      = "m.reg"
	registerStep  = time.Minute
	registersFrom = origin - int64(48*time.Hour)
	registerHours = 8
	// A write of unknown outcome would leave its feeder's totals in doubt for good, so it is sent again.
	registerTries = 20
)

// writeRegister adds a meter or corrects a reading, and asks for a figure that must show it.
func (r *Recorder) writeRegister(time.Duration) {
	run := r.workload.registerWrite()
	for try := 0; try < registerTries && r.write([]history.Run{run}, nil) != history.Acknowledged; try++ {
		time.Sleep(layoutPeriod)
	}
	r.read(r.workload.figureQuery(run), 0, nil)
}

func (w *workload) registerWrite() history.Run {
	old := w.someRegister()
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(old.Times) > 0 && w.rng.IntN(2) == 0 {
		i := w.rng.IntN(len(old.Times)) // The register still rises.
		return history.Run{Series: old.Series, Times: old.Times[i : i+1], Values: []float64{old.Values[i] + w.rng.Float64()/2}}
	}
	feeder := (len(w.registers)/16 + w.rng.IntN(3)) % feeders
	run := history.Run{Series: history.Series{Feeder: w.feederName(feeder), Meter: w.meterName(w.meters), Channel: register}}
	first, value := registersFrom+w.rng.Int64N(int64(registerHours/2*time.Hour)), 1000*w.rng.Float64()
	for i := range int64(30 + w.rng.IntN(200)) {
		value += 1 + w.rng.Float64()
		// Now and then one reading is missed, which causes no dip, or two, which do.
		if i%40 != 15 && i%80 != 16 {
			run.Times, run.Values = append(run.Times, first+i*int64(registerStep)), append(run.Values, value)
		}
	}
	w.meters++
	w.registers = append(w.registers, run)
	return run
}

// someRegister is often a recent one.
func (w *workload) someRegister() history.Run {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := len(w.registers)
	if n == 0 {
		return history.Run{Series: w.seriesOf(0, register, 0)}
	}
	return w.registers[n-1-w.rng.IntN(1+w.rng.IntN(n))]
}

// figureQuery asks for a total or an increase to which a register belongs.
func (w *workload) figureQuery(of history.Run) history.Query {
	w.mu.Lock()
	defer w.mu.Unlock()
	q := history.Query{
		FirstFeeder: of.Feeder, LastFeeder: of.Feeder, Channel: register, Total: true, Increase: w.rng.IntN(2) == 0,
		Every: []time.Duration{15 * time.Minute, time.Hour}[w.rng.IntN(2)],
		From:  registersFrom + w.rng.Int64N(3)*int64(time.Hour), To: registersFrom + (registerHours-w.rng.Int64N(5))*int64(time.Hour),
	}
	if !q.Increase {
		q.From, q.To = q.From+w.rng.Int64N(int64(time.Hour)), q.To+w.rng.Int64N(int64(time.Hour))
	}
	switch n := w.rng.IntN(8); {
	case n < 1:
		q.Meters, q.FirstFeeder, q.LastFeeder = []string{of.Meter}, "", ""
	case n < 2 && q.Increase:
		q.Total = false
	case n < 4:
		q.FirstFeeder, q.Total, q.ByFeeder = w.feederName(0), n == 2, n != 2
	}
	return q
}

// latestQuery asks for last readings where they are being written, now and then before some time.
func (w *workload) latestQuery(now time.Duration) history.Query {
	q := w.nextQuery(now)
	if q.From%2 == 1 {
		q = w.liveQuery(now)
	}
	q.Latest, q.From = true, math.MinInt64
	return q
}
