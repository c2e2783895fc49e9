package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	operating "meterline/internal/caller/admin"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/node/replica"
	"meterline/internal/points/attribute"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// Meter n draws 2^n kW, so a sum shows which meters it has, and for how long. Attributes change only at the start of a slot.
const (
	clerkMeters, clerkSlots = 8, 27
	clerkSlot               = 20 * time.Minute
)

var (
	clerkNames   = []string{"phase", "transformer"}
	clerkValues  = []string{"", "a", "b", "c"}
	clerkFeeders = []string{"10", "20", "30"}
)

func slotStart(slot int) time.Time { return firstReading.Add(time.Duration(slot) * clerkSlot) }

// loadedCell is one cell of a file. Its slot is -1 if it has no date.
type loadedCell struct {
	meter, slot         int
	feeder, name, value string
}

// clerk loads attributes amid faults, and holds every way to read them to a list of all the cells that it has loaded.
type clerk struct {
	*operator
	cells []loadedCell
	// on has the feeders that have each meter's readings.
	on [clerkMeters][]string
	// mirror is fed by pulls alone.
	mirror map[string][]attribute.Period
	cursor string
}

func TestAttributesFollowTheirCellsThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := *operatorSeed; seed < *operatorSeed+*operatorRuns/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &clerk{operator: &operator{stormy: seed%2 == 0}}
			c.run(t, seed, func() {
				c.begin([]declared.IDs{declared.IDsUndeclared, declared.IDsUnique, declared.IDsPerFeeder}[seed%3])
				for range 14 {
					oneOf(c.operator, c.load, c.load, c.load, c.refileMeter, c.deleteMeter, c.splitRecords, c.overwrite, c.moveHouse)()
					c.auditAttributes()
				}
			})
		})
	}
}

func (c *clerk) begin(ids declared.IDs) {
	c.changeIDsTo(ids)
	for meter := range clerkMeters {
		c.report(meter, oneOf(c.operator, clerkFeeders...))
	}
	c.loadNames(clerkNames)
}

func (c *clerk) report(meter int, feeder string) {
	c.do(fmt.Sprint("report ", meter, " on ", feeder), func(ctx context.Context) error { return c.sendReadings(ctx, meter, feeder) })
	c.on[meter] = append(c.on[meter], feeder)
}

func (c *clerk) sendReadings(ctx context.Context, meter int, feeder string) error {
	var points batch.Builder
	for slot := range clerkSlots + 1 {
		power := float64(int(1) << meter)
		points.Add(keys.AppendSeries(nil, feeder, meterName(meter), "kw"), slotStart(slot).UnixNano(), power)
		points.Add(keys.AppendSeries(nil, feeder, meterName(meter), "kwh"), slotStart(slot).UnixNano(), 1000+power*float64(slot))
	}
	return c.remote.Write(ctx, &points)
}

func (c *clerk) load() { c.loadNames(oneOf(c.operator, clerkNames, clerkNames[:1], clerkNames[1:])) }

func (c *clerk) loadNames(names []string) {
	var rows []attribute.Row
	for range 1 + c.choose(2*clerkMeters) {
		cell := loadedCell{meter: c.choose(clerkMeters), slot: oneOf(c.operator, -1, -1, -1, 9, c.choose(clerkSlots)), feeder: oneOf(c.operator, "", "", "", oneOf(c.operator, clerkFeeders...))}
		row := attribute.Row{Meter: meterName(cell.meter), Feeder: cell.feeder}
		if cell.slot >= 0 {
			row.From = slotStart(cell.slot)
		}
		for _, cell.name = range names {
			cell.value = oneOf(c.operator, clerkValues...)
			row.Values, c.cells = append(row.Values, cell.value), append(c.cells, cell)
		}
		rows = append(rows, row)
	}
	c.do(fmt.Sprint("load ", names, rows), func(ctx context.Context) error { return c.loadRows(ctx, names, rows...) })
}

func (c *clerk) loadRows(ctx context.Context, names []string, rows ...attribute.Row) error {
	return loadRowsBy(ctx, c.remote, names, rows...)
}

