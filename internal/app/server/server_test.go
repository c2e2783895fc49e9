package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/app/server"
	"meterline/internal/lab/testport"
)

// startNodes runs nodes in this process until the returned function is called.
func startNodes(t testing.TB, dir string, addrs []string) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	for i, addr := range addrs {
		nodes.Go(func() {
			err := server.Run(ctx, server.Config{
				Dir: filepath.Join(dir, strconv.Itoa(i)), Listen: addr, Join: addrs[:2], SplitBytes: 20_000,
				Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", i),
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	stop = func() {
		cancel()
		nodes.Wait()
	}
	t.Cleanup(stop)
	return stop
}

var freeAddrs = testport.ReserveMany

func TestPointsSurviveSplitsAndRestartAtNewAddresses(t *testing.T) {
	const meters, readings = 200, 300
	dir, addrs := t.TempDir(), freeAddrs(t, 7)
	stop := startNodes(t, dir, addrs)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	connect := func() *client.Client {
		c, err := client.New(client.Config{Addrs: addrs, Patience: 30 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
	until := func(what string, done func() bool) {
		t.Helper()
		for !done() {
			if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
				t.Fatal("gave up waiting for", what)
			}
		}
	}
	c := connect()
	until("init", func() bool { return c.Init(ctx, client.InitOptions{}) == nil })

	value := func(meter, reading int) float64 { return float64((meter*7919 + reading*reading) % 1000) }
	for reading := range readings {
		var points []client.Point
		for meter := range meters {
			points = append(points, client.Point{
				Feeder: strconv.Itoa(meter / 20), Meter: strconv.Itoa(meter), Channel: "w",
				Time: 1e18 + int64(reading)*1e10, Value: value(meter, reading),
			})
		}
		if err := c.Write(ctx, points); err != nil {
			t.Fatal(err)
		}
	}
	until("splits", func() bool {
		status, _ := c.Status(ctx)
		return status.Ranges >= 5 && status.Nodes == len(addrs)
	})

	check := func(c *client.Client) {
		t.Helper()
		rows := c.Query(ctx, client.Query{Feeders: []client.FeederSpan{{First: "0", Last: "99"}}})
		defer rows.Close()
		seen := 0
		for rows.Next() {
			columns := rows.Columns()
			for i, at := range columns.Times {
				meter, reading := seen/readings, seen%readings
				got := fmt.Sprint(columns.Meter, at, columns.Values[i])
				if want := fmt.Sprint(strconv.Itoa(meter), 1e18+int64(reading)*1e10, value(meter, reading)); got != want {
					t.Fatalf("point %d is %s, want %s", seen, got, want)
				}
				seen++
			}
		}
		if err := rows.Err(); err != nil || seen != meters*readings {
			t.Fatalf("read %d points of %d: %v", seen, meters*readings, err)
		}
	}
	check(c)

	// A short window makes a scan brief. This one's answer is too long for that, and must go on.
	const dense = 50_000
	points := make([]client.Point, dense)
	for i := range points {
		points[i] = client.Point{Feeder: "100", Meter: "dense", Channel: "w", Time: 1e18 + int64(i)*1e9, Value: math.Sqrt(float64(i))}
	}
	if err := c.Write(ctx, points); err != nil {
		t.Fatal(err)
	}
	for range 5 {
		rows := c.Query(ctx, client.Query{Meters: []string{"dense"}, From: time.Unix(1e9, 0), To: time.Unix(1e9+dense, 0)})
		var got []client.Point
		for rows.Next() {
			for i, at := range rows.Columns().Times {
				got = append(got, client.Point{Feeder: "100", Meter: "dense", Channel: "w", Time: at, Value: rows.Columns().Values[i]})
			}
		}
		if rows.Err() != nil || !slices.Equal(got, points) {
			t.Fatalf("read %d dense points of %d: %v", len(got), dense, rows.Err())
		}
	}

	stop()
	addrs = freeAddrs(t, len(addrs))
	startNodes(t, dir, addrs)
	check(connect())
}
