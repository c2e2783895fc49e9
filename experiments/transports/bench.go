package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"
)

type bench struct {
	server   *server
	dial     func() client
	duration time.Duration
}

// result is in microseconds a call.
type result struct{ cpu, p50, p99 float64 }

func micros(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }

func (b bench) row() string {
	c := b.dial()
	defer c.close()
	mustCall(c, askLarge)
	memory := b.memoryPerConnection()
	paced := b.measure(c, askTiny, 1, time.Millisecond)
	serial := b.measure(c, askTiny, 1, 0)
	busy := b.measure(c, askTiny, 32, 0)
	large := b.measure(c, askLarge, 1, 0)

	var scans sync.WaitGroup
	scans.Go(func() { b.drive(c, askLarge, 4, 0) })
	beside := b.drive(c, askTiny, 1, time.Millisecond)
	scans.Wait()

	rate, send := b.messages(c)
	return fmt.Sprintf("%.1f\t%.0f\t%.1f\t%.0f\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%d\t",
		paced.cpu, paced.p50, serial.cpu, serial.p50, busy.cpu, large.cpu, large.p50,
		percentile(beside, 50), percentile(beside, 99), memory/1024, rate/1000, send)
}

// mustCall gives each call a deadline, as the real client does.
func mustCall(c client, ask byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	n, err := c.call(ctx, ask)
	check(err)
	for _, frame := range framesFor(ask) {
		n -= len(frame)
	}
	if n != 0 {
		log.Fatalf("the reply is off by %d bytes", n)
	}
}

// drive runs closed loops, and returns the calls' times in order.
func (b bench) drive(c client, ask byte, callers int, gap time.Duration) []time.Duration {
	waits := make([][]time.Duration, callers)
	end := time.Now().Add(b.duration)
	var running sync.WaitGroup
	for i := range waits {
		running.Go(func() {
			for start := time.Now(); start.Before(end); start = time.Now() {
				mustCall(c, ask)
				waits[i] = append(waits[i], time.Since(start))
				time.Sleep(gap)
			}
		})
	}
	running.Wait()
	all := slices.Concat(waits...)
	slices.Sort(all)
	return all
}

func percentile(sorted []time.Duration, p int) float64 { return micros(sorted[len(sorted)*p/100]) }

func (b bench) measure(c client, ask byte, callers int, gap time.Duration) result {
	before := b.server.ask("")
	waits := b.drive(c, ask, callers, gap)
	cpu := b.server.ask("").CPU - before.CPU
	return result{micros(cpu) / float64(len(waits)), percentile(waits, 50), percentile(waits, 99)}
}

// memoryPerConnection is what the server keeps for a client that has made a large call and gone quiet.
func (b bench) memoryPerConnection() float64 {
	const clients = 200
	before := b.server.ask("memory").Memory
	for range clients {
		c := b.dial()
		defer c.close()
		mustCall(c, askLarge)
	}
	time.Sleep(20 * time.Millisecond)
	return float64(b.server.ask("memory").Memory-before) / clients
}

// messages sends 100-byte messages in bursts of 1,000, waiting for each burst
// to arrive. It returns their rate, and the time that the sender spent on each.
func (b bench) messages(c client) (perSecond float64, send time.Duration) {
	message := make([]byte, 100)
	sent, start := int64(0), time.Now()
	for time.Since(start) < b.duration {
		burst := time.Now()
		for range 1000 {
			check(c.send(message))
			sent++
		}
		send += time.Since(burst)
		for b.server.ask("").Delivered < sent {
			if time.Since(burst) > 10*time.Second {
				log.Fatal("messages were lost")
			}
		}
	}
	return float64(sent) / time.Since(start).Seconds(), send / time.Duration(sent)
}

// drain adds up frames until recv fails, and takes end for success.
func drain(recv func() (int, error), end error) (total int, err error) {
	for {
		n, err := recv()
		if err == end { //nolint:errorlint // a wrapped EOF is a broken stream
			return total, nil
		} else if err != nil {
			return total, err
		}
		total += n
	}
}
