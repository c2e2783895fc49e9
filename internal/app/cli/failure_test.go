package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	influx "github.com/influxdata/influxdb-client-go/v2"
	influxhttp "github.com/influxdata/influxdb-client-go/v2/api/http"
)

func TestInfluxClientLosesNothingThroughNodeFailures(t *testing.T) {
	t.Parallel()
	nodes, u := startCluster(t)
	c := influx.NewClientWithOptions("http://"+u.addr, "any", influx.DefaultOptions().SetBatchSize(100).SetUseGZip(true).SetRetryInterval(100).SetMaxRetries(100).SetLogLevel(0))
	defer c.Close()
	if up, err := c.Ping(t.Context()); !up {
		t.Fatal(err)
	}
	if health, err := c.Health(t.Context()); err != nil || health.Status != "pass" {
		t.Fatal(health, err)
	}
	writer := c.WriteAPI("org", "bucket")
	writer.SetWriteFailedCallback(func(_ string, err influxhttp.Error, _ uint) bool { t.Log("retrying after", &err); return true })
	const points = 5000
	write := func(meter string, i int) {
		writer.WritePoint(influx.NewPoint("power", map[string]string{"feeder": "14", "meter": meter}, map[string]any{"w": i}, time.Unix(1767225600+int64(i), 0)))
	}
	want := csvHeader
	for i := range points {
		if i == 2050 || i == 3050 {
			if err := nodes.Kill(i / 1000); err != nil {
				t.Fatal(err)
			}
		}
		write("1", i)
		want += fmt.Sprintf("14,1,power.w,%s,%d\n", time.Unix(1767225600+int64(i), 0).UTC().Format(time.RFC3339), i)
	}
	// This client retries only when it has something new to send.
	eventually(t, func() bool {
		write("2", 0)
		writer.Flush()
		return u.request(200, "GET", "/v1/points?meter=1", "") == want
	})
}

func TestWithoutAMajority(t *testing.T) {
	t.Parallel()
	nodes, u := startCluster(t)
	const line = "p,feeder=14,meter=1 w=1 1\n"
	u.request(204, "POST", "/write", line)
	for i := 2; i < 5; i++ {
		if err := nodes.Kill(i); err != nil {
			t.Fatal(err)
		}
	}
	// Each check waits seconds for the cluster, so they run side by side whatever -parallel says.
	var checks sync.WaitGroup
	check := func(name string, test func(user)) {
		checks.Go(func() { t.Run(name, func(t *testing.T) { test(user{t, u.addr}) }) })
	}
	check("HTTP write", func(u user) { u.contains(u.request(503, "POST", "/write", line+"bad"), "safe to send") })
	check("write", func(u user) { u.run(exitFailed, line, "write", "--timeout", "1s") })
	for _, format := range []string{"csv", "json", "arrow"} {
		check("HTTP "+format, func(u user) { u.request(503, "GET", "/v1/points?feeder=14&format="+format, "") })
		check("HTTP partial "+format, func(u user) {
			u.contains(u.request(206, "GET", "/v1/points?feeder=14&partial=true&format="+format, ""), "missing")
		})
	}
	for _, format := range []string{"table", "csv", "json", "arrow", "parquet"} {
		check(format, func(u user) {
			path := filepath.Join(u.t.TempDir(), "out")
			args := strings.Fields("query --feeder 14 --timeout 1s --format " + format)
			u.run(exitFailed, "", append(args, "--output", path)...)
			if files, _ := os.ReadDir(filepath.Dir(path)); len(files) > 0 {
				u.t.Errorf("a failed export left %v", files)
			}
			stdout, stderr := u.run(exitPartial, "", append(args, "--partial")...)
			u.contains(stdout, "missing")
			u.contains(stderr, `feeder "14"`)
		})
	}
	checks.Wait()
}
