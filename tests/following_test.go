package tests

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"
)

func TestAGatewayFollowsAndShowsEveryWriteAtOnce(t *testing.T) {
	c := startCluster(t, setup{nodes: 5})
	reader, writer, now := c.nodes[0], c.nodes[1], time.Now().Unix()
	post := func(feeder, meter string, value int, at int64) {
		t.Helper()
		check(t, writer.post(fmt.Sprintf("power,feeder=%s,meter=%s kw=%d %d", feeder, meter, value, at)).is(http.StatusNoContent))
	}
	const byFeeder, byMeter = "/v1/points?feeder=7&last=5m&format=csv", "/v1/points?meter=1&last=5m&format=csv"
	scans := func() float64 { return c.total(func(n *node) float64 { return n.metric("meterline_scans_total") }) }
	post("7", "1", 1, now-10)
	const crowd = 100
	for _, path := range []string{byFeeder, byMeter} {
		eventually(t, "a crowd that needs few scans", func() error {
			before := scans()
			var readers sync.WaitGroup
			for range crowd {
				readers.Go(func() { reader.get(path) })
			}
			readers.Wait()
			made := scans() - before
			return expect(made < crowd/4, "%d queries made %v scans", crowd, made)
		})
	}
	for i := range 30 {
		value := 770_000 + i
		want := fmt.Sprint(",", value, "\n")
		// A correction, a late point, a new meter, and a meter that moves.
		post("7", "1", value, now-10-int64(i%2*i))
		check(t, reader.get(byFeeder).is(http.StatusOK, want))
		check(t, reader.get(byMeter).is(http.StatusOK, want))
		post("7", fmt.Sprint("new", i), -value, now-5)
		check(t, reader.get(byFeeder).is(http.StatusOK, fmt.Sprint(",", -value, "\n")))
		post("8", fmt.Sprint("new", i), value, now-1)
		check(t, reader.get(fmt.Sprint("/v1/points?last=5m&format=csv&meter=new", i)).is(http.StatusOK, want, fmt.Sprint(",", -value, "\n")))
	}
}
