package sim

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	operating "meterline/internal/caller/admin"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/transport"
)

// outpost is a client that can be cut off from some machines.
type outpost struct {
	*operating.Client
	remote *remote.Cluster

	mu     sync.Mutex
	barred []*machine
	conns  []net.Conn
}

func (s *site) newOutpost() *outpost {
	p := new(outpost)
	connect := func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := s.connect(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if slices.ContainsFunc(p.barred, func(m *machine) bool { return m.self.Addr == addr }) {
			return nil, errors.Join(errConnection, conn.Close())
		}
		p.conns = append(p.conns, conn)
		return conn, nil
	}
	p.remote = remote.New(route.Config{Seeds: s.seeds()}, transport.NewPoolFor(transport.Security{Connect: connect}, s.seeds()), 10*time.Second)
	p.Client = operating.New(p.remote)
	return p
}

func (p *outpost) cutOffFrom(machines []*machine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		_ = conn.Close() // pipes cannot fail to
	}
	p.barred, p.conns = machines, nil
}

// divided is a cluster whose first range has its majority on the main machines, and whose last has it in the annex.
type divided struct {
	*operator
	main, annex    []*machine
	admin, gateway *outpost
	buckets        *setting.Cache[setting.Versioned[operating.Buckets]]
	tags           *setting.Cache[setting.Versioned[[]string]]
}

func tellDivided(t *testing.T, story func(*divided)) { tellDividedOf(t, new(operator), story) }

func tellDividedOf(t *testing.T, o *operator, story func(*divided)) {
	d := &divided{operator: o}
	d.run(t, 1, func() {
		r := d.lastRange()
		d.main, d.annex = slices.Concat(r.keepers, r.witnesses), []*machine{d.spare(), d.spare(), r.leader}
		for i, witness := range r.witnesses {
			d.replace(d.lastRange().ID, witness, d.annex[i], false)
		}
		d.admin, d.gateway = d.newOutpost(), d.newOutpost()
		defer d.admin.remote.Close()
		defer d.gateway.remote.Close()
		d.buckets, d.tags = d.gateway.BucketsCache(), d.gateway.IgnoredTagsCache()
		d.complain(d.list("raw", "staging"))
		d.requireRules([]string{"raw", "staging"}, nil)
		story(d)
	})
}

func (d *divided) lastRange() *target {
	for _, r := range d.newestRoutes() {
		if r.Span.End == keys.Everything.End {
			return d.settled(r.ID)
		}
	}
	return nil
}

func (d *divided) list(names ...string) (err error) {
	d.wait(time.Minute, func(ctx context.Context) {
		err = d.admin.SetBuckets(ctx, operating.Buckets{Names: names, AllOrgs: true})
	})
	return err
}

// rules returns what the gateway would admit a write by, once what it last read is too old.
func (d *divided) rules() (names, tags []string, bucketsErr, tagsErr error) {
	d.wait(time.Minute, func(ctx context.Context) {
		time.Sleep(setting.MaxAge + time.Millisecond)
		var buckets setting.Versioned[operating.Buckets]
		var ignored setting.Versioned[[]string]
		buckets, bucketsErr = d.buckets.Get(ctx, setting.MaxAge)
		ignored, tagsErr = d.tags.Get(ctx, setting.MaxAge)
		names, tags = buckets.Value.Names, ignored.Value
	})
	return names, tags, bucketsErr, tagsErr
}

func (d *divided) requireRules(wantNames, wantTags []string) {
	if names, tags, err, tagsErr := d.rules(); errors.Join(err, tagsErr) != nil || !slices.Equal(names, wantNames) || !slices.Equal(tags, wantTags) {
		d.failf("the gateway goes by %q and %q, and not by %q and %q: %v", names, tags, wantNames, wantTags, errors.Join(err, tagsErr))
	}
}

func (d *divided) divide() {
	d.weather.cut = links{}
	d.weather.cut.part(d.main, d.annex)
	d.admin.cutOffFrom(d.annex)
	d.gateway.cutOffFrom(d.main)
}

func TestAGatewayThatWasCutOffLearnsOfAChangeFromAnyRange(t *testing.T) {
	t.Parallel()
	tellDivided(t, func(d *divided) {
		d.gateway.cutOffFrom(d.machines)
		d.complain(d.list("raw"))
		d.do("ignore", func(ctx context.Context) error { return d.admin.DeclareIgnoredTags(ctx, []string{"firmware"}) })
		if names, tags, err, tagsErr := d.rules(); err == nil || tagsErr == nil {
			d.failf("a gateway that reaches no node goes by %q and %q: %v, %v", names, tags, err, tagsErr)
		}

		before := d.lastRange()
		d.insist(before.ID, "a split", func(t *target) bool {
			return t.order(func(r *replica.LedRange) bool { return r.SplitAt(keys.Meter("30", "1").Start, 0) })
		})
		d.settled(d.rightOf(before))
		d.divide()
		for range 8 { // either half may answer
			d.requireRules([]string{"raw"}, []string{"firmware"})
		}
	})
}

// To the annex, this is an outage of the first range, in which writes are owed service.
func TestAChangeOfBucketsThatMissesASideOfAPartitionIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	tellDivided(t, func(d *divided) {
		d.divide()
		if err := d.list("raw"); !errors.Is(err, route.ErrUnknown) {
			d.failf("the change ends with %v", err)
		}
		d.requireRules([]string{"raw", "staging"}, nil)

		d.weather.cut = nil
		d.admin.cutOffFrom(nil)
		d.complain(d.list("raw"))
		d.divide()
		d.requireRules([]string{"raw"}, nil)
	})
}
