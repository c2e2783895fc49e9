// Command changes measures what a pull sends after scattered corrections. See journal/changes.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/client"
)

func main() {
	addrs := flag.String("addr", "127.0.0.1:8420", "nodes of an empty cluster")
	meters := flag.Int("meters", 3000, "meters, of which 300 are on each feeder")
	slots := flag.Int("readings", 8640, "readings of each")
	interval := flag.Duration("interval", 15*time.Minute, "time between them")
	flag.Parse()
	db, err := client.New(client.Config{Addrs: strings.Split(*addrs, ",")})
	must(err)
	start := time.Now().Truncate(time.Hour).Add(-time.Duration(*slots) * *interval).UnixNano()
	reading := func(meter, slot int, value float64) client.Point {
		return client.Point{Feeder: strconv.Itoa(meter / 300), Meter: strconv.Itoa(1e7 + meter), Channel: "power.kw", Time: start + int64(slot)*int64(*interval), Value: value}
	}
	var points []client.Point
	for meter := range *meters {
		for slot := range *slots {
			points = append(points, reading(meter, slot, float64(rand.IntN(4000))/1000))
		}
		if len(points) >= 100_000 || meter == *meters-1 {
			must(db.Write(context.Background(), points))
			points = points[:0]
		}
	}
	fmt.Print("everything: ")
	cursor := pull(db, "", nil)
	for _, count := range []int{0, 100, 1000, 3000, 10_000, 30_000} {
		points = points[:0]
		for _, key := range rand.Perm(*meters * *slots)[:count] {
			points = append(points, reading(key%*meters, key / *meters, -float64(count)))
		}
		for some := range slices.Chunk(points, 100) {
			must(db.Write(context.Background(), some))
		}
		fmt.Printf("%d corrections: ", count)
		cursor = pull(db, cursor, points)
	}
}

// pull fails unless it is given all the corrections.
func pull(db *client.Client, cursor string, corrections []client.Point) (next string) {
	missing, points, began := map[client.Point]bool{}, 0, time.Now()
	for _, p := range corrections {
		missing[p] = true
	}
	changes := db.Changes(context.Background(), client.Query{All: true}, cursor)
	for changes.Next() {
		c := changes.Columns()
		points += len(c.Times)
		for i, value := range c.Values {
			if value < 0 {
				delete(missing, client.Point{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel, Time: c.Times[i], Value: value})
			}
		}
	}
	if must(changes.Err()); len(missing) > 0 {
		log.Fatalf("%d corrections are missing", len(missing))
	}
	cost := changes.Explain()
	fmt.Printf("%d points; %d bytes from keepers in %d scans; %v; a cursor of %d bytes\n", points, cost.Bytes, cost.Scans, time.Since(began).Round(time.Millisecond), len(changes.Cursor()))
	return changes.Cursor()
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
