package verify

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"meterline/internal/lab/check/history"
)

// maxExamples is how many violations of each rule are kept in words.
const maxExamples = 12

// largeAnswerPoints make over 32 KiB of text.
const largeAnswerPoints = 1000

// Report is the verdict, and how much it rests on.
type Report struct {
	Violations    map[Rule]*Violations
	Writes, Reads Tally
	Faults        map[string]int
	// Splits and Moves count the new ranges and new seats that the layouts show.
	Splits, Moves int
	// MinorityWrites were sent where they could reach no majority.
	MinorityWrites                     int
	CorrectedKeys, CorrectedOperations int
	// Buckets were checked against the points. For ExactBuckets, only one summary could be right.
	Summaries, Buckets, ExactBuckets int
	// TotalRows were checked in totals and increases. For ExactTotalRows, only one could be right.
	TotalRows, ExactTotalRows, LastReadings int
	// Shed counts the calls that failed in an overload.
	Shed int
	// LargeAnswers came whole by HTTP.
	LargeAnswers int
	// FollowedFeeders and FollowedMeters count the answers that Go clients gave from their copies.
	FollowedFeeders, FollowedMeters int
	// BySQL counts the whole answers to statements.
	BySQL int
	// Erasures counts the acknowledged deletes and settings of the retention, and TooOld the writes that it refused.
	Erasures, TooOld int

	// Billing is nil unless this was a billing run.
	Billing *BillingTally

	// mu guards the violations and the counts of summaries, which several cores add to.
	mu      sync.Mutex
	listing io.Writer
}

// Violations are the breaches of one rule. A call counts once, however many of its points are wrong.
type Violations struct {
	Count    int
	Examples []string
	calls    map[int64]bool
}

// Tally counts writes or reads.
type Tally struct {
	Calls, ByHTTP, Points int
	Outcomes              map[history.Outcome]int
	// Owed calls had to succeed, OwedInFault of them with some node down or recovering.
	Owed, OwedInFault int
	end               time.Duration
}

func newReport(listing io.Writer) *Report {
	return &Report{
		listing:    listing,
		Violations: map[Rule]*Violations{},
		Writes:     Tally{Outcomes: map[history.Outcome]int{}},
		Reads:      Tally{Outcomes: map[history.Outcome]int{}},
		Faults:     map[string]int{},
	}
}

// Passed reports that no rule was broken.
func (r *Report) Passed() bool { return len(r.Violations) == 0 }

// violate notes a breach by a call, or by none if that is zero.
func (r *Report) violate(rule Rule, call int64, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.Violations[rule]
	if v == nil {
		v = &Violations{calls: map[int64]bool{}}
		r.Violations[rule] = v
	}
	if call != 0 && v.calls[call] {
		return
	}
	v.calls[call] = true
	v.Count++
	words := fmt.Sprintf(format, args...)
	fmt.Fprintf(r.listing, "%s: %s\n", rule, words)
	// The first few, and then ever fewer, so that a flood does not hide later episodes.
	if v.Count <= maxExamples/3 || v.Count&(v.Count-1) == 0 && len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, words)
	}
}

func (r *Report) requireOwedCalls() {
	if r.Writes.Owed == 0 || r.Reads.Owed == 0 {
		r.violate(Inconclusive, 0, "service was owed to %d writes and %d reads", r.Writes.Owed, r.Reads.Owed)
	}
}

// BillingTally is what a billing run reached.
type BillingTally struct {
	// These calls were acknowledged.
	Deletes, Exchanges, Withdrawals int
	// Refilings counts the changes to a stored reading's feeders, and Readings those that raw answers were checked for.
	Refilings, Readings int
	// Whole answers were of all meters, and WholeBesideRefiling of them overlapped a refiling.
	Whole, WholeBesideRefiling int
	// AllEstimated answers came while no service was owed, and were not checked.
	AllEstimated int
}

func (t *Tally) count(call history.Call, runs []history.Run) {
	t.Calls++
	t.Outcomes[call.Outcome]++
	t.end = max(t.end, call.End)
	if call.Gateway != "" {
		t.ByHTTP++
	}
	t.Points += countPoints(runs)
}

func countPoints(runs []history.Run) (n int) {
	for _, run := range runs {
		n += len(run.Times)
	}
	return n
}

