package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/format"
	operating "meterline/internal/caller/admin"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

var (
	operatorSeed = flag.Uint64("operator-seed", 1, "the first seed of TestExchangesBackupsAndRestoresFollowTheBooks")
	operatorRuns = flag.Uint64("operator-runs", 12, "how many seeds it runs")
)

const actsPerRun = 40

// The bubble's clock is put forward to firstReading and some hours, since the transport counts from the start of the process.
var firstReading = time.Date(2090, 1, 1, 0, 0, 0, 0, time.UTC)

// warmBackups has package backup make its shared compressors. Made in a bubble, their channels would be fatal to every other test.
var warmBackups sync.Once

// A third of the seeds begin with folders of version 5, and half meet faults.
func TestExchangesBackupsAndRestoresFollowTheBooks(t *testing.T) {
	t.Parallel()
	all := t
	for seed := *operatorSeed; seed < *operatorSeed+*operatorRuns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if t.Parallel(); all.Failed() && !*huntAll {
				t.Skip("another seed has failed")
			}
			o := &operator{old: seed%3 == 0, stormy: seed%2 == 0}
			if o.run(t, seed, o.actAtRandom); testing.Verbose() {
				t.Log(o.tally)
			}
		})
	}
}

// operator does one act after another through package admin, amid faults, and repeats each until it is done or refused.
// It enters each in the books, and then audits the cluster against them.
type operator struct {
	*site
	*books
	rand   *rand.Rand
	remote *remote.Cluster
	client *operating.Client
	// folder has a place for each cluster's backups.
	folder, place string
	backups       []savedBooks
	// old says that its exchanges have yet to be moved under their meters, and stormy that it meets faults.
	old, stormy bool
	// upgraded says that a cluster which began at an earlier version has reached the latest.
	upgraded bool
	// reshape, if set, comes before the founding.
	reshape func(*world)
	// stricken says that a fault may be under way.
	stricken bool
	// versions counts what it has sent, so that a correction has other values.
	versions int
	followers
	// audited are the books at the last audit, and glimpses the increases that have been seen since.
	audited  *books
	glimpses map[glimpse]bool
	diary    []string
	tally    Counts
}

type savedBooks struct {
	*books
	operating.Storage
	number int
}

func (o *operator) choose(n int) int { return o.rand.IntN(n) }

func oneOf[T any](o *operator, choices ...T) T { return choices[o.choose(len(choices))] }

func (o *operator) run(t *testing.T, seed uint64, story func()) {
	t.Helper()
	warmBackups.Do(func() {
		_, err := play(1, nil, func(w *world) {
			w.found()
			w.complain(w.write(w.clients[0], w.spread()))
			w.newArchivist(t).backUp("the founding")
		})
		must(t, err)
	})
	o.rand, o.folder, o.books, o.tally = rand.New(rand.NewPCG(seed, 1)), t.TempDir(), newBooks(), Counts{}
	var err error
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(firstReading.Add(bookHours * time.Hour)))
		_, err = play(seed, nil, func(w *world) {
			defer o.leave()
			o.found(w)
			story()
		})
	})
	if err != nil {
		t.Fatalf("%v\n%s", err, strings.Join(o.diary, "\n"))
	}
}

func (o *operator) actAtRandom() {
	const firstDeclarations = 4
	o.changeIDsTo(oneOf(o, declared.IDsUndeclared, declared.IDsUndeclared, declared.IDsUnique, declared.IDsPerFeeder))
	for meter := range bookMeters {
		o.send(meter, o.choose(len(bookFeeders)), allHours)
	}
	acts, upgradeAt := o.drawActs(), firstDeclarations+1+o.choose(actsPerRun/2)
	for n := range actsPerRun {
		switch {
		case n < firstDeclarations && o.old:
			o.storeOldExchange()
		case n < firstDeclarations:
			o.declareExchange()
		case n == firstDeclarations && o.old:
			o.heal()
			o.convert()
			o.requireHealth()
		case n == upgradeAt && o.foundedAt != 0:
			o.finishTheUpgrade()
		default:
			oneOf(o, acts...)()
		}
		o.audit()
	}
}

