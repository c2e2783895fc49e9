// Command attributes writes the file and the readings that journal/attributes.md measures, and times and checks queries of them.
//
//	go run ./experiments/attributes -rows 40000000 > meters.csv
//	go run ./experiments/attributes -addr 127.0.0.1:8420 -meters 20000 -write
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"time"

	"meterline/client"
)

const perTransformer, perFeeder, step, days = 100, 2000, 15 * time.Minute, 7

var first = time.Date(2026, 10, 1, 0, 0, 0, 0, time.UTC)

// idOf scatters neighbours over the ids, as a utility's are.
func idOf(meter int) string { return fmt.Sprint(10_000_000 + meter*7919%80_000_021) }

// A meter's load is constant, so every sum is known.
func loadOf(meter int) float64 { return float64(1 + meter*meter%13) }

func main() {
	rows, meters := flag.Int("rows", 0, "write a file of so many rows"), flag.Int("meters", 20_000, "the first of those that have readings")
	addr, write := flag.String("addr", "", "a node"), flag.Bool("write", false, "send the readings first")
	flag.Parse()
	if *rows > 0 {
		out := bufio.NewWriter(os.Stdout)
		fmt.Fprintln(out, "meter,valid_from,transformer,phase,tariff")
		for meter := range *rows {
			fmt.Fprintf(out, "%s,%d-%02d-01,T%d,%c,%s\n", idOf(meter), 2010+meter%15, 1+meter%12, meter/perTransformer, 'A'+meter%3, [...]string{"day", "tou"}[meter%7/6])
		}
		must(out.Flush())
		return
	}
	c, err := client.New(client.Config{Addrs: []string{*addr}})
	must(err)
	defer c.Close()
	if *write {
		send(c, *meters)
	}
	day := client.Query{From: first.AddDate(0, 0, 3), To: first.AddDate(0, 0, 4), All: true, Channels: []string{"kw"}}
	week, one := day, day
	week.From, week.To, one.Where = first, first.AddDate(0, 0, days), []client.Condition{{Name: "transformer", Values: []string{"T51"}}}
	measure(c, "one transformer's day", client.SummaryQuery{Query: one, Every: step, Total: true}, 51*perTransformer, 52*perTransformer)
	measure(c, "a plain total of the week", client.SummaryQuery{Query: week, Every: time.Hour, Total: true}, 0, *meters)
	measure(c, "the week by phase", client.SummaryQuery{Query: week, Every: time.Hour, By: []string{"phase"}}, 0, *meters)
	measure(c, "the week by transformer", client.SummaryQuery{Query: week, Every: time.Hour, By: []string{"transformer"}}, 0, *meters)
}

func send(c *client.Client, meters int) {
	var points []client.Point
	for meter := range meters {
		for at := first; !at.After(first.AddDate(0, 0, days)); at = at.Add(step) {
			points = append(points, client.Point{Feeder: fmt.Sprint(meter / perFeeder), Meter: idOf(meter), Channel: "kw", Time: at.UnixNano(), Value: loadOf(meter)})
		}
		if len(points) > 200_000 || meter == meters-1 {
			must(c.Write(context.Background(), points))
			points = points[:0]
		}
	}
}

// measure takes the meters whose loads the answer must add up to.
func measure(c *client.Client, name string, q client.SummaryQuery, from, to int) {
	var want float64
	for meter := from; meter < to; meter++ {
		want += loadOf(meter) * float64(q.To.Sub(q.From)/q.Every)
	}
	var times []time.Duration
	var last client.Explanation
	for range 11 {
		rows, sum := c.Summarize(context.Background(), q), 0.0
		for rows.Next() {
			for _, s := range rows.Run().Summaries {
				sum += s.Sum
			}
		}
		if must(rows.Err()); math.Abs(sum/want-1) > 1e-9 {
			log.Fatalf("%s adds up to %v, and not %v", name, sum, want)
		}
		last = rows.Explain()
		times = append(times, last.Elapsed)
	}
	slices.Sort(times)
	fmt.Printf("%s: %v, %d scans, %d bytes\n", name, times[len(times)/2], last.Scans, last.Bytes)
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
