// Load writes the benchmark's live readings from several clients, as that many gateways would.
// Each argument is a phase: open:BATCHES_A_SECOND or closed:WRITERS, with an optional :district.
// It prints "begin" when a phase has warmed up, and a line of JSON when it ends.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

var (
	addr        = flag.String("addr", client.DefaultAddr, "nodes, with commas between")
	credentials = flag.String("credentials", "", "folder with a token that may write")
	fleet       = flag.Int("meters", 250_000, "meters, as loaded by meterlab bench")
	epoch       = flag.String("start", "2027-01-05T14:05:00Z", "the --start of that load")
	clientCount = flag.Int("clients", 5, "Go clients")
	warmup      = flag.Duration("warmup", 4*time.Second, "of each phase")
	duration    = flag.Duration("duration", 10*time.Second, "of each phase")
)

type phase struct {
	dataset  *workload.Dataset
	feed     *workload.Feed
	clients  []*client.Client
	from, to time.Time

	mu     sync.Mutex
	waits  []time.Duration
	failed int
}

var batches atomic.Int64

func main() {
	flag.Parse()
	start, err := time.Parse(time.RFC3339, *epoch)
	check(err)
	shape := workload.Shape{Seed: 1, Meters: *fleet, Channels: 1, LongDays: 1, PastHours: 1, Shards: 1}
	dataset, err := workload.NewDataset(shape, meters.SlotOf(start.UnixNano()), 0)
	check(err)
	clients := make([]*client.Client, *clientCount)
	for i := range clients {
		clients[i], err = client.New(client.Config{Addrs: strings.Split(*addr, ","), Credentials: *credentials, Timeout: 10 * time.Second})
		check(err)
	}
	for i, arg := range flag.Args() {
		words := strings.Split(arg, ":")
		amount, err := strconv.Atoi(words[1])
		check(err)
		p := &phase{dataset: dataset, feed: workload.NewLive(dataset, 1000, 5000, len(words) < 3), clients: clients}
		if i == 0 {
			for j := range 3 * len(clients) { // fills the caches of routes
				p.write(j, time.Now())
			}
		}
		p.run(words[0] == "open", amount)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (p *phase) run(open bool, amount int) {
	began := time.Now()
	p.from, p.to = began.Add(*warmup), began.Add(*warmup+*duration)
	var writers sync.WaitGroup
	writers.Go(func() {
		time.Sleep(*warmup)
		fmt.Println("begin")
		time.Sleep(time.Until(p.to))
		p.report()
	})
	for i := 0; open && time.Now().Before(p.to); i++ {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(amount))
		time.Sleep(time.Until(due))
		writers.Go(func() { p.write(i, due) })
	}
	for i := 0; !open && i < amount; i++ {
		writers.Go(func() {
			for time.Now().Before(p.to) {
				p.write(i, time.Now())
			}
		})
	}
	writers.Wait()
}

var spareBatches sync.Map // of a *sync.Pool for each client

func (p *phase) write(writer int, due time.Time) {
	c := p.clients[writer%len(p.clients)]
	pool, _ := spareBatches.LoadOrStore(c, &sync.Pool{New: func() any { return target.Client{Client: c}.NewBatch() }})
	batch := pool.(*sync.Pool).Get().(target.Batch)
	defer pool.(*sync.Pool).Put(batch)
	batch.Reset()
	p.feed.Fill(&workload.Emitter{Dataset: p.dataset}, batch, int(batches.Add(1)))
	err := batch.Send(context.Background())
	p.mu.Lock()
	defer p.mu.Unlock()
	switch now := time.Now(); {
	case now.Before(p.from) || now.After(p.to):
	case err != nil:
		p.failed++
	default:
		p.waits = append(p.waits, now.Sub(due))
	}
}

func (p *phase) report() {
	p.mu.Lock()
	defer p.mu.Unlock()
	slices.Sort(p.waits)
	millis := func(percent int) float64 {
		if len(p.waits) == 0 {
			return 0
		}
		return p.waits[(len(p.waits)-1)*percent/100].Seconds() * 1000
	}
	fmt.Printf(`{"saved": %d, "failed": %d, "p50": %.1f, "p99": %.1f, "max": %.0f}`+"\n", len(p.waits), p.failed, millis(50), millis(99), millis(100))
}
