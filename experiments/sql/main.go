// Command sql times a meter's hour at a gateway: in each way of asking, and beside queries of the whole fleet.
// It expects the data of `meterlab bench --channels 3`.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var (
	addr   = flag.String("addr", "127.0.0.1:8419", "the gateway")
	pids   = flag.String("pids", "", "the gateway's process id and then the nodes', to compare the ways; without it, waits are compared")
	length = flag.Duration("for", 3*time.Second, "the length of each part")
	rate   = flag.Int("rate", 300, "small queries a second, when waits are compared")
	rounds = flag.Int("rounds", 3, "how often to repeat it all")
)

const hour = "select * from readings where meter = $1 and channel = 'power.kw' and time >= $2 and time < $3"

var fleetWide = [][2]string{
	{"nothing", ""},
	{"increases", "select meter, sum(sum) k from increases('1 day', now() - interval '1 day') where channel = 'energy.kwh' group by 1 order by k desc limit 100"},
	{"percentile", "select feeder, percentile_cont(0.95) within group (order by value) from readings where channel = 'voltage.v' group by 1"},
	{"export", "select count(*) from (select * from readings where channel = 'power.kw' offset 0) s"},
}

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func connect() *pgx.Conn {
	return must(pgx.Connect(ctx, "postgresql://any@"+*addr+"/meterline?sslmode=disable"))
}

// question is a meter's hour, and how many readings it has.
type question struct {
	meter    string
	from, to string
	rows     int
}

func questions() (all []question) {
	var q question
	var from time.Time
	rows := must(connect().Query(ctx, "select meter, date_trunc('hour', time), count(*) from readings where channel = 'power.kw' group by 1, 2 having count(*) > 300"))
	must(pgx.ForEachRow(rows, []any{&q.meter, &from, &q.rows}, func() error {
		q.from, q.to = from.UTC().Format(time.RFC3339), from.Add(time.Hour).UTC().Format(time.RFC3339)
		all = append(all, q)
		return nil
	}))
	return all
}

// asker returns a function that asks on a connection of its own, and counts the rows.
func asker(way string) func(question) int {
	if way == "json" {
		web, body := &http.Client{Transport: &http.Transport{DisableCompression: true}}, new(bytes.Buffer)
		return func(q question) int {
			reply, err := web.Get("http://" + *addr + "/v1/points?format=json&channel=power.kw&meter=" + q.meter + "&from=" + q.from + "&to=" + q.to)
			if err != nil {
				log.Fatal(err)
			}
			defer reply.Body.Close()
			body.Reset()
			must(io.Copy(body, reply.Body))
			return bytes.Count(body.Bytes(), []byte(`"time"`))
		}
	}
	conn := connect().PgConn()
	must(conn.Prepare(ctx, "hour", hour, nil))
	return func(q question) int {
		args := [][]byte{[]byte(q.meter), []byte(q.from), []byte(q.to)}
		var result *pgconn.ResultReader
		switch way {
		case "prepared":
			result = conn.ExecPrepared(ctx, "hour", args, nil, nil)
		case "binary":
			result = conn.ExecPrepared(ctx, "hour", args, nil, []int16{1})
		default:
			result = conn.ExecParams(ctx, hour, args, nil, nil, nil)
		}
		return int(must(result.Close()).RowsAffected())
	}
}

// offer asks at the given times, which are zero for "at once". It returns the waits, sorted.
func offer(way string, all []question, connections int, due <-chan time.Time) (waits []time.Duration) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for range connections {
		ask := asker(way)
		asking.Go(func() {
			for at := range due {
				q := all[rand.IntN(len(all))]
				if at.IsZero() {
					at = time.Now()
				}
				if rows := ask(q); rows != q.rows {
					log.Fatalf("%s: %v has %d rows", way, q, rows)
				}
				mu.Lock()
				waits = append(waits, time.Since(at))
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	slices.Sort(waits)
	return waits
}

// schedule gives times at random, or as fast as they are taken if perSecond is zero. A wait counts from when it was queued.
func schedule(perSecond int) <-chan time.Time {
	due := make(chan time.Time, 60*perSecond)
	go func() {
		defer close(due)
		for at, end := time.Now().Add(100*time.Millisecond), time.Now().Add(*length); time.Now().Before(end); {
			if perSecond == 0 {
				due <- time.Time{}
				continue
			}
			at = at.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(perSecond)))
			time.Sleep(time.Until(at))
			due <- time.Now()
		}
	}()
	return due
}

func cpu(pids []string) (total time.Duration) {
	for _, pid := range pids {
		stat := strings.Fields(string(must(os.ReadFile("/proc/" + pid + "/stat"))))
		total += time.Duration(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) * 10 * time.Millisecond
	}
	return total
}

func compareWays(all []question, pids []string) {
	for _, way := range []string{"json", "prepared", "binary", "plain"} {
		gateway, nodes := cpu(pids[:1]), cpu(pids[1:])
		waits := offer(way, all, 2, schedule(0))
		each := time.Duration(len(waits))
		fmt.Printf("%-10s gateway %v, nodes %v, p50 %v\n", way, (cpu(pids[:1])-gateway)/each, (cpu(pids[1:])-nodes)/each, waits[each/2])
	}
}

func compareWaits(all []question) {
	for _, job := range fleetWide {
		for _, way := range []string{"json", "prepared"} {
			running, stop := context.WithCancel(ctx)
			var analyst sync.WaitGroup
			var done int
			analyst.Go(func() {
				for conn := connect(); job[1] != "" && running.Err() == nil; done++ {
					must(conn.Exec(ctx, job[1]))
				}
			})
			waits := offer(way, all, 16, schedule(*rate))
			stop()
			analyst.Wait()
			fmt.Printf("%-8s beside %-10s (%2d runs): p50 %v, p99 %v\n", way, job[0], done, waits[len(waits)/2].Round(time.Microsecond), waits[len(waits)*99/100].Round(time.Microsecond))
		}
	}
}

func main() {
	flag.Parse()
	all := questions()
	offer("json", all, 16, schedule(0)) // so that the first part finds no colder a cluster than the others
	for range *rounds {
		if *pids == "" {
			compareWaits(all)
		} else {
			compareWays(all, strings.Fields(*pids))
		}
	}
}
