// Command registering times the first readings of many meters, whose numbers say nothing of their feeders.
// See journal/skipping-the-directory.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
)

func main() {
	addrs := flag.String("addr", "127.0.0.1:8420", "nodes of an empty cluster")
	meters := flag.Int64("meters", 4_000_000, "new meters")
	size := flag.Int64("batch", 1000, "meters in a write")
	workers := flag.Int("workers", 16, "writes at once")
	moved := flag.Int64("moved", 0, "one in this many meters is one that an earlier batch put on another feeder")
	flag.Parse()
	db, err := client.New(client.Config{Addrs: strings.Split(*addrs, ",")})
	if err != nil {
		log.Fatal(err)
	}
	var next, retries atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	for range *workers {
		all.Go(func() {
			for end := next.Add(*size); end <= *meters; end = next.Add(*size) {
				points := make([]client.Point, 0, *size)
				for i := end - *size; i < end; i++ {
					number := i
					if *moved > 0 && i%*moved == 0 {
						number = i / 2
					}
					points = append(points, client.Point{
						Feeder: strconv.FormatInt(i/1500, 10), Meter: strconv.FormatInt(10_000_000+number*48_271_013%89_999_999, 10),
						Channel: "kw", Time: began.UnixNano(), Value: 1,
					})
				}
				for db.Write(context.Background(), points) != nil {
					retries.Add(1)
				}
			}
		})
	}
	all.Wait()
	fmt.Printf("%.0f meters a second, %d writes sent again\n", float64(*meters)/time.Since(began).Seconds(), retries.Load())
}