func loadRowsBy(ctx context.Context, cluster *remote.Cluster, names []string, rows ...attribute.Row) error {
	_, err := operating.New(cluster).LoadAttributes(ctx, operating.AttributeTable{Names: names, Rows: func(yield func(attribute.Row, error) bool) {
		_ = slices.ContainsFunc(rows, func(row attribute.Row) bool { return !yield(row, nil) })
	}})
	return err
}

func wholeMeter(meter int, feeders ...string) plan.Select {
	of := plan.Select{Meters: []string{meterName(meter)}, From: keys.MinTime, To: keys.MaxTime}
	for _, feeder := range feeders {
		of.Feeders = append(of.Feeders, plan.FeederSpan{First: feeder, Last: feeder})
	}
	return of
}

// refileMeter gives the id a namesake instead, if ids are per feeder. With unique ids no total may notice, so some are made meanwhile.
func (c *clerk) refileMeter() {
	meter, feeder := c.choose(clerkMeters), oneOf(c.operator, clerkFeeders...)
	if slices.Contains(c.on[meter], feeder) {
		return
	} else if len(c.on[meter]) == 0 || c.ids == declared.IDsPerFeeder {
		c.report(meter, feeder)
		return
	}
	p := c.drawTotal()
	p.Select.Feeders, p.Select.All, p.Per = nil, len(p.Select.Meters) == 0, plan.PerSelection
	want := c.wantedTotal(p)
	c.do(fmt.Sprint("refile ", meter, " to ", feeder), func(ctx context.Context) error {
		watched, stop := context.WithCancel(ctx)
		wrong := make(chan error)
		go func() {
			var err error
			for c.ids == declared.IDsUnique && err == nil && watched.Err() == nil {
				if got, failure := c.total(watched, p); failure == nil {
					err = differingSums(p, got, want)
				}
				time.Sleep(time.Millisecond)
			}
			wrong <- err
		}()
		err := c.sendReadings(ctx, meter, feeder)
		if err == nil {
			err = c.client.Delete(ctx, wholeMeter(meter, c.on[meter]...))
		}
		stop()
		return cmp.Or(route.Invalid(<-wrong), err)
	})
	c.on[meter] = []string{feeder}
}

func (c *clerk) deleteMeter() {
	meter := c.choose(clerkMeters)
	var feeders []string
	if c.ids == declared.IDsPerFeeder && c.choose(2) == 0 {
		feeders = []string{oneOf(c.operator, clerkFeeders...)}
	}
	c.do(fmt.Sprint("delete ", meter, feeders), func(ctx context.Context) error { return c.client.Delete(ctx, wholeMeter(meter, feeders...)) })
	takes := func(feeder string) bool { return len(feeders) == 0 || feeder == feeders[0] }
	c.on[meter] = slices.DeleteFunc(slices.Clone(c.on[meter]), takes)
	c.cells = slices.DeleteFunc(c.cells, func(cell loadedCell) bool { return cell.meter == meter && takes(cell.feeder) })
}

func (c *clerk) splitRecords() {
	meter := meterName(c.choose(clerkMeters))
	c.splitAtKey(oneOf(c.operator, keys.Records(keys.SpaceAttributes, meter), keys.Space(keys.SpaceAttributeIndex), keys.Meter(oneOf(c.operator, clerkFeeders...), meter)).Start)
}

// splitAtKey does not wait for the split.
func (o *operator) splitAtKey(at keys.Key) {
	o.diary = append(o.diary, fmt.Sprint("split at ", at))
	for _, r := range o.newestRoutes() {
		if t := o.aimAt(r.ID); t != nil && r.Span.Contains(at) && r.Span.Start != at {
			t.order(func(r *replica.LedRange) bool { return r.SplitAt(at, 0) })
		}
	}
}

// save returns how to restore a backup that it has made.
func (c *clerk) save() (restore func(overwrite bool)) {
	storage := operating.Storage{Path: c.place}
	c.do("backup", func(ctx context.Context) error {
		_, err := c.client.Backup(ctx, storage, operating.BackupOptions{})
		return err
	})
	return func(overwrite bool) {
		if unsure, refusal := c.try(fmt.Sprint("restore ", overwrite), func(ctx context.Context) error {
			_, err := c.client.Restore(ctx, storage, operating.RestoreOptions{Overwrite: overwrite})
			return err
		}); refusal != nil && !unsure { // a try that seemed to fail may have filled the cluster
			c.failf("the restore is refused: %v", refusal)
		}
	}
}

