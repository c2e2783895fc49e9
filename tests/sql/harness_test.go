// Package sql tests a gateway's SQL, mostly against a real PostgreSQL that holds the same rows.
package sql

import (
	"context"
	_ "embed"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"meterline/client"
	"meterline/internal/app/localcluster"
	"meterline/internal/lab/testport"
)

// All tests share one cluster, which none writes to. ours and theirs are connection strings, and theirs may be empty.
var binary, node, gateway, ours, theirs string

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "meterline-sql")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if binary, err = localcluster.BuildBinary(dir); err != nil {
		return err
	}
	nodes, err := localcluster.Start(ctx, localcluster.Config{Binary: binary, Host: testport.NewHost(), Dir: dir + "/cluster"})
	if err != nil {
		return err
	}
	defer nodes.Stop()
	started, err := nodes.StartGateway(ctx, 0)
	if err != nil {
		return err
	}
	node, gateway, ours = nodes.Addrs()[0], started.Addr, "postgresql://any@"+started.Addr+"/meterline?sslmode=disable"
	rows := sampleRows()
	if err := fillCluster(ctx, rows); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, binary, "meters", "load", "testdata/meters.csv", "--addr", node).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	if server := os.Getenv("METERLINE_TEST_POSTGRES"); server != "" {
		drop, err := fillPostgres(ctx, server, rows)
		if err != nil {
			return err
		}
		defer drop()
	}
	m.Run()
	return nil
}

// sampleRows has eighths as values, so that sums are the same in any order. Its times surround changes of clock and of year.
// Meter 7 is on three feeders, at times with two values at once, and the channel "odd" has NaN and infinities.
func sampleRows() (rows [][]any) {
	random := rand.New(rand.NewPCG(1, 2))
	starts := []time.Time{
		time.Date(2025, 10, 25, 20, 0, 0, 0, time.UTC), time.Date(2025, 11, 2, 2, 0, 0, 0, time.UTC),
		time.Date(2025, 12, 31, 20, 0, 0, 0, time.UTC), time.Date(2026, 3, 28, 21, 0, 0, 0, time.UTC),
	}
	for _, id := range [][2]string{{"9", "7"}, {"9", "007"}, {"9", "100"}, {"10", "7"}, {"10", "11"}, {"14", "8812"}, {"14", "Zähler, \"1\""}, {"north", "a"}, {"north", "7"}} {
		for _, channel := range []string{"kw", "v", "odd"}[:2+random.IntN(2)] {
			for _, start := range starts[:2+random.IntN(3)] {
				for step := range 24 {
					at := start.Add(time.Duration(step)*30*time.Minute + []time.Duration{0, 0, 0, -time.Microsecond, 7*time.Minute + 1500*time.Millisecond}[random.IntN(5)])
					x := float64(random.IntN(100)-20) / 8
					if channel == "v" {
						x = 200 + float64(random.IntN(480))/8
					} else if channel == "odd" && random.IntN(20) == 0 {
						x = []float64{math.NaN(), math.Inf(1), math.Inf(-1)}[random.IntN(3)]
					}
					if random.IntN(2) > 0 {
						rows = append(rows, []any{id[0], id[1], channel, at, x})
					}
				}
			}
		}
	}
	for step := range 24 { // a register whose meter moves
		rows = append(rows, []any{[]string{"10", "9"}[step/12], "moved", "kw", starts[0].Add(time.Duration(step) * time.Hour), float64(step)})
	}
	return append(rows, []any{"9", "100", "kw", time.Date(1969, 12, 31, 23, 59, 59, 250e6, time.UTC), 1.5})
}

func fillCluster(ctx context.Context, rows [][]any) error {
	c, err := client.New(client.Config{Addrs: []string{node}})
	if err != nil {
		return err
	}
	defer c.Close()
	var points []client.Point
	for i, row := range rows {
		finer := time.Duration(i%2) * 999 // which SQL must drop
		points = append(points, client.Point{Feeder: row[0].(string), Meter: row[1].(string), Channel: row[2].(string), Time: row[3].(time.Time).Add(finer).UnixNano(), Value: row[4].(float64)})
	}
	return c.Write(ctx, points)
}

//go:embed testdata/functions.sql
var functions string

func fillPostgres(ctx context.Context, server string, rows [][]any) (drop func(), err error) {
	admin, err := pgx.Connect(ctx, server)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprint("meterline_test_", rand.Uint64())
	if _, err := admin.Exec(ctx, "CREATE DATABASE "+name+" TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C'"); err != nil {
		return nil, err
	}
	theirs = server + " dbname=" + name + " options='-c TimeZone=UTC -c jit=off'"
	db, err := pgx.Connect(ctx, theirs)
	if err != nil {
		return nil, err
	}
	defer db.Close(ctx)
	_, err = db.Exec(ctx, "CREATE TABLE readings (feeder text, meter text, channel text, time timestamptz, value float8)")
	if err == nil {
		_, err = db.CopyFrom(ctx, pgx.Identifier{"readings"}, []string{"feeder", "meter", "channel", "time", "value"}, pgx.CopyFromRows(rows))
	}
	if err == nil {
		_, err = db.Exec(ctx, "CREATE TABLE latest AS SELECT DISTINCT ON (1, 2, 3) * FROM readings ORDER BY 1, 2, 3, time DESC")
	}
	if err == nil {
		_, err = db.Exec(ctx, functions)
	}
	return func() { _, _ = admin.Exec(ctx, "DROP DATABASE "+name+" WITH (FORCE)") }, err
}

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// needs skips a test unless a variable names what it needs.
func needs(t testing.TB, variable string) string {
	if os.Getenv(variable) == "" {
		t.Skip(variable + " is not set")
	}
	return os.Getenv(variable)
}

func connect(t testing.TB, to string) *pgconn.PgConn {
	if to == "" {
		needs(t, "METERLINE_TEST_POSTGRES")
	}
	conn, err := pgconn.Connect(t.Context(), to)
	check(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}
