package settle

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// readingsPerSlice bounds the memory of a payer, and the time of each of its calls.
const readingsPerSlice = 1 << 14

var errPaidMeanwhile = errors.New("the readings or their debts have changed meanwhile")

// payer may be late: another may have paid its debts, and another feeder have taken the turn since.
// So each call that changes something lapses if its keys are written, and the payer finds its debts unpaid after the call's watch has begun.
type payer struct {
	LookUp
	job *turns.Job
	// readings are those of the present slice.
	readings []Reading
	// own is the feeder that each reading was written under, and joined are each meter's other feeders.
	own    map[Reading]string
	joined map[string][]string
	// pairs ascend. owing has their feeders, by meter.
	pairs []string
	owing map[string][]string
	// overlaps says that another named feeder holds some of the readings.
	overlaps bool
}

func pay(c Cluster, job *turns.Job) (*turns.Payment, error) {
	p := payer{LookUp: LookUp{Cluster: c}, job: job, owing: map[string][]string{}}
	for _, owed := range job.Owed {
		name, _ := keys.ParseSeries(owed.Series) // checked when it was written
		if !slices.Contains(p.owing[name.Meter], name.Feeder) {
			p.owing[name.Meter], p.pairs = append(p.owing[name.Meter], name.Feeder), append(p.pairs, turns.PairOf(owed.Series))
		}
	}
	slices.Sort(p.pairs)
	payment := &turns.Payment{Began: job.Began, Debts: job.Debts}
	if job.IDs == declared.IDsPerFeeder {
		return payment, nil
	}
	if err := p.findJoined(); err != nil {
		return nil, err
	}
	if err := p.payInSlices(); err != nil {
		return nil, err
	}
	ends, err := p.endsOn(p.joined, keys.MaxTime)
	if err != nil {
		return nil, err
	}
	gaps, err := p.findGaps(ends)
	for _, pair := range p.pairs {
		name, _ := keys.ParseSeries(pair)
		rivalled := name.Feeder != "" && slices.ContainsFunc(p.joined[name.Meter], func(feeder string) bool { return feeder != "" })
		outcome := turns.Outcome{Pair: pair, From: ends[name.Meter], Rivalled: rivalled}
		if gap, found := gaps[pair]; found {
			format.Put(&outcome.Gap, gap)
		}
		payment.Outcomes = append(payment.Outcomes, outcome)
	}
	return payment, err
}

// payInSlices goes backwards, so that the later value stands if two feeders owe for one reading.
func (p *payer) payInSlices() error {
	p.own = map[Reading]string{}
	for _, owed := range slices.Backward(p.job.Owed) {
		name, _ := keys.ParseSeries(owed.Series)
		if name.Feeder == "" || keys.IsExchangeChannel(name.Channel) {
			continue
		}
		for _, at := range slices.Backward(owed.Times) {
			r := Reading{name.Meter, name.Channel, at}
			if p.readings, p.own[r] = append(p.readings, r), cmp.Or(p.own[r], name.Feeder); len(p.readings) < readingsPerSlice {
				continue
			}
			if err := p.paySlice(); err != nil {
				return err
			}
			p.readings, p.own = nil, map[Reading]string{}
		}
	}
	return p.paySlice()
}

func (p *payer) paySlice() error {
	slices.Reverse(p.readings)
	// If a loss or an upgrade has come amid the change of ids, others may have the next rule already. That must not keep it from this range.
	if err := p.amend(); err != nil && (!p.job.Ending || !errors.Is(err, errRuleDiffers)) {
		return err
	}
	unnamed := slices.DeleteFunc(p.readings, func(r Reading) bool { return !slices.Contains(p.joined[r.Meter], "") })
	return p.drop(unnamed, func(some []Reading) error {
		_, err := p.ownValues(some)
		return err
	})
}

func (p *payer) findJoined() error {
	meters := slices.Sorted(maps.Keys(p.owing))
	p.joined = onlyEmptyFeeder(meters)
	if p.job.IDs != declared.IDsUnique {
		meters = slices.DeleteFunc(meters, func(meter string) bool { return !slices.Contains(p.owing[meter], "") })
	}
	if len(meters) == 0 {
		return nil
	}
	feeders, err := p.FeedersOfMeters(meters)
	for _, meter := range meters {
		// Two owe at once only if the ids have been declared since.
		if p.joined[meter] = feeders[meter]; len(p.owing[meter]) == 1 {
			p.joined[meter] = slices.DeleteFunc(feeders[meter], func(feeder string) bool { return feeder == p.owing[meter][0] })
		}
	}
	return err
}