func (c *clerk) overwrite() {
	restore, cells, on := c.save(), slices.Clone(c.cells), c.on
	c.load()
	c.deleteMeter()
	restore(true)
	c.cells, c.on = append(c.cells, cells...), on
}

// moveHouse restores into a new cluster, whose own cells stand.
func (c *clerk) moveHouse() {
	restore, cells := c.save(), c.cells
	c.leave()
	c.found(newWorld(c.rand.Uint64N(GatheringSeeds), nil))
	c.cells, c.cursor = nil, ""
	c.load()
	restore(false)
	c.cells = append(cells, c.cells...)
}

// valueOf is the whole of what the manual says holds.
func (c *clerk) valueOf(name string, meter int, feeder string, slot int) (value string) {
	latest := -1
	for _, cell := range c.cells {
		if cell.meter == meter && cell.name == name && latest <= cell.slot && cell.slot <= slot && (cell.feeder == "" || cell.feeder == feeder || c.ids == declared.IDsUnique) {
			value, latest = cell.value, cell.slot
		}
	}
	return value
}

func (c *clerk) drawWhere() (where attribute.Where) {
	for _, name := range clerkNames {
		if c.choose(2) == 0 {
			where = append(where, attribute.Condition{Name: name, Values: []string{oneOf(c.operator, clerkValues...), oneOf(c.operator, clerkValues[1:]...)}})
		}
	}
	return where
}

func (c *clerk) drawTotal() *plan.Plan {
	from := 1 + c.choose(8)
	p := &plan.Plan{
		Select: plan.Select{From: slotStart(from).UnixNano(), To: slotStart(from + 1 + c.choose(clerkSlots-9)).UnixNano(), Channels: []string{"kw"}},
		Source: plan.Loads, Bucket: plan.Bucket{Every: 2 * time.Hour}, Where: c.drawWhere(), By: clerkNames[c.choose(2):],
	}
	if c.choose(2) == 0 {
		p.Source, p.Select.Channels = plan.Increases, []string{"kwh"}
	}
	switch p.Per = oneOf(c.operator, plan.PerSelection, plan.PerFeeder); c.choose(4) {
	case 0:
		p.Select.Meters, p.Per = []string{"m0", "m1", "m2", "m5"}, plan.PerSelection
	case 1:
		p.Select.Feeders = []plan.FeederSpan{{First: "10", Last: oneOf(c.operator, "10", "20")}}
	default:
		p.Select.All = true
	}
	return p
}

// rowSums go by a row's names and time.
type rowSums map[string]float64

func (s rowSums) add(name keys.Series, values []string, at int64, sum float64) {
	s[fmt.Sprintf("%q %q %q %s", name.Feeder, name.Meter, values, keys.TimeText(at))] += sum
}

// wantedTotal is also for readings, whose sum is their value.
func (c *clerk) wantedTotal(p *plan.Plan) rowSums {
	want, of := rowSums{}, &p.Select
	for meter := range clerkMeters {
		for _, feeder := range c.on[meter] {
			if len(of.Meters) > 0 && !slices.Contains(of.Meters, meterName(meter)) || len(of.Feeders) > 0 && feeder > of.Feeders[0].Last {
				continue
			}
			for slot := range clerkSlots {
				at, values := slotStart(slot).UnixNano(), []string{c.valueOf(clerkNames[0], meter, feeder, slot), c.valueOf(clerkNames[1], meter, feeder, slot)}
				if at < of.From || at >= of.To || !p.Where.Holds(clerkNames, values) {
					continue
				}
				name, sum, bucket := keys.Series{Feeder: feeder}, float64(int(1)<<meter), slotStart(slot).Truncate(p.Bucket.Every).UnixNano()
				if p.Source == plan.Loads {
					sum *= float64(clerkSlot) / float64(min(bucket+int64(p.Bucket.Every), of.To)-max(bucket, of.From))
				}
				if p.Per == plan.PerSelection {
					name.Feeder = ""
				}
				if p.Per == plan.PerMeter {
					name.Meter = meterName(meter)
				}
				want.add(name, values[len(values)-len(p.By):], bucket, sum)
			}
		}
	}
	return want
}

