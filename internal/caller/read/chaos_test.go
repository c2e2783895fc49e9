package read_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// chaos runs queries and writes while ranges split and move, and calls are lost, cut, damaged and repeated.
// Queries read negative times and writes go to positive ones, so that every answer can be checked exactly.
type chaos struct {
	*world
	// written counts points. Each has its number as its value.
	written int
}

var seeds = flag.Int("seeds", 60, "how many seeds TestChaos runs")

const chaosFeeders, chaosMeters = 6, 8

func (c *chaos) series() keys.Series {
	return keys.Series{
		Feeder:  fmt.Sprint(c.Rand.IntN(chaosFeeders)),
		Meter:   fmt.Sprint(c.Rand.IntN(chaosMeters)),
		Channel: []string{"", "kw", "volts"}[c.Rand.IntN(3)],
	}
}

func (c *chaos) key() keys.Key {
	name := c.series()
	switch c.Rand.IntN(4) {
	case 0:
		return keys.First(string(keys.AppendDirectoryEntry(nil, name.Key())))
	case 1:
		return keys.Meter(name.Feeder, name.Meter).Start
	}
	return keys.Key{Series: name.Key(), Time: c.Rand.Int64N(120) - 60}
}

func (c *chaos) request() read.Request {
	from := -c.Rand.Int64N(70) - 1
	request := read.Request{From: from, To: min(0, from+c.Rand.Int64N(90))}
	for range c.Rand.IntN(4) {
		request.Meters = append(request.Meters, fmt.Sprint(c.Rand.IntN(chaosMeters+1)))
	}
	for len(request.Meters)+len(request.Spans) == 0 || c.Rand.IntN(4) == 0 {
		first := c.Rand.IntN(chaosFeeders)
		request.Spans = append(request.Spans, callertest.Feeders(first, first+c.Rand.IntN(4)).Spans...)
	}
	for c.Rand.IntN(4) == 0 {
		request.Channels = append(request.Channels, c.series().Channel)
	}
	return request
}

func (c *chaos) batch() (rows []routetest.Row) {
	for range 1 + c.Rand.IntN(12) {
		name := c.series()
		if c.Rand.IntN(3) == 0 {
			name.Meter = fmt.Sprint("new", c.written)
		}
		c.written++
		rows = append(rows, routetest.Row{Series: name, Time: int64(c.written), Value: float64(c.written)})
	}
	return rows
}

func (c *chaos) disturb() {
	switch c.Rand.IntN(6) {
	case 0, 1:
		c.Cluster.Split(c.key())
	case 2:
		c.Cluster.Move(c.key())
	case 3:
		key := c.key()
		c.Cluster.Elect(key, -1)
		c.After(time.Duration(c.Rand.IntN(400))*ms, func() { c.Cluster.Elect(key, c.Rand.IntN(3)) })
	case 4:
		c.Cluster.Evict(c.key())
	case 5:
		// At most two nodes are out at a time, so that every range has a keeper.
		if addr := c.Addrs[c.Rand.IntN(len(c.Addrs))]; len(c.Dead)+len(c.Paused) < 2 && !c.Dead[addr] && !c.Paused[addr] {
			out := []map[string]bool{c.Dead, c.Paused}[c.Rand.IntN(2)]
			out[addr] = true
			c.After(time.Duration(c.Rand.IntN(1000))*ms, func() { delete(out, addr) })
		}
	}
}

func (c *chaos) unreliable(call *route.Call) callertest.Reply {
	isWrite := call.Method == protocol.MethodWrite
	switch c.Rand.IntN(40) {
	case 0:
		return callertest.Reply{Cut: true}
	case 1, 2:
		if isWrite { // the client sees a broken connection, and the node gets the request much later
			c.After(time.Duration(c.Rand.IntN(3000))*ms, func() { c.Honest(call) })
			return callertest.Reply{Cut: true}
		}
	case 3, 4, 5:
		r := c.Honest(call)
		return callertest.Reply{Frames: r.Frames[:c.Rand.IntN(len(r.Frames))], Cut: true}
	case 6:
		if r := c.Honest(call); len(r.Frames) > 1 {
			c.After(time.Second, func() { call.Fail(route.Broken, errors.New("timed out")) })
			return callertest.Reply{Frames: r.Frames[:c.Rand.IntN(len(r.Frames))]}
		} else if isWrite {
			return callertest.Reply{}
		}
	case 7, 8:
		if call.Method == protocol.MethodScan {
			return c.damaged(call)
		}
	}
	return c.Honest(call)
}

