package route

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A router's proofs begin with firstProofMeters. They grow while they are quick, and shrink when one runs out of time.
const firstProofMeters, proofGrowth = 64, 4

// Proof completes a range's record of its meters' other feeders: it lists the
// first meters of a span, looks them up in the directory, and sends the rows.
type Proof struct {
	env
	span    keys.Span
	meters  int
	timeout time.Duration
	// The steps. Those that have ended stay.
	listing *Query
	entries []string
	lookUp  *lookUp
	telling *rounds

	done bool
	err  error
}

// Prove prepares a proof for at most that many meters, which gives up about timeout after its first Step.
func (r *Router) Prove(net Network, span keys.Span, meters int, timeout time.Duration) *Proof {
	q := &Query{env: env{router: r, net: net}}
	q.all = &cursor{scan: newScan(q, keys.All(keys.Span{}), &digest.Spec{Kind: digest.Meters}, span)}
	meters = min(meters, cmp.Or(int(r.proofMeters.Load()), firstProofMeters))
	return &Proof{env: env{router: r, net: net}, span: span, meters: meters, timeout: timeout, listing: q}
}

// Step takes in replies and makes the calls that are due.
func (p *Proof) Step(now time.Duration) {
	if p.done {
		return
	}
	if p.begin(now); p.deadline == 0 {
		p.deadline = now + p.timeout
	}
	if done, err := p.advance(); done || err != nil {
		if p.Close(err); err == nil && len(p.entries) == p.meters && proofGrowth*(now-p.deadline+p.timeout) < p.timeout/2 {
			p.router.proofMeters.Store(int64(p.meters * proofGrowth))
		}
	} else if p.due(p.deadline) {
		p.router.proofMeters.Store(int64(max(p.meters/proofGrowth, 1)))
		p.Close(ErrTimeout)
	}
}

func (p *Proof) advance() (done bool, err error) {
	if p.lookUp == nil {
		if !p.list() {
			return false, p.listing.err
		}
		slices.Sort(p.entries)
		p.lookUp = (&lookUp{entries: p.entries, ids: declared.IDsPerFeeder, tells: true}).begin(&p.env)
	}
	if l := p.lookUp; p.telling == nil {
		ended := l.step(&p.env)
		if gaps := l.query.gaps; len(gaps) > 0 {
			return false, fmt.Errorf("%w: cannot read %s: %s", ErrUnavailable, gaps[0].Span, gaps[0].Reason)
		} else if !ended || l.query.err != nil {
			return false, l.query.err
		}
		p.telling = newRepeatable(&p.env, whereabouts.Notice, l.rows)
	}
	p.telling.step(true)
	return p.telling.complete(), p.telling.failure
}

func (p *Proof) list() (done bool) {
	s := p.listing.all.scan
	p.listing.begin(p.now)
	s.step()
	state := s.next()
	for ; state == ready; state = s.next() {
		series := s.records.Series()
		if len(p.entries) == p.meters {
			p.span.End = keys.First(string(digest.Name(digest.Meters, series)))
			s.close()
			return true
		}
		p.entries = append(p.entries, string(keys.AppendDirectoryEntry(nil, series)))
	}
	p.wake = min(p.wake, p.listing.wake)
	return state == finished && p.listing.err == nil
}

// Proven returns the keys whose rows have all been saved, once the proof has ended well.
func (p *Proof) Proven() keys.Span { return p.span }

// Done reports whether the proof has ended.
func (p *Proof) Done() bool { return p.done }

// Err says why it failed.
func (p *Proof) Err() error { return p.err }

// Close ends the proof.
func (p *Proof) Close(cause error) {
	if p.done {
		return
	}
	p.done, p.err = true, cause
	if p.listing.all.close(); p.lookUp != nil {
		p.lookUp.scan.close()
	}
	if p.telling == nil || !p.telling.complete() {
		p.err = cmp.Or(cause, ErrTimeout)
	}
	if p.telling != nil {
		p.telling.close()
	}
}