func onlyEmptyFeeder(meters []string) map[string][]string {
	feeders := make(map[string][]string, len(meters))
	for _, meter := range meters {
		feeders[meter] = []string{""}
	}
	return feeders
}

// ownValues reads what the owing feeders now hold, and fails unless they still owe, under the same rule.
func (p *payer) ownValues(readings []Reading) (map[Reading]float64, error) {
	// A scan that reached into another range would never find the debts there.
	values, l := map[Reading]float64{}, LookUp{Cluster: p.Cluster, only: &p.job.Span}
	err := l.Find(readings, p.owing, func(feeder string, r Reading, value float64) {
		if feeder == p.own[r] {
			values[r] = value
		}
	})
	if err == nil && (!l.Standing.Owes(p.job.Debts) || l.Standing.IDs != p.job.IDs) {
		err = errPaidMeanwhile
	}
	return values, err
}

// amend gives the values to the other named feeders that hold the readings.
// It writes equal ones too, or an earlier payer's call might yet change them.
func (p *payer) amend() error {
	if !p.job.Amends {
		return nil
	}
	named := map[string][]string{}
	for meter, feeders := range p.joined {
		named[meter] = slices.Clone(feeders)
	}
	holders, err := p.HoldersAmong(p.readings, Named(named))
	if err != nil || len(holders) == 0 {
		return err
	}
	p.overlaps = true
	held := slices.SortedFunc(maps.Keys(holders), Reading.Compare)
	values, err := p.ownValues(held)
	if err != nil {
		return err
	}
	var points batch.Builder
	for _, r := range held {
		for _, feeder := range holders[r] {
			if value, kept := values[r]; kept && feeder != p.own[r] {
				points.Add([]byte(r.on(feeder).Series), r.Time, value)
			}
		}
	}
	return p.Cluster.Write(&points, (*write.Write).AsAmendment, func(write *write.Write, checks []write.Check) {
		if err := p.stillDue(&points, checks, named); err != nil {
			write.Stop(err)
			return
		}
		for _, check := range checks {
			write.Checked(check, true)
		}
	})
}

// stillDue fails unless each of the checks' points is held where it is going, and has its reading's value.
func (p *payer) stillDue(points *batch.Builder, checks []write.Check, named map[string][]string) error {
	var readings []Reading
	for _, check := range checks {
		for _, r := range readingsIn(points, check.From, check.To) {
			readings = append(readings, r)
		}
	}
	targets := LookUp{Cluster: p.Cluster}
	holders, err := targets.HoldersAmong(readings, named)
	// Under another rule they may have been written since, with no turn.
	if err != nil || targets.Standing.IDs != declared.IDsUnique {
		return cmp.Or(err, errRuleDiffers)
	}
	values, err := p.ownValues(readings)
	for _, check := range checks {
		i := check.From
		for feeder, r := range readingsIn(points, check.From, check.To) {
			_, _, value := points.Point(i)
			if i++; !slices.Contains(holders[r], feeder) || math.Float64bits(value) != math.Float64bits(values[r]) {
				return cmp.Or(err, errPaidMeanwhile)
			}
		}
	}
	return err
}

// endsOn returns for each meter a time from which its given feeders have no reading, up to another.
func (l *LookUp) endsOn(feeders map[string][]string, until int64) (map[string]int64, error) {
	ends, spans := map[string]int64{}, map[string][]keys.Span{}
	for _, meter := range slices.Sorted(maps.Keys(feeders)) {
		if ends[meter] = keys.MinTime; l.Lost.Overlaps(keys.Directory(meter)) {
			ends[meter] = keys.MaxTime
		}
		for _, feeder := range feeders[meter] {
			spans[feeder] = append(spans[feeder], keys.Meter(feeder, meter))
		}
	}
	// The feeders that have only a few of the meters are read together.
	groups := [][]keys.Span{nil}
	for _, feeder := range slices.Sorted(maps.Keys(spans)) {
		if own := spans[feeder]; len(own) >= manyScans {
			groups = append(groups, own)
		} else {
			groups[0] = append(groups[0], own...)
		}
	}
	for _, group := range groups {
		request := allTimes(group...)
		request.To, request.Digest = until, &digest.Spec{Kind: digest.Latest}
		if _, err := l.readMany(request, func(last *read.Columns) (keys.Span, bool) {
			if slices.Contains(feeders[last.Meter], last.Feeder) {
				ends[last.Meter] = max(ends[last.Meter], last.Times[0]+1)
			}
			return keys.Meter(last.Feeder, last.Meter), true
		}); err != nil {
			return nil, err
		}
	}
	return ends, nil
}