// damaged repeats a frame, leaves one out, or flips a bit of a block.
func (c *chaos) damaged(call *route.Call) callertest.Reply {
	frames := c.Honest(call).Frames
	i := c.Rand.IntN(len(frames))
	switch c.Rand.IntN(3) {
	case 0:
		frames = slices.Insert(frames, i, frames[i])
	case 1:
		frames = slices.Delete(frames, i, i+1)
	case 2:
		if body, _ := new(protocol.ScanFrame).UnmarshalMsg(frames[i]); len(body) > 0 {
			body[len(body)-1-c.Rand.IntN(4)] ^= 1 << c.Rand.IntN(8)
		}
	}
	return callertest.Reply{Frames: frames, Cut: true}
}

func runChaos(t *testing.T, seed uint64) (calls int, outcomes map[error]int) {
	c := &chaos{world: newWorld(t, seed, 8)}
	c.Cluster.Relays = true
	c.RestartClient(route.Config{MaxRoutes: []int{6, 1000}[seed%2], Seeds: c.Addrs[:3]})
	c.Serve = c.unreliable
	c.Delay = func(string) time.Duration { return time.Duration(c.Rand.ExpFloat64() * float64(ms)) }
	for range 60 {
		name := c.series()
		for time := -c.Rand.Int64N(60); time < 0; time += 1 + c.Rand.Int64N(3) {
			c.Cluster.Load(name, []int64{time}, []float64{-float64(1 + c.Rand.IntN(2))})
		}
	}
	history := c.Cluster.Rows()
	var checks []func()
	outcomes = map[error]int{}
	for range 60 {
		c.disturb()
		request, rows := c.request(), c.batch()
		query := c.StartQuery(request)
		// Each lost reply costs seconds, so only the longest wait is sure to be enough.
		const ample = 30 * time.Second
		timeout := []time.Duration{3 * ms, 100 * ms, 5 * time.Second, ample}[c.Rand.IntN(4)]
		op := c.StartWrite(rows, timeout)
		checks = append(checks, func() {
			query.Check(routetest.Answer(history, request))
			if err := op.Op.Err(); timeout == ample && errors.Is(err, write.ErrTimeout) {
				t.Fatalf("a write stalled although it had ample time: %v", err)
			}
			outcomes[c.checkWrite(rows, op.Op.Err())]++
		})
		c.Sleep(time.Duration(c.Rand.ExpFloat64() * float64(15*ms)))
	}
	c.RunWhile(func() bool { return true })
	for _, check := range checks {
		check()
	}
	c.Serve = nil
	c.Expect(callertest.Feeders(0, chaosFeeders))
	c.Expect(callertest.Meters("0", "1", "2", "3", "new1", "new2", "new3"))
	return len(c.Calls), outcomes
}

// checkWrite runs after every delayed copy has arrived.
func (c *chaos) checkWrite(rows []routetest.Row, err error) (outcome error) {
	least, most := 1, 1
	switch {
	case errors.Is(err, route.ErrRefused):
		least, most, outcome = 0, 0, route.ErrRefused
	case errors.Is(err, route.ErrUnknown):
		least, outcome = 0, route.ErrUnknown
	case err != nil:
		c.T.Fatalf("a write is neither refused nor unknown: %v", err)
	}
	for _, row := range rows {
		if saves := c.Cluster.Saves(row.Value); saves < least || saves > most {
			c.T.Fatalf("%v was saved %d times by a write that returned %v", row, saves, err)
		}
	}
	return outcome
}

func TestChaos(t *testing.T) {
	total := map[error]int{}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			_, outcomes := runChaos(t, seed)
			for outcome, n := range outcomes {
				total[outcome] += n
			}
		})
	}
	t.Logf("writes: %d saved, %d refused, %d unknown", total[nil], total[route.ErrRefused], total[route.ErrUnknown])
	if len(total) != 3 {
		t.Error("some outcome of a write was never seen")
	}
}

func TestSameSeedMakesSameCalls(t *testing.T) {
	first, _ := runChaos(t, 7)
	if second, _ := runChaos(t, 7); first != second {
		t.Fatalf("%d calls, then %d", first, second)
	}
}