// drawActs leaves out some kinds, so that the others meet more often.
func (o *operator) drawActs() []func() {
	acts := []func(){o.declareExchange, o.declareExchange, o.refile, o.refile, o.deleteOldCopy}
	for _, act := range []func(){o.withdrawExchange, o.deleteSome, o.changeIDs, o.retain, o.split, o.startAfresh} {
		acts = append(acts, slices.Repeat([]func(){act}, oneOf(o, 0, 1, 1))...)
	}
	return append(acts, slices.Repeat([]func(){o.backUp, o.restoreSome, o.restoreSome}, oneOf(o, 0, 1, 1, 2))...)
}

func (o *operator) found(w *world) {
	w.stage(func(w *world) {
		calm(w)
		if w.shape.clients, w.shape.store.PieceBytes = 0, pick(w, 100, 4096); o.old {
			w.foundedAt = format.V5{}.Version()
		}
		if o.reshape != nil {
			o.reshape(w)
		}
		o.site = w.keepTimeOfDay()
	})
	o.open()
	o.remote, o.followers, o.audited, o.glimpses = o.newRemote(), followers{}, nil, map[glimpse]bool{}
	o.client = operating.New(o.remote)
	var err error
	o.place, err = os.MkdirTemp(o.folder, "")
	o.complain(err)
}

func (o *operator) leave() {
	if o.remote != nil {
		o.remote.Close()
		o.close()
		o.endErrands()
		time.Sleep(time.Minute) // for the last timers
	}
}

var operatorsFaults = []func(*world){crashOne, crashOne, crashSeveral, pause, partition, takeImage, oldDisk, oldDisk, stirRanges}

// try repeats an act until it succeeds, or is refused as invalid. In a storm it may meet a fault, or be interrupted.
// unsure says that a try has failed, and so may have been the one that took effect.
func (o *operator) try(what string, act func(context.Context) error) (unsure bool, refusal error) {
	o.diary = append(o.diary, what)
	o.tally[strings.Fields(what)[0]]++
	patience := time.Hour
	if o.stormy && o.choose(5) == 0 {
		patience = o.upTo(pick(o.world, 50*time.Millisecond, 500*time.Millisecond))
	}
	if o.forgiveLosses(); o.stormy && o.choose(3) == 0 {
		w, fault, heals := o.world, pick(o.world, operatorsFaults...), o.heals
		o.stricken = true
		w.after(w.upTo(pick(w, 20*time.Millisecond, 200*time.Millisecond)), func() {
			if w.heals == heals {
				fault(w)
			}
		})
	}
	var err error
	watched := o.choose(len(bookFeeders))
	if on := o.feedersOf(o.choose(bookMeters)); len(on) > 0 {
		watched = oneOf(o, on...)
	}
	o.wait(10*time.Minute, func(ctx context.Context) {
		defer o.watch(ctx, watched)()
		first, cancel := context.WithCancel(ctx)
		defer time.AfterFunc(patience, cancel).Stop()
		defer cancel()
		if err = act(first); err != nil && !errors.Is(err, route.ErrInvalid) {
			unsure, err = true, persist(ctx, act)
		}
	})
	if err != nil && !errors.Is(err, route.ErrInvalid) {
		o.failf("%s keeps failing: %v", what, err)
	}
	if unsure {
		o.diary = append(o.diary, "  (repeated)")
		o.tally["repeated"]++
	}
	if err != nil {
		o.diary = append(o.diary, "  refused: "+err.Error())
		o.tally["refused"]++
	}
	return unsure, err
}

// persist outlasts any outage.
func persist(ctx context.Context, act func(context.Context) error) (err error) {
	for end := time.Now().Add(healLimit); ; {
		if err = act(ctx); err == nil || errors.Is(err, route.ErrInvalid) || time.Now().After(end) || remote.Pause(ctx, err) != nil {
			return err
		}
	}
}

