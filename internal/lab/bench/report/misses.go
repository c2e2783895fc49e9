package report

import (
	"fmt"
	"io"
	"time"
)

// allowance is how long a query may take, given the size of its answer.
type allowance struct{ fixed, perMillion time.Duration }

var (
	tight = allowance{25 * time.Millisecond, 50 * time.Millisecond}
	loose = allowance{100 * time.Millisecond, 150 * time.Millisecond}
)

func (a allowance) String() string {
	return fmt.Sprintf("%v + %v a million points", a.fixed, a.perMillion)
}

func (a allowance) missedBy(o *Outcome) bool {
	return o.Err != nil || o.Wait > a.fixed+a.perMillion*time.Duration(o.Points)/1e6
}

// Misses counts the queries that failed, or took longer than their size allows.
// The tight allowance is for calm periods, and the loose one for bursts and failures.
type Misses struct {
	Tight int64 `json:"tight"`
	Loose int64 `json:"loose"`
}

func (m *Misses) add(o *Outcome) {
	if !o.Write && tight.missedBy(o) {
		m.Tight++
	}
	if !o.Write && loose.missedBy(o) {
		m.Loose++
	}
}

func (m *Misses) merge(other Misses) {
	m.Tight += other.Tight
	m.Loose += other.Loose
}

func (r *Report) writeMisses(out io.Writer) {
	table := newTable(out, fmt.Sprintf("period\tqueries\twithin %v\twithin %v", tight, loose))
	for _, p := range r.Periods {
		var queries int64
		var misses Misses
		for _, row := range p.Rows {
			if !row.Write {
				queries += row.Waits.Count()
				misses.merge(row.Misses)
			}
		}
		if queries > 0 {
			fmt.Fprintf(table, "%s\t%d\t%.2f%%\t%.2f%%\n", p.Name, queries, 100*ratio(queries-misses.Tight, queries), 100*ratio(queries-misses.Loose, queries))
		}
	}
	table.Flush()
}
