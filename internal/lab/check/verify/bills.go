package verify

import (
	"math"
	"slices"

	"meterline/internal/lab/check/history"
)

// bill is what one row of a billing run's answer may say, or one meter's part in it.
type bill struct {
	// The sum is measured if the row has no mark, and guessed otherwise.
	measured, guessed bounds
	// spanned is the share of the bucket that readings span, added up over the spanning meters.
	spanned, spanning bounds
	count, estimated  bounds
}

func (b bounds) plus(c bounds) bounds { return bounds{b.low + c.low, b.high + c.high} }

func (b bounds) times(x float64) bounds { return bounds{b.low * x, b.high * x} }

func (b *bill) add(c *bill) {
	*b = bill{
		b.measured.plus(c.measured), b.guessed.plus(c.guessed), b.spanned.plus(c.spanned), b.spanning.plus(c.spanning),
		b.count.plus(c.count), b.estimated.plus(c.estimated),
	}
}

func (b *bill) sum(row history.Summary) bounds {
	if row.Estimated > 0 {
		return b.guessed
	}
	return b.measured
}

func (b *bill) covered() bounds {
	return bounds{b.spanned.low / max(b.spanning.high, 1), min(1, b.spanned.high/max(b.spanning.low, 1))}
}

// billSlack is for rounding, and far below any growth or load.
const billSlack = 1e-6

// checkBills checks the rows of a total or an increase.
func (b *billing) checkBills(r *history.Read) {
	q := r.Query
	byFeeder := len(q.Meters) == 0 && (!q.All || !q.Total)
	bills := b.bills(r, byFeeder)
	seen, sums := map[rowName]bool{}, map[rowName]*history.Summary{}
	for _, row := range r.Summaries {
		name := nameRow(q, row.Series, row.Time, byFeeder)
		want := bills[name]
		switch {
		case want == nil || seen[name]:
			b.report.violate(WrongBill, r.ID, "read %s gave %+v twice, or where nothing was written", r.Call, row)
			continue
		case !want.estimated.hold(float64(row.Estimated), 0):
			b.report.violate(WrongMark, r.ID, "read %s gave %+v, where %v may be estimated", r.Call, row, want.estimated)
		case !want.sum(row).hold(row.Sum, billSlack) || !want.count.hold(float64(row.Count), 0) || !want.covered().hold(row.Covered, billSlack):
			b.report.violate(WrongBill, r.ID, "read %s gave %+v, and not the sum %v, the count %v and the coverage %v", r.Call, row, want.sum(row), want.count, want.covered())
		}
		if sum := want.sum(row); sum.low == sum.high {
			b.report.ExactTotalRows++
		}
		seen[name] = true
		sum := entry(sums, nameRow(q, row.Series, row.Time, false))
		sum.Sum, sum.Estimated = sum.Sum+row.Sum, sum.Estimated+row.Estimated
	}
	b.report.TotalRows += len(r.Summaries)
	for name, want := range bills {
		if want.spanning.low > 0 && !seen[name] {
			b.report.violate(WrongBill, r.ID, "read %s lacks the row of %s", r.Call, describe(name.Series, name.time))
		}
	}
	// A step that is being refiled may be either feeder's, but it is just one's.
	if byFeeder && q.All && b.ids == history.Unique {
		for name, want := range b.bills(r, false) {
			if got := entry(sums, name); !want.sum(*got).hold(got.Sum, billSlack) {
				b.report.violate(WrongBill, r.ID, "read %s has feeders that add up to %v for %s, and not to %v", r.Call, got.Sum, describe(name.Series, name.time), want.sum(*got))
			}
		}
	}
}

func nameRow(q history.Query, s history.Series, time int64, byFeeder bool) rowName {
	if q.Total || q.ByFeeder {
		s.Meter = ""
	}
	if !byFeeder || q.Total {
		s.Feeder = ""
	}
	return rowName{s, time}
}

// bills returns every row that a read may give.
func (b *billing) bills(r *history.Read, byFeeder bool) map[rowName]*bill {
	rows := map[rowName]*bill{}
	for _, a := range b.ledger.selected(r.Query) {
		pieces := func(read history.Call) []piece { return a.holds(read, b.finish.lapseFor(read)) }
		if r.Query.Increase {
			pieces = func(read history.Call) []piece { return a.steps(read, b.ids) }
		}
		m := meterBills{Query: r.Query, account: a, byFeeder: byFeeder, rows: map[rowName]*bill{}}
		for _, p := range pieces(r.Call) {
			// Only a declaration could tell an id on several feeders from several meters.
			p.mayGuess = p.mayGuess || !p.sure || b.ids != history.Unique && len(a.feeders) > 1
			m.add(p)
		}
		for name, part := range m.rows {
			if part.estimated.high > 0 {
				part.count.low = 0
			}
			entry(rows, name).add(part)
		}
	}
	return rows
}

// meterBills is one meter's part in each row of an answer.
type meterBills struct {
	history.Query
	account  *account
	byFeeder bool
	rows     map[rowName]*bill
}

func (m *meterBills) add(p piece) {
	feeders := []string{""}
	if m.byFeeder {
		feeders, p.sure = p.feeders, p.sure && p.owned
	}
	for _, feeder := range feeders {
		s := history.Series{Feeder: feeder, Meter: m.account.meter, Channel: m.account.channel}
		if !selects(m.Query, s) {
			continue
		}
		p, every := p, int64(m.Every)
		if own, has := p.ownAmounts[feeder]; m.byFeeder && has {
			p.amount = p.amount.with(own)
		}
		if m.byFeeder && slices.Contains(p.skippers, feeder) {
			p.amount.high = history.MostPerStep * float64((p.to-p.from)/billingStep)
		}
		// A step's closing reading gives a row, and counts in it, even at the very start of a bucket.
		for at := bucketOf(max(p.from, m.From), every); max(at, m.From) <= p.to && at < m.To && p.from < m.To; at += every {
			m.addPart(entry(m.rows, nameRow(m.Query, s, at, m.byFeeder)), p, max(at, m.From), min(at+every, m.To))
		}
	}
}

// addPart adds as much of a piece as lies between from and to.
func (m *meterBills) addPart(row *bill, p piece, from, to int64) {
	overlap := float64(min(p.to, to) - max(p.from, from))
	if row.count.high = 1; overlap == 0 {
		return
	}
	weight, most := overlap/float64(to-from), 2.0*history.MostPerStep
	if m.Increase {
		weight, most = overlap/float64(p.to-p.from), most*math.Ceil(float64(p.to-p.from)/float64(billingStep))
	}
	part := bill{measured: p.amount.times(weight), spanned: bounds{1, 1}.times(overlap / float64(m.Every))}
	if row.spanning.high = 1; p.sure {
		row.spanning.low = 1
	} else {
		part.measured.low, part.spanned.low = 0, 0
	}
	if part.guessed = part.measured; p.mayGuess {
		part.guessed, row.estimated.high = bounds{0, most * weight}, 1
	}
	if p.sure && p.mustGuess {
		row.estimated.low = 1
	}
	if p.sure && p.from >= from {
		row.count.low = 1
	}
	row.add(&part)
}
