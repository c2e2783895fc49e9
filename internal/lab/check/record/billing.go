package record

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/lab/check/history"
)

const (
	// longTimeout is for answers of all meters.
	longTimeout = 20 * time.Second
	retryPause  = 200 * time.Millisecond
	// A call that is given up leaves its meters in doubt, so they get no more.
	giveUpAfter = 3 * time.Minute
	// mostChanges keeps the repeats of an outage from becoming a flood.
	mostChanges = 16
)

// Prepare declares the ids and channels of a billing run, and writes its meters' history. Other loads need nothing.
func (r *Recorder) Prepare() error {
	if r.fleet == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	c, valid := r.clients[0], client.ValueRange{Low: 0, High: history.MostValid}
	err := errors.Join(
		c.DeclareChannel(ctx, client.Channel{Name: history.Register, Kind: client.KindRegister, Interval: history.BillingStep, MaxRate: 25, Valid: valid}),
		c.DeclareChannel(ctx, client.Channel{Name: history.Load, Kind: client.KindLoad, Interval: history.BillingStep, Valid: valid}))
	if err == nil && r.config.Billing == history.Unique {
		err = c.DeclareIDs(ctx, client.IDsUnique)
	}
	const metersAtOnce = 20
	for i := 0; err == nil && i < firstMeters; i += metersAtOnce {
		r.addMeters(metersAtOnce)
	}
	return err
}

func (r *Recorder) addMeters(n int) {
	var meters []*billedMeter
	var runs []history.Run
	for range n {
		m := r.fleet.newMeter()
		meters, runs = append(meters, m), append(runs, m.sendHistory()...)
	}
	if r.save(runs, r.anyClient()) {
		r.fleet.giveBack(meters...)
	}
}

// changeMeters does one thing to a few meters, and then asks for figures that must show it.
func (r *Recorder) changeMeters(time.Duration) {
	defer r.fleet.changes.Add(-1)
	if r.fleet.changes.Add(1) > mostChanges {
		return
	}
	var change func([]*billedMeter) bool
	most := 1
	switch n := rand.IntN(40); {
	case n < 1:
		r.addMeters(1)
		return
	case n < 18:
		change, most = r.report, 1+rand.IntN(8)
	case n < 26:
		change = r.refile
	default:
		change = r.exchange
	}
	meters := r.fleet.take(most)
	if len(meters) == 0 || !change(meters) {
		return
	}
	r.askForBills(r.fleet.metersQuery([]string{meters[0].name()}), 0)
	r.fleet.giveBack(meters...)
}

// report sends new readings. Half of the meters have just been switched to another feeder, and send a backlog there.
func (r *Recorder) report(meters []*billedMeter) bool {
	var runs []history.Run
	for _, m := range meters {
		backlog := 0
		if m.rng.IntN(2) == 0 {
			m.switchFeeder()
			backlog = m.rng.IntN(13)
		}
		runs = append(runs, m.send(backlog, 1+m.rng.IntN(3), r.mayCorrect(m))...)
	}
	if slices.ContainsFunc(meters, func(m *billedMeter) bool { return !m.byHTTP() }) {
		return r.save(runs, r.anyClient())
	}
	return r.save(runs, nil)
}

func (r *Recorder) mayCorrect(m *billedMeter) bool {
	return r.config.Billing == history.Unique && !m.byHTTP() && m.rng.IntN(3) == 0
}

// refile sends all or the later part of a meter's readings under another feeder, and deletes them under the wrong one.
// Those with no feeder leave it by themselves.
func (r *Recorder) refile(meters []*billedMeter) bool {
	m := meters[0]
	wrong := m.readings[m.first+m.rng.IntN(m.next-m.first)].feeder
	for m.switchFeeder(); m.feeder == wrong; {
		m.switchFeeder()
	}
	runs := m.send(1+m.rng.IntN(billedSteps), 0, r.mayCorrect(m))
	if m.byHTTP() {
		return r.save(runs, nil)
	}
	times := runs[0].Times
	old := history.Query{Meters: []string{m.name()}, FirstFeeder: wrong, LastFeeder: wrong, From: times[0], To: times[len(times)-1] + 1}
	return r.save(runs, r.anyClient()) && (wrong == "" || insist(func() history.Outcome { return r.erase(old, r.anyClient()) }))
}

func (r *Recorder) exchange(meters []*billedMeter) bool {
	m := meters[0]
	if r.config.Billing != history.Unique && m.readings[m.exchangeAt].feeder == "" && m.feeder != "" {
		return r.refile(meters) // It would have to name the feeder that it was on then.
	}
	next := m.nextExchange()
	list := []client.Exchange{{Feeder: next.Feeder, Meter: next.Meter, Channel: next.Channel, Time: time.Unix(0, next.Time), Final: next.Final, Initial: next.Initial}}
	return insist(func() history.Outcome {
		e, via := next, r.anyClient()
		act := via.client.DeclareExchanges
		if e.Withdraw {
			act = via.client.WithdrawExchanges
		}
		r.call(&e.Call, 0, via, func(ctx context.Context, _ caller) error {
			err := act(ctx, list)
			e.Outcome = outcomeOf(err)
			return err
		})
		r.out.Exchanges.Add(&e)
		return e.Outcome
	})
}

func (r *Recorder) save(runs []history.Run, via caller) bool {
	return insist(func() history.Outcome { return r.write(runs, via) })
}

// insist repeats a call, and reports whether it was acknowledged in the end.
func insist(call func() history.Outcome) bool {
	for began := time.Now(); time.Since(began) < giveUpAfter; time.Sleep(retryPause) {
		if call() == history.Acknowledged {
			return true
		}
	}
	return false
}

// askForBills asks by any way in. SQL and the gateway each get a fifth of the figures.
func (r *Recorder) askForBills(q history.Query, timeout time.Duration) {
	var via caller
	switch n := rand.IntN(5); {
	case n == 0 && q.Integrates():
		via = inSQL{r.anyClient()}
	case n == 1 && r.config.Gateway != "":
		via = seatless{r.web}
	}
	r.read(q, timeout, via)
}