func (c *clerk) total(ctx context.Context, p *plan.Plan) (rowSums, error) {
	got, answer := rowSums{}, query.Run(ctx, c.remote, p)
	for answer.Next() {
		rows := answer.Rows()
		for i, at := range rows.Times {
			got.add(rows.Series, rows.Attributes, at, rows.Figures[min(plan.FigureSum, len(rows.Figures)-1)][i])
		}
	}
	return got, answer.Err()
}

func differingSums(p *plan.Plan, got, want rowSums) error {
	if maps.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }) {
		return nil
	}
	return fmt.Errorf("%+v gives\n%v\nand not\n%v", *p, got, want)
}

func (c *clerk) auditAttributes() {
	plans := []*plan.Plan{c.drawTotal(), c.drawTotal(), c.drawTotal(), c.drawTotal()}
	// One is of each meter's increase, or of readings.
	each := plans[0]
	each.Source, each.Per, each.By, each.Select.Channels = plan.Increases, plan.PerMeter, nil, []string{"kwh"}
	if each.Where = append(each.Where, attribute.Condition{Name: "phase", Values: clerkValues}); c.choose(2) == 0 {
		each.Source, each.Bucket, each.Select.Channels = plan.Readings, plan.Bucket{}, []string{"kw"}
	}
	where := c.drawWhere()
	c.do("audit", func(ctx context.Context) error {
		for _, p := range plans {
			if got, err := c.total(ctx, p); err != nil {
				return err
			} else if err := differingSums(p, got, c.wantedTotal(p)); err != nil {
				return route.Invalid(err)
			}
		}
		if err := c.checkListing(ctx, where); err != nil {
			return err
		}
		return c.pullMirror(ctx)
	})
}

func (c *clerk) list(ctx context.Context, where attribute.Where) (all []attribute.Period, err error) {
	for p, err := range query.Attributes(ctx, c.remote, attribute.Selection{Names: clerkNames, Where: where, From: keys.MinTime, To: keys.MaxTime}, false) {
		if err != nil {
			return nil, err
		}
		all = append(all, p)
	}
	return all, nil
}

// checkIndex returns all periods, if the index leads to those that meet some conditions.
func (c *clerk) checkIndex(ctx context.Context, where attribute.Where) ([]attribute.Period, error) {
	all, err := c.list(ctx, nil)
	if err != nil {
		return nil, err
	}
	some, err := c.list(ctx, where)
	if want := slices.DeleteFunc(slices.Clone(all), func(p attribute.Period) bool { return !where.Holds(clerkNames, p.Values) }); err == nil && fmt.Sprint(some) != fmt.Sprint(want) {
		return nil, route.Invalid(fmt.Errorf("%v lists %v, and not %v", where, some, want))
	}
	return all, err
}

func (c *clerk) checkListing(ctx context.Context, where attribute.Where) error {
	all, err := c.checkIndex(ctx, where)
	for meter := 0; err == nil && meter < clerkMeters; meter++ {
		for _, feeder := range clerkFeeders {
			for slot := -1; slot < clerkSlots; slot++ {
				if got, want := c.listedValues(all, meter, feeder, slot), []string{c.valueOf(clerkNames[0], meter, feeder, slot), c.valueOf(clerkNames[1], meter, feeder, slot)}; !slices.Equal(got, want) {
					return route.Invalid(fmt.Errorf("meter %d on %s has %q for %q in slot %d of %v", meter, feeder, got, want, slot, all))
				}
			}
		}
	}
	return err
}

// listedValues lets a feeder's own period, which comes later, take the place of that for any.
func (c *clerk) listedValues(all []attribute.Period, meter int, feeder string, slot int) []string {
	values, at := make([]string, len(clerkNames)), slotStart(slot).UnixNano()
	for _, p := range all {
		if p.Meter == meterName(meter) && p.From <= at && at < p.To && (p.Feeder == "" || p.Feeder == feeder || c.ids == declared.IDsUnique) {
			values = p.Values
		}
	}
	return values
}

