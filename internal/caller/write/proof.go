package write

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A client's proofs begin with firstProofMeters. They grow while they are quick, and shrink when one runs out of time.
const firstProofMeters, proofGrowth = 64, 4

// Proof completes a range's record of its meters' other feeders: it lists the
// first meters of a span, looks them up in the directory, and sends the rows.
type Proof struct {
	Job
	span    keys.Span
	meters  int
	timeout time.Duration
	// The steps. Those that have ended stay.
	listing *scan.Aside
	entries []string
	lookUp  *LookUp
	telling *Rounds

	done bool
	err  error
}

// Prove prepares a proof for at most that many meters, which gives up about timeout after its first Step.
func (r *Writer) Prove(net route.Network, span keys.Span, meters int, timeout time.Duration) *Proof {
	listing := scan.NewAside(r.router, net)
	listing.Strict, listing.Scan = true, listing.NewScan(keys.All(keys.Span{}), &digest.Spec{Kind: digest.Meters}, span)
	meters = min(meters, cmp.Or(int(r.proofMeters.Load()), firstProofMeters))
	return &Proof{Job: r.NewJob(net), span: span, meters: meters, timeout: timeout, listing: listing}
}

// Step takes in replies and makes the calls that are due.
func (p *Proof) Step(now time.Duration) {
	if p.done {
		return
	}
	if p.Begin(now); p.Deadline == 0 {
		p.Deadline = now + p.timeout
	}
	if done, err := p.advance(); done || err != nil {
		if p.Close(err); err == nil && len(p.entries) == p.meters && proofGrowth*(now-p.Deadline+p.timeout) < p.timeout/2 {
			p.writer.proofMeters.Store(int64(p.meters * proofGrowth))
		}
	} else if p.Due(p.Deadline) {
		p.writer.proofMeters.Store(int64(max(p.meters/proofGrowth, 1)))
		p.Close(ErrTimeout)
	}
}

func (p *Proof) advance() (done bool, err error) {
	if p.lookUp == nil {
		if !p.list() {
			return false, p.listing.Failure
		}
		slices.Sort(p.entries)
		p.lookUp = (&LookUp{entries: p.entries, ids: declared.IDsPerFeeder, tells: true}).begin(&p.Env)
	}
	if l := p.lookUp; p.telling == nil {
		ended := l.Step(&p.Env)
		if gaps := l.aside.Gaps; len(gaps) > 0 {
			return false, fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, gaps[0].Span, gaps[0].Reason)
		} else if !ended || l.aside.Failure != nil {
			return false, l.aside.Failure
		}
		p.telling = NewRepeatable(&p.Job, whereabouts.Notice, l.rows)
	}
	p.telling.Step(true)
	return p.telling.Complete(), p.telling.Failure
}

func (p *Proof) list() (done bool) {
	state := p.listing.Read(&p.Env, p.takeMeter)
	if state == scan.Ready {
		p.listing.Scan.Close()
	}
	return state == scan.Ready || state == scan.Finished && p.listing.Failure == nil
}

// takeMeter ends the proof's span at the first that it has no room for.
func (p *Proof) takeMeter() (goOn bool) {
	series := p.listing.Scan.Records.Series()
	if len(p.entries) == p.meters {
		p.span.End = keys.First(string(digest.Name(digest.Meters, series)))
		return false
	}
	p.entries = append(p.entries, string(keys.AppendDirectoryEntry(nil, series)))
	return true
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
	if p.listing.Scan.Close(); p.lookUp != nil {
		p.lookUp.Close()
	}
	if p.telling == nil || !p.telling.Complete() {
		p.err = cmp.Or(cause, ErrTimeout)
	}
	if p.telling != nil {
		p.telling.Close()
	}
}
