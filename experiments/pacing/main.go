//go:build linux

// Command pacing starts a cluster of local processes, sends it lines in phases, and reads every point back. Linux only.
// journal/presplitting.md and journal/pacing.md have the results.
//
// A phase is KIND:BATCHES_A_SECOND:SECONDS. The kinds are scattered, district, new (scattered, with 2% new meters),
// stray (district, with no feeder on one line in 1,000) and idle. All follow a cold start, in which every meter reports once.
package main

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meterline/client"
)

var (
	program = flag.String("program", "meterline", "the server")
	nodes   = flag.Int("nodes", 20, "processes")
	threads = flag.Int("threads", 1, "of each")
	port    = flag.Int("port", 22000, "the first one's")
	meters  = flag.Int("meters", 1_500_000, "on feeders of 1,000")
	size    = flag.Int("batch", 5000, "lines in a batch after the cold start")
	senders = flag.Int("senders", 300, "batches under way at once in the cold start")
	via     = flag.Int("via", 0, "nodes that take lines after the cold start, or all")
	limit   = flag.Duration("limit", time.Minute, "of the cold start")
	dir     = flag.String("dir", os.TempDir(), "where the data goes")
)

const coldBatch = 5000

var (
	servers       []*exec.Cmd
	web           = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}
	saved, failed atomic.Int64
	// Each batch has a second of its own.
	seconds, newMeters atomic.Int64
)

func addr(i int) string { return "127.0.0.1:" + strconv.Itoa(*port+i) }

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	flag.Parse()
	root, err := os.MkdirTemp(*dir, "pacing")
	check(err)
	defer func() {
		for _, s := range servers {
			_, _ = s.Process.Kill(), s.Wait()
		}
		check(os.RemoveAll(root))
	}()
	db := start(root)
	if !coldStart(db) {
		return
	}
	if flag.NArg() > 0 {
		time.Sleep(3 * time.Second)
		check(exec.Command(*program, "balance", "pause", "--addr", addr(0), "--timeout", "15s").Run())
	}
	for _, phase := range flag.Args() {
		var kind string
		var rate, length int
		_, err := fmt.Sscan(strings.ReplaceAll(phase, ":", " "), &kind, &rate, &length)
		check(err)
		offer(kind, rate, time.Duration(length)*time.Second)
	}
	rows, read := db.Query(context.Background(), client.Query{Feeders: []client.FeederSpan{{Last: "999999"}}}), 0
	for rows.Next() {
		read += len(rows.Columns().Times)
	}
	if rows.Err() != nil || int64(read) != saved.Load() {
		fmt.Printf("  WRONG: %d points were saved, and %d read: %v\n", saved.Load(), read, rows.Err())
	}
}

func start(root string) *client.Client {
	for i := range *nodes {
		s := exec.Command(*program, "node", "--dir", fmt.Sprint(root, "/", i), "--name", fmt.Sprint("n", i), "--listen", addr(i), "--join", addr(0)+","+addr(1), "--memory", "1GiB")
		s.Env, s.SysProcAttr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *threads)), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		check(s.Start())
		servers = append(servers, s)
	}
	check(exec.Command(*program, "init", "--addr", addr(0), "--timeout", "30s").Run())
	db, err := client.New(client.Config{Addrs: []string{addr(0)}})
	check(err)
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if status, err := db.Status(context.Background()); err == nil && status.Nodes == *nodes {
			break
		}
	}
	time.Sleep(2 * time.Second)
	return db
}

func cpuSeconds() (sum float64) {
	for _, s := range servers {
		stat, err := os.ReadFile(fmt.Sprint("/proc/", s.Process.Pid, "/stat"))
		check(err)
		for _, field := range strings.Fields(string(stat))[13:15] {
			ticks, _ := strconv.Atoi(field)
			sum += float64(ticks) / 100
		}
	}
	return sum
}