func (r *Report) countAnswer(read *history.Read) {
	if read.Gateway != "" && read.Outcome == history.Complete && countPoints(read.Runs) >= largeAnswerPoints {
		r.LargeAnswers++
	}
	if read.SQL != "" && read.Outcome == history.Complete {
		r.BySQL++
	}
	if read.Followed && len(read.Query.Meters) > 0 {
		r.FollowedMeters++
	} else if read.Followed {
		r.FollowedFeeders++
	}
}

func (r *Report) add(count *int, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*count += n
}

func (r *Report) describeFaults(h *history.History) {
	for _, f := range h.Faults {
		r.Faults[f.Kind]++
		if f.Problem != "" {
			r.violate(Unhealthy, 0, "%s at %.3fs: %s", f.Kind, f.Start.Sub(h.Epoch).Seconds(), f.Problem)
		}
	}
	seats := map[string][]string{}
	for i, l := range h.Layouts {
		for _, now := range l.Ranges {
			before, known := seats[now.ID]
			if !known && i > 0 {
				r.Splits++
			}
			for _, node := range now.Seats {
				if known && !slices.Contains(before, node) {
					r.Moves++
				}
			}
			seats[now.ID] = now.Seats
		}
	}
}

func (r *Report) String() string {
	var b strings.Builder
	faults := 0
	for _, n := range r.Faults {
		faults += n
	}
	fmt.Fprintf(&b, "length    %v, with %d splits and %d seat moves seen\n", max(r.Writes.end, r.Reads.end).Round(time.Second), r.Splits, r.Moves)
	fmt.Fprintf(&b, "faults    %d: %s\n", faults, counts(r.Faults))
	fmt.Fprintf(&b, "writes    %s\n          %d could reach no majority\n", &r.Writes, r.MinorityWrites)
	fmt.Fprintf(&b, "reads     %s\n          %d whole answers by HTTP had %d points or more\n", &r.Reads, r.LargeAnswers, largeAnswerPoints)
	fmt.Fprintf(&b, "followed  %d answers for feeders and %d for meters came from Go clients' copies\n", r.FollowedFeeders, r.FollowedMeters)
	fmt.Fprintf(&b, "in SQL    %d whole answers\n", r.BySQL)
	fmt.Fprintf(&b, "summaries %d, of %d buckets; %d of those had one right answer\n", r.Summaries, r.Buckets, r.ExactBuckets)
	fmt.Fprintf(&b, "figures   %d rows of totals and increases; %d of those had one right answer; %d last readings\n", r.TotalRows, r.ExactTotalRows, r.LastReadings)
	if r.Shed > 0 {
		fmt.Fprintf(&b, "overload  made %d calls fail\n", r.Shed)
	}
	fmt.Fprintf(&b, "corrected %d keys, with %d reads and writes\n", r.CorrectedKeys, r.CorrectedOperations)
	if r.Erasures > 0 {
		fmt.Fprintf(&b, "erased    %d deletes and settings of the retention; %d writes were too old\n", r.Erasures, r.TooOld)
	}
	if t := r.Billing; t != nil {
		fmt.Fprintf(&b, "billing   %d refilings of a reading, %d deletes, %d exchanges declared and %d withdrawn; %d readings checked\n", t.Refilings, t.Deletes, t.Exchanges, t.Withdrawals, t.Readings)
		fmt.Fprintf(&b, "          %d answers of all meters, %d of them beside a refiling; %d answers in outages were wholly estimated\n", t.Whole, t.WholeBesideRefiling, t.AllEstimated)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		fmt.Fprintf(&b, "VIOLATED  %s, %d times\n", rule, r.Violations[rule].Count)
		for _, example := range r.Violations[rule].Examples {
			fmt.Fprintf(&b, "          %s\n", example)
		}
	}
	if r.Passed() {
		b.WriteString("passed    no violation\n")
	}
	return b.String()
}

func (t *Tally) String() string {
	return fmt.Sprintf("%d (%d by HTTP) of %d points: %s\n          %d had to succeed, %d of them with nodes down or recovering",
		t.Calls, t.ByHTTP, t.Points, counts(t.Outcomes), t.Owed, t.OwedInFault)
}

func counts[K ~string](m map[K]int) string {
	var parts []string
	for _, k := range slices.Sorted(maps.Keys(m)) {
		parts = append(parts, fmt.Sprintf("%d %s", m[k], k))
	}
	return strings.Join(parts, ", ")
}
