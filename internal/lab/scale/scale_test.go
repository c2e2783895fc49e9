package scale

import (
	"bytes"
	"runtime"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/app/localcluster"
	"meterline/internal/lab/testport"
)

func TestASmallClusterIsMeasured(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it counts sockets in /proc")
	}
	// The data is too little to split, so the cluster is soon at rest.
	config := Config{Sizes: []int{5}, MiBEach: 0.2, Patience: time.Minute, Window: 2 * time.Second}
	var out bytes.Buffer
	results, err := Run(t.Context(), config, &out)
	if err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	r := results[0]
	if !r.Rested || r.Seats.Sum() != float64(5*r.Ranges) || r.StatusRight != statusProbes || len(r.Hops) != searchProbes || r.Connections.Quantile(0) < 8 {
		_ = printTable(&out, results)
		t.Fatalf("implausible figures:\n%s", &out)
	}
}

func TestTheCheckFindsMissingAndAlteredPoints(t *testing.T) {
	binary, err := localcluster.BuildBinary(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary, Host: testport.NewHost(), Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	store, err := client.New(client.Config{Addrs: cluster.Addrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	data := &dataset{feeders: 2}
	wantWrong := func(when string) {
		t.Helper()
		if err := data.check(t.Context(), store); err == nil || !strings.Contains(err.Error(), "wrong answer") {
			t.Fatalf("%s the check says: %v", when, err)
		}
	}
	wantWrong("before the load")
	if err := data.write(t.Context(), store); err != nil {
		t.Fatal(err)
	}
	if err := data.check(t.Context(), store); err != nil {
		t.Fatal(err)
	}
	if err := store.Write(t.Context(), []client.Point{{Feeder: "1", Meter: "11", Channel: "noise", Time: timeOf(700), Value: 2}}); err != nil {
		t.Fatal(err)
	}
	wantWrong("after a change")
}