func (o *operator) do(what string, act func(context.Context) error) {
	if _, refusal := o.try(what, act); refusal != nil {
		o.failf("%s is refused: %v", what, refusal)
	}
}

func meterName(meter int) string { return fmt.Sprint("m", meter) }

func hourTime(hour int) int64 { return firstReading.Add(time.Duration(hour) * time.Hour).UnixNano() }

// registerAt rises by 10 an hour. The first new meter reads 7 more than the old one, so that its exchange, if it is lost,
// leaves a plausible figure with no mark. The second begins near zero.
func registerAt(meter, hour int) float64 {
	switch first := 1000*meter + 100 + 10*hour; {
	case hour <= swapHours[0]:
		return float64(first)
	case hour <= swapHours[1]:
		return float64(first + 7)
	}
	return float64(10*(hour-swapHours[1]) - 2)
}

func (o *operator) drawHours() hours {
	cut := oneOf(o, swapHours[:]...) + o.choose(3)
	return oneOf(o, allHours, allHours, allHours, allHours, hours{0, cut}, hours{cut, bookHours})
}

func (o *operator) refile() {
	meter, feeder := o.choose(bookMeters), o.choose(len(bookFeeders))
	// Package client would place such readings on their feeder.
	if feeder == noFeeder && o.ids != declared.IDsPerFeeder && slices.ContainsFunc(o.feedersOf(meter), func(f int) bool { return f != noFeeder }) {
		feeder++
	}
	o.send(meter, feeder, o.drawHours())
}

func (o *operator) send(meter, feeder int, within hours) {
	o.versions++
	drift, series := oneOf(o, 0, 0, float64(o.versions%8)/64), keys.Series{Feeder: bookFeeders[feeder], Meter: meterName(meter), Channel: registerChannel}
	var points batch.Builder
	for hour := max(within.from, o.keptFrom); hour < within.to; hour++ {
		value := registerAt(meter, hour) + drift*float64(hour)
		points.Add([]byte(series.Key()), hourTime(hour), value)
		o.enter(cell{meter, feeder, hour}, value)
	}
	o.do(fmt.Sprintf("send %s %v on %q with a drift of %v", series.Meter, within, series.Feeder, drift), func(ctx context.Context) error { return o.remote.Write(ctx, &points) })
}

func (s swap) declared(feeder int, said statement) declared.Exchange {
	at := time.Unix(0, hourTime(s.hour)).Add(30 * time.Minute).UTC()
	return declared.Exchange{Feeder: bookFeeders[feeder], Meter: meterName(s.meter), Channel: registerChannel, Time: at, Final: said.final, Initial: said.initial}
}

// drawPlace returns an exchange that is kept, and a feeder that can be named for it.
func (o *operator) drawPlace() (s swap, feeder int, ok bool) {
	s, feeder = oneOf(o, allSwaps()...), 1+o.choose(len(bookFeeders)-1)
	on := o.feedersOf(s.meter)
	if len(on) > 0 && o.choose(8) > 0 {
		feeder = oneOf(o, on...)
	}
	return s, feeder, s.hour >= o.swapsKeptFrom && (feeder != noFeeder || len(on) == 1 || o.ids == declared.IDsPerFeeder)
}

func (o *operator) declareExchange() {
	if s, feeder, ok := o.drawPlace(); ok {
		o.declareFor(s, feeder)
	}
}

func (o *operator) drawStatement(s swap) statement {
	o.versions++
	final, initial := registerAt(s.meter, s.hour)+5, registerAt(s.meter, s.hour+1)-5
	return statement{standing: inForce, final: final + oneOf(o, 0, float64(o.versions%16)/8), initial: initial}
}