// lines returns the batch of a number.
func lines(kind string, number, count int) (text []byte) {
	batches, at := *meters/count, 1767225600+seconds.Add(1)
	for i := range count {
		meter := number%batches + i*batches
		if kind == "district" || kind == "stray" {
			meter = number*7919%batches*count + i
		}
		feeder := 1 + meter/1000
		if kind == "new" && rand.IntN(50) == 0 {
			meter = *meters + int(newMeters.Add(1))*7919%10_000_019
		}
		if text = append(text, "power"...); kind != "stray" || rand.IntN(1000) != 0 {
			text = strconv.AppendInt(append(text, ",feeder="...), int64(feeder), 10)
		}
		text = strconv.AppendInt(append(text, ",meter="...), int64(meter), 10)
		text = strconv.AppendInt(append(text, " kw="...), int64(rand.IntN(1000)), 10)
		text = append(strconv.AppendInt(append(text, ' '), at, 10), '\n')
	}
	return text
}

// send tries each second until the batch is saved, or it is too late.
func send(text []byte, among int, end time.Time) {
	for ; time.Now().Before(end); time.Sleep(time.Second) {
		reply, err := web.Post("http://"+addr(rand.IntN(among))+"/api/v2/write?precision=s", "text/plain", bytes.NewReader(text))
		if err == nil {
			_, _ = io.Copy(io.Discard, reply.Body)
			if check(reply.Body.Close()); reply.StatusCode == http.StatusNoContent {
				saved.Add(int64(bytes.Count(text, []byte("\n"))))
				return
			}
		}
		failed.Add(1)
	}
}

// coldStart offers all batches within two seconds.
func coldStart(db *client.Client) (complete bool) {
	began, cpu, batches := time.Now(), cpuSeconds(), *meters/coldBatch
	places := make(chan struct{}, *senders)
	var all sync.WaitGroup
	for number := range batches {
		time.Sleep(time.Until(began.Add(2 * time.Second * time.Duration(number) / time.Duration(batches))))
		places <- struct{}{}
		all.Go(func() {
			send(lines("scattered", number, coldBatch), *nodes, began.Add(*limit))
			<-places
		})
	}
	all.Wait()
	took, used := time.Since(began), cpuSeconds()-cpu
	status, _ := db.Status(context.Background())
	fmt.Printf("%d nodes, cold: %d of %d batches in %.1f s, %.0f s of CPU, %d failed tries, %d ranges\n", *nodes, saved.Load()/coldBatch, batches, took.Seconds(), used, failed.Swap(0), status.Ranges)
	return saved.Load() == int64(batches*coldBatch)
}

// offer sends batches at random times, and leaves the first quarter out of its figures.
func offer(kind string, rate int, length time.Duration) {
	var all sync.WaitGroup
	var mu sync.Mutex
	var cpu float64
	waits, began := []time.Duration{}, time.Now()
	all.Go(func() {
		time.Sleep(length / 4)
		before := cpuSeconds()
		time.Sleep(length * 3 / 4)
		cpu = (cpuSeconds() - before) / (length * 3 / 4).Seconds()
	})
	for number, due := 0, began; kind != "idle" && due.Before(began.Add(length)); number, due = number+1, due.Add(rand.N(2*time.Second/time.Duration(rate))) {
		text := lines(kind, number, *size)
		time.Sleep(time.Until(due))
		all.Go(func() {
			send(text, cmp.Or(*via, *nodes), due.Add(15*time.Second))
			if due.After(began.Add(length / 4)) {
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, time.Since(due))
			}
		})
	}
	all.Wait()
	fmt.Printf("  %s %d/s: %.2f cores", kind, rate, cpu)
	if slices.Sort(waits); len(waits) > 0 {
		fmt.Printf(", %d/%d/%d ms, %d failed", waits[len(waits)/2].Milliseconds(), waits[len(waits)*9/10].Milliseconds(), waits[len(waits)*99/100].Milliseconds(), failed.Swap(0))
	}
	fmt.Println()
}