func (c *clerk) pullMirror(ctx context.Context) error {
	pull, err := query.AttributeChanges(ctx, c.remote, c.cursor)
	if err != nil {
		return err
	}
	return c.applyPull(ctx, pull)
}

// applyPull holds the mirror to a listing.
func (c *clerk) applyPull(ctx context.Context, pull *query.AttributePull) error {
	if c.cursor == "" {
		c.mirror = map[string][]attribute.Period{}
	}
	next := maps.Clone(c.mirror)
	for p, err := range pull.Periods() {
		switch {
		case err != nil:
			return err
		case p.Meter == "":
			clear(next)
		case p.Values == nil:
			delete(next, p.Meter)
		default:
			next[p.Meter] = append(slices.Clip(next[p.Meter]), p)
		}
	}
	c.mirror, c.cursor = next, pull.Cursor
	mirrored := slices.Concat(slices.SortedFunc(maps.Values(next), func(a, b []attribute.Period) int { return strings.Compare(a[0].Meter, b[0].Meter) })...)
	all, err := c.list(ctx, nil)
	if err == nil && fmt.Sprint(mirrored) != fmt.Sprint(all) {
		return route.Invalid(fmt.Errorf("the mirror has %v, and not %v", mirrored, all))
	}
	return err
}

// The load has written its index when the delete takes that, and its entries land afterwards.
func TestALoadThatADeleteOvertakesIsStillInTheIndex(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	c.run(t, 1, func() {
		row, where := attribute.Row{Meter: meterName(0), Values: []string{"a", "b"}}, attribute.Where{{Name: "phase", Values: []string{"a"}}}
		c.do("load", func(ctx context.Context) error { return c.loadRows(ctx, clerkNames, row) })
		held, deleted := make(chan struct{}, 1), false
		c.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodWrite || deleted {
				return false
			}
			piece := routetest.Decode[protocol.WriteRequest](x.request).Pieces[0]
			if piece.Asks || !batch.Batch(piece.Batch).Within(keys.Records(keys.SpaceAttributes, row.Meter)) {
				return false
			}
			select {
			case held <- struct{}{}:
			default:
			}
			return true
		}
		c.do("load beside a delete", func(ctx context.Context) error {
			loaded := make(chan error)
			go func() { loaded <- c.loadRows(ctx, clerkNames, row) }()
			<-held
			err := c.client.Delete(ctx, wholeMeter(0))
			c.enqueue(func() { deleted = true })
			if failure := <-loaded; err != nil || failure != nil {
				return route.Invalid(fmt.Errorf("the delete gives %w, and the load %w", err, failure))
			}
			all, err := c.checkIndex(ctx, where)
			if err == nil && len(all) == 0 {
				return route.Invalid(fmt.Errorf("the story is stuck, as %v has not landed", row))
			}
			return err
		})
	})
}

// The meter has no readings, so no mark of the restore covers it. The second cluster has no attributes yet.
func TestNoChangeOfAttributesIsAcknowledgedThatARestoreWouldUndo(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	c.run(t, 1, func() {
		row, storage := attribute.Row{Meter: meterName(1), Values: []string{"a", "b"}}, operating.Storage{Path: c.place}
		c.report(0, "10")
		c.do("load", func(ctx context.Context) error { return c.loadRows(ctx, clerkNames, row) })
		c.save()
		for range 2 {
			var outcomes []error
			c.do("restore", func(ctx context.Context) error {
				options := operating.RestoreOptions{Overwrite: true}
				options.Progress = func(operating.BackupProgress) {
					if outcomes == nil {
						outcomes = []error{c.client.Delete(ctx, wholeMeter(1)), c.loadRows(ctx, clerkNames, row)}
					}
				}
				_, err := c.client.Restore(ctx, storage, options)
				return err
			})
			if len(outcomes) == 0 || slices.ContainsFunc(outcomes, func(err error) bool { return !says(err, "restore") }) {
				c.failf("during the restore, a delete and a load give %v", outcomes)
			}
			c.leave()
			c.found(newWorld(1, nil))
		}
	})
}
