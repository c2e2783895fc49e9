package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/declaring"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// declarer is an admin who changes the ids beside some joiners. It is also the setting, whose own code needs real time.
type declarer struct {
	*joiners
	client *client
	state  setting.State
	// reached, if set, is the version that it takes the cluster to have.
	reached format.Speaker
}

// RunDeclaring is Run with joiners, and with an admin who changes the ids and gives up half of the commands. Payers are held up across those.
func RunDeclaring(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.scaleIndexLife()
		w.found()
		j := w.newJoiners(declared.IDsUndeclared)
		w.unique, j.surveyed = true, true
		for _, c := range j.clients {
			j.work(c)
		}
		d := j.newDeclarer()
		w.declarer = d
		d.work()
		w.storm()
		w.heal()
		j.stopped, w.holdsUpJobs = true, nil
		w.runUntil(2*time.Minute, func() bool { return !d.client.busy && j.idle() })
		d.must(j.book.latest().ids)
		d.endDisputes()
		j.finish()
	})
}

func (j *joiners) newDeclarer() *declarer {
	return &declarer{joiners: j, client: j.w.newClient(), state: setting.StateOf(nil)}
}

func (d *declarer) Get() (setting.State, error) { return d.state, nil }

func (d *declarer) Replace(read setting.State, value string) error {
	if read.Claimed != d.state.Claimed {
		return setting.ErrOvertaken
	}
	d.state = setting.State{History: append(slices.Clip(read.History), value), Version: read.Claimed + 1, Claimed: read.Claimed + 1}
	return nil
}

func (d *declarer) Pass(version int64) error {
	d.state.Claimed = max(d.state.Claimed, version)
	return nil
}

// change does what package admin does.
func (d *declarer) change(c *client, ids declared.IDs, then func(error)) *errand {
	var err error
	return c.runErrand(5*time.Minute, func(cluster settle.Cluster) {
		steps := declaring.Declarer{Cluster: cluster, Setting: d, Reached: cmp.Or[format.Speaker](d.reached, c.router), AwaitSurvey: func() error { return settle.AwaitSurvey(cluster) }}
		read, change, began := d.state, declared.Change{IDs: &ids}, d.book.tick()
		value, _ := json.Marshal(change)
		if err = steps.Prepare(read, change); err == nil {
			err = d.Replace(read, string(value))
		}
		if err == nil {
			d.book.beginRule(ids)
			d.book.latest().prepared = cmp.Or(d.book.latest().prepared, began)
			_, err = steps.Spread()
		}
		if err == nil {
			err = steps.AwaitSurvey()
		}
	}, func() {
		if d.w.logf("an admin declared that ids are %s: %v", ids, err); err == nil {
			d.book.endRule()
			d.w.counts["declarations of ids"]++
		}
		then(err)
	})
}

func (d *declarer) must(ids declared.IDs) {
	d.insist("declaring the ids", func(c *client, then func(error)) { d.change(c, ids, then) })
}

func (d *declarer) work() {
	w, c := d.w, d.client
	w.after(c.upTo(pick(c, 50*time.Millisecond, 2*time.Second)), func() {
		if d.stopped {
			return
		}
		c.restartIfStranded()
		d.holdUpJobs()
		// The calls of a command that is given up may still arrive.
		var command *errand
		calls := pick(c, -1, c.rand.IntN(40))
		c.straggles, c.detains = c.chance(0.3), func(*route.Call) bool {
			if calls--; calls == -1 {
				w.after(0, func() { command.giveUp() })
			}
			return false
		}
		ids := pick(c, declared.IDsUndeclared, declared.IDsUndeclared, declared.IDsUnique, declared.IDsUnique, declared.IDsPerFeeder)
		command = d.change(c, ids, func(err error) {
			if c.detains = nil; errors.Is(err, route.ErrInvalid) {
				d.deleteClash()
			} else {
				d.work()
			}
		})
	})
}

// holdUpJobs is a delay of messages, and so stops in a lull as others do.
func (d *declarer) holdUpJobs() {
	w := d.w
	if method, until := pick(d.client, protocol.MethodScan, protocol.MethodWrite, protocol.MethodTicket), w.now+d.client.upTo(3*time.Second); d.client.chance(0.5) {
		w.holdsUpJobs = func(call *route.Call) bool { return call.Method == method && w.now < until && !w.lull }
	}
}

// deleteClash does what a refusal asks for.
func (d *declarer) deleteClash() {
	var clash *settle.Reading
	d.client.runErrand(time.Minute, func(cluster settle.Cluster) { clash, _ = settle.FirstClash(cluster) }, func() {
		if clash == nil {
			d.work()
			return
		}
		d.delete(d.client, point{Series: keys.Series{Meter: clash.Meter}}, func(error) { d.deleteClash() })
	})
}
