package httpapi

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/dataio/export"
	"meterline/internal/lab/testport"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// besideADeadRange returns a gateway with the least memory. Feeder 1 has 20,000 points, and all nodes of feeder 2 are gone.
// Its client never gives a range up by itself, so no test here depends on how soon it asks.
func besideADeadRange(t *testing.T) *gateway {
	var addrs []string
	for range 10 {
		addrs = append(addrs, testport.Reserve(t))
	}
	model := routetest.New(1, addrs)
	times, values := make([]int64, 20_000), make([]float64, 20_000)
	for i := range times {
		times[i], values[i] = int64(i)*int64(100*time.Millisecond), 1/float64(i+1)
	}
	model.Load(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, times, values)
	sound, dead := keys.Feeders("1", "1").Start, keys.Feeders("2", "2").Start
	model.Move(sound, 0, 1, 2, 3, 4)
	model.Split(dead)
	model.Move(dead, 5, 6, 7, 8, 9)
	for _, addr := range addrs[:5] {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		server := transport.NewServer(transport.ServerConfig{Calls: func(_ context.Context, method uint8, request []byte, reply *transport.Reply) error {
			for _, frame := range model.Handle(addr, method, request) {
				if method == protocol.MethodHello {
					hello := routetest.Decode[protocol.HelloReply](frame)
					hello.Time = time.Now().UnixNano()
					frame = routetest.Encode(hello)
				}
				if err := reply.Send(frame); err != nil {
					return err
				}
			}
			return nil
		}})
		go server.Serve(listener) //nolint:errcheck // it ends with Close
		t.Cleanup(func() { _ = server.Close() })
	}
	db, err := client.New(client.Config{Addrs: addrs[:2], Patience: time.Hour, NoFollow: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(db.Close)
	return newGateway(t, defaultLimits, func(a *API) {
		a.queries.limit, a.config.Client, a.lane = int64(admission.MinBudget.HTTPQueries()), db, db.Lane
		a.query = func(ctx context.Context, q client.Query) export.Rows { return db.Query(ctx, q) }
	})
}

const firstHour = "&from=1970-01-01T00:00:00Z&to=1970-01-01T01:00:00Z"

func (g *gateway) mustServeTheSoundRange() {
	g.t.Helper()
	for _, path := range []string{"/v1/points?feeder=1" + firstHour, "/v1/points?feeder=1", "/v1/summary?feeder=1&every=1h&total=true" + firstHour} {
		if r := g.do("GET", path, "", ""); r.status != http.StatusOK || r.err != nil {
			g.t.Errorf("%s: %d %.200s %v", path, r.status, r.body, r.err)
		}
	}
}

func TestQueriesThatWaitForADeadRangeLeaveOthersTheirMemory(t *testing.T) {
	t.Parallel()
	for path, count := range map[string]int{"/v1/points?feeder=2": 20, "/v1/summary?feeder=2&every=1h&total=true": 3} {
		g := besideADeadRange(t)
		for range count {
			g.stall("GET " + path + firstHour + " HTTP/1.1\r\nHost: localhost\r\n\r\n")
		}
		g.awaitRequests(g.queries, count)
		g.mustServeTheSoundRange()
		g.awaitRequests(g.queries, count)
	}
}

func TestAQueryThatHoldsMuchForADeadRangeGivesWay(t *testing.T) {
	t.Parallel()
	g := besideADeadRange(t)
	const fit = 12 // in the part for vast queries
	ended := make(chan string, fit)
	for range fit {
		conn := g.stall("GET /v1/points?feeder=2 HTTP/1.1\r\nHost: localhost\r\n\r\n")
		go func() {
			if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				ended <- string(body)
			}
		}()
	}
	select {
	case body := <-ended:
		if !strings.Contains(body, "range") || strings.Contains(body, "busy") {
			t.Errorf("it does not name the range: %s", body)
		}
	case <-time.After(time.Minute):
		t.Fatal("none gave way")
	}
	g.mustServeTheSoundRange()
}
