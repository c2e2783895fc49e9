package transport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	maxPolled = 5
	// pollPatience bounds the wait for a first seed, and pollGrace that for the others after it.
	pollPatience = 500 * time.Millisecond
	pollGrace    = 100 * time.Millisecond
	// disputePatience replaces the grace once two seeds disagree, since the rest then decide.
	disputePatience = 2 * time.Second
)

// NewPoolFor returns a pool that keeps to the cluster which most of the given addresses belong to.
// The address of a dead node may have passed to another cluster, and would otherwise win by answering first.
func NewPoolFor(security Security, seeds []string) *Pool {
	p := NewPool(security)
	if p.security.Member.isClient() {
		seeds = slices.Clone(seeds[:min(len(seeds), maxPolled)])
		poll := sync.OnceValue(func() error { return p.poll(seeds) })
		p.beforeDial = func(addr string) error {
			if len(seeds) == 1 && (addr == seeds[0] || p.security.Member.Cluster() != "") {
				return nil
			}
			return poll()
		}
	}
	return p
}

// camp is the seeds that belong to one history of one cluster.
type camp struct {
	member *Member
	addrs  []string
}

// poll ties the pool to the largest camp. It fails if there are two of that size.
func (p *Pool) poll(seeds []string) error {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	end := time.AfterFunc(pollPatience, cancel)
	defer end.Stop()
	answers := make(chan camp, len(seeds))
	for _, addr := range seeds {
		security := p.security
		security.Member = NewMember(nil)
		p.workers.Go(func() {
			_ = security.Probe(ctx, addr) // the Member tells whether it answered
			answers <- camp{security.Member, []string{addr}}
		})
	}
	var camps []camp
	for awaited := len(seeds) - 1; awaited >= 0; awaited-- {
		answer := <-answers
		if named := p.security.Member.Cluster(); answer.member.Cluster() == "" || named != "" && answer.member.Cluster() != named {
			continue
		}
		if len(camps) == 0 {
			end.Reset(pollGrace)
		}
		if camps = enlist(camps, answer); len(camps) == 1 && len(camps[0].addrs) > 1 {
			break
		}
		if len(camps) > 1 {
			if len(camps[0].addrs) > len(camps[1].addrs)+awaited {
				break
			}
			end.Reset(disputePatience)
		}
	}
	if len(camps) == 0 {
		return nil // the first cluster met will do
	}
	if len(camps) > 1 && len(camps[0].addrs) == len(camps[1].addrs) {
		return fmt.Errorf("the addresses given lead to different clusters, or copies of one: %s and %s; leave out those that are not yours",
			camps[0].addrs[0], camps[1].addrs[0])
	}
	_, err := p.security.Member.recognize(camps[0].member.identity())
	return err
}

// enlist adds a seed to its camp, and keeps the largest first.
func enlist(camps []camp, seed camp) []camp {
	at := slices.IndexFunc(camps, func(c camp) bool {
		_, err := c.member.recognize(seed.member.identity())
		return err == nil
	})
	if at < 0 {
		return append(camps, seed)
	}
	camps[at].addrs = append(camps[at].addrs, seed.addrs...)
	slices.SortStableFunc(camps, func(a, b camp) int { return cmp.Compare(len(b.addrs), len(a.addrs)) })
	return camps
}