func (o *operator) declareFor(s swap, feeder int) {
	said := o.drawStatement(s)
	e := s.declared(feeder, said)
	if slices.Equal(o.feedersOf(s.meter), []int{feeder}) && o.choose(2) == 0 {
		e.Feeder = ""
	}
	o.do(fmt.Sprintf("declare %v for %q as %v, naming %q", s, bookFeeders[feeder], said.final, e.Feeder), func(ctx context.Context) error {
		return o.client.DeclareExchanges(ctx, []declared.Exchange{e})
	})
	if !o.stricken && o.ids != declared.IDsPerFeeder { // a declaration goes without the readings that are down
		said.beside = o.lastTwo(s, feeder)
	}
	o.declare(s, feeder, said)
}

// storeOldExchange stands in for the program of version 5.
func (o *operator) storeOldExchange() {
	s, feeder, ok := o.drawPlace()
	said := o.drawStatement(s)
	if !ok || !slices.Equal(o.exchanges[s], []statements{{}}) || o.around(s, feeder) == never {
		return
	}
	var points batch.Builder
	addOld(&points, s.declared(feeder, said))
	o.declare(s, feeder, said)
	o.do(fmt.Sprintf("store %v beside its readings on %q as %v", s, bookFeeders[feeder], said.final), func(ctx context.Context) error { return o.remote.Write(ctx, &points) })
	o.followers = followers{}
}

func (o *operator) withdrawExchange() {
	s, feeder, ok := o.drawPlace()
	lacks := func(state statements) bool {
		holders, byFit := o.holders(state, feeder)
		return len(holders) == 0 || byFit && o.around(s, feeder) != surely
	}
	if !ok || slices.ContainsFunc(o.exchanges[s], lacks) {
		return
	}
	o.declare(s, feeder, statement{standing: withdrawn})
	o.do(fmt.Sprintf("withdraw %v for %q", s, bookFeeders[feeder]), func(ctx context.Context) error {
		return o.client.WithdrawExchanges(ctx, []declared.Exchange{s.declared(feeder, statement{})})
	})
}

func (o *operator) deleteOldCopy() {
	if meter := o.choose(bookMeters); len(o.feedersOf(meter)) > 1 {
		o.deleteOf(meter, oneOf(o, o.feedersOf(meter)...), allHours)
	}
}

func (o *operator) deleteSome() {
	meter, feeder := o.choose(bookMeters), o.choose(len(bookFeeders))
	selection := oneOf(o, [2]int{meter, anyOne}, [2]int{anyOne, feeder}, [2]int{meter, feeder})
	o.deleteOf(selection[0], selection[1], o.drawHours())
}

func selectionOf(meter, feeder int) plan.Select {
	of := plan.Select{From: keys.MinTime, To: keys.MaxTime, All: meter == anyOne && feeder == anyOne}
	if meter != anyOne {
		of.Meters = []string{meterName(meter)}
	}
	if feeder != anyOne {
		of.Feeders = []plan.FeederSpan{{First: bookFeeders[feeder], Last: bookFeeders[feeder]}}
	}
	return of
}

func (o *operator) deleteOf(meter, feeder int, within hours) {
	of := selectionOf(meter, feeder)
	if within != allHours {
		of.From, of.To = hourTime(within.from), hourTime(within.to)
	}
	of.Channels = oneOf(o, nil, nil, nil, nil, []string{registerChannel}, []string{loadChannel, registerChannel}, []string{loadChannel})
	act := func(ctx context.Context) error { return o.client.Delete(ctx, of) }
	if o.choose(3) == 0 { // as over HTTP
		act = func(ctx context.Context) error {
			prepared, err := o.client.PrepareDelete(ctx, of)
			if err != nil {
				return err
			}
			return prepared.Do(ctx)
		}
	}
	what := fmt.Sprintf("delete %v of the meters %v on the feeders %q and the channels %v", within, of.Meters, of.Feeders, of.Channels)
	switch _, refusal := o.try(what, act); {
	case refusal == nil && (of.Channels == nil || slices.Contains(of.Channels, registerChannel)):
		o.delete(meter, feeder, within)
	case refusal != nil:
		o.failf("%s is refused: %v", what, refusal)
	}
}

func (o *operator) changeIDs() {
	// Readings with two values would fail queries, or the change.
	if !o.disagree() {
		o.changeIDsTo(oneOf(o, declared.IDsUndeclared, declared.IDsUnique, declared.IDsPerFeeder))
	}
}

func (o *operator) changeIDsTo(ids declared.IDs) {
	what, act := fmt.Sprint("ids ", ids), func(ctx context.Context) error { return o.client.DeclareIDs(ctx, ids) }
	if o.foundedAt != 0 && !o.upgraded && o.ids == declared.IDsPerFeeder && ids != o.ids {
		if _, refusal := o.try(what, act); !errors.Is(refusal, format.NotYetError(7)) {
			o.failf("%s does not wait for the upgrade: %v", what, refusal)
		}
		return
	}
	o.do(what, act)
	o.declareIDs(ids)
	o.figures = nil // no exchange has changed them
}

// retain leaves a quarter of an hour before anything more expires, which is longer than a run.
func (o *operator) retain() {
	hour, minutes := oneOf(o, 0, swapHours[0], swapHours[0], swapHours[0]+1), oneOf(o, 10, 45)
	period := time.Since(time.Unix(0, hourTime(hour)).Add(time.Duration(minutes) * time.Minute)).Truncate(time.Second)
	if o.keptFrom > 0 {
		period = 0
		o.expire(0, 0)
	} else {
		o.expire(hour+1, hour+minutes/30)
	}
	o.do(fmt.Sprintf("retain from hour %d, and exchanges from %d", o.keptFrom, o.swapsKeptFrom), func(ctx context.Context) error { return o.client.SetRetention(ctx, period) })
	o.tendRetention()
}

// tendRetention does what nodes do by themselves.
func (o *operator) tendRetention() {
	var r operating.Retention
	o.ask(func(ctx context.Context) (err error) {
		if err = o.client.MoveExchanges(ctx); err == nil {
			r, err = o.client.RetentionInForce(ctx)
		}
		if err != nil {
			return err
		}
		return o.client.ExpireExchanges(ctx, r)
	})
	o.admin.retention = protocol.Retention{Version: r.Version, Period: r.Period}
}

func (o *operator) split() {
	meter := meterName(o.choose(bookMeters))
	at := keys.Meter(oneOf(o, bookFeeders[:]...), meter).Start
	if o.choose(2) == 0 {
		at = keys.Exchanges(meter).Start
	}
	o.diary = append(o.diary, fmt.Sprint("split at ", at))
	for _, r := range o.newestRoutes() {
		if t := o.aimAt(r.ID); t != nil && r.Span.Contains(at) && r.Span.Start != at && t.order(func(r *replica.LedRange) bool { return r.SplitAt(at, 0) }) {
			o.tally["split"]++
		}
	}
}

func (o *operator) finishTheUpgrade() {
	o.heal()
	o.do("upgrade", func(ctx context.Context) error {
		_, err := o.client.FinishUpgrade(ctx, operating.FinishOptions{})
		return err
	})
	o.upgraded = true
}

func (o *operator) backUp() { o.backUpWith(operating.BackupOptions{}) }

func (o *operator) backUpWith(options operating.BackupOptions) {
	saved := savedBooks{books: o.clone(), Storage: operating.Storage{Path: o.place}}
	o.do(fmt.Sprint("backup ", len(o.backups)), func(ctx context.Context) error {
		report, err := o.client.Backup(ctx, saved.Storage, options)
		if saved.number = report.Number; err == nil && report.Points != int64(len(saved.readings)) {
			return route.Invalid(fmt.Errorf("it counts %d points for %d", report.Points, len(saved.readings)))
		}
		return err
	})
	o.backups = append(o.backups, saved)
}

func (o *operator) restoreSome() {
	if len(o.backups) == 0 {
		o.backUp()
		return
	}
	which, overwrite := o.choose(len(o.backups)), o.choose(2) == 0
	saved := o.backups[which]
	feeder := oneOf(o, append(saved.feedersOf(o.choose(bookMeters)), anyOne)...)
	if o.ids == declared.IDsUnique && saved.disagree() || feeder == anyOne && o.isEmpty(anyOne) {
		return // the first has no one value to bring, and the second would take the backup's settings
	}
	if !overwrite && feeder != anyOne && o.choose(8) > 0 {
		o.deleteOf(anyOne, feeder, allHours)
		o.audit()
		o.declareAhead(saved.books, feeder)
	}
	if o.restoreOf(which, feeder, overwrite || feeder == anyOne && o.choose(4) > 0); o.choose(4) == 0 {
		o.audit()
		o.restoreOf(which, feeder, o.isEmpty(anyOne) || overwrite)
	}
}

// declareAhead may give the cluster its own word on an exchange that a restore is about to bring.
func (o *operator) declareAhead(saved *books, feeder int) {
	for _, s := range allSwaps() {
		if feeder != noFeeder && s.hour >= o.swapsKeptFrom && saved.exchanges[s][0][feeder].counts() && o.choose(2) == 0 {
			o.declareFor(s, feeder)
			o.audit()
		}
	}
}

// startAfresh restores a backup into a new cluster: whole, or feeder by feeder.
func (o *operator) startAfresh() {
	if len(o.backups) == 0 {
		o.backUp()
		return
	}
	which := o.choose(len(o.backups))
	saved := o.backups[which]
	o.diary = append(o.diary, "a new cluster")
	o.leave()
	o.books, o.old = newBooks(), false
	o.found(newWorld(o.rand.Uint64N(GatheringSeeds), nil))
	if o.choose(2) == 0 {
		o.ids, o.keptFrom, o.swapsKeptFrom = saved.ids, saved.keptFrom, saved.swapsKeptFrom
		o.restoreOf(which, anyOne, false)
		o.tendRetention()
		return
	}
	o.changeIDsTo(saved.ids)
	for _, feeder := range o.rand.Perm(len(bookFeeders)) {
		if !saved.isEmpty(feeder) {
			o.restoreOf(which, feeder, false)
			o.audit()
		}
	}
}

func (o *operator) restoreOf(which, feeder int, overwrite bool) {
	saved := o.backups[which]
	options := operating.RestoreOptions{VerifyOptions: operating.VerifyOptions{Number: saved.number, Feeders: selectionOf(anyOne, feeder).Feeders}, Overwrite: overwrite}
	what := fmt.Sprintf("restore backup %d on the feeders %q, overwrite %t", which, options.Feeders, overwrite)
	unsure, refusal := o.try(what, func(ctx context.Context) error {
		_, err := o.client.Restore(ctx, saved.Storage, options)
		return err
	})
	if says(refusal, "loss resent") { // its marks have stayed
		o.do("give up the restore", func(ctx context.Context) error { return o.client.Resent(ctx) })
	}
	before, occupied := o.clone(), !overwrite && !o.isEmpty(feeder)
	// The manual has refusals for what could join or revive readings, and each of those needs one of these.
	delicate := saved.ids != o.ids || o.ids != declared.IDsPerFeeder && !o.isEmpty(anyOne) && (o.ids == declared.IDsUnique || !o.isEmpty(noFeeder)) ||
		o.ids != declared.IDsPerFeeder && feeder != anyOne && (feeder == noFeeder || !saved.isEmpty(noFeeder)) || overwrite && !saved.isEmpty(noFeeder)
	switch {
	case refusal == nil && occupied:
		o.failf("%s has gone on, though the cluster has points there", what)
	case refusal == nil:
		o.restore(saved.books, feeder, overwrite)
	case unsure && !occupied:
		o.restore(saved.books, feeder, overwrite)
		o.takeEither(before)
	case !occupied && !delicate && !saved.isEmpty(feeder):
		o.failf("%s is refused: %v", what, refusal)
	}
	o.followers = followers{} // their cursors are refused
}
