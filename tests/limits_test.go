package tests

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/internal/base/flow"
)

// dial opens a connection to a node, and sends the text.
func dial(t *testing.T, n *node, text string) net.Conn {
	conn, err := net.Dial("tcp", n.addr)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = io.WriteString(conn, text)
	check(t, err)
	return conn
}

func getRequest(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n" }

// holdRequestOpen starts a write whose body never comes.
func holdRequestOpen(t *testing.T, n *node) net.Conn {
	conn := dial(t, n, "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n")
	n.awaitMetric(`meterline_http_in_flight_requests{kind="write"}`, positive)
	return conn
}

func zipped(text string) string {
	var out bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)
	_, _ = io.WriteString(zip, text)
	zip.Close()
	return out.String()
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	const line = "power,meter=big kw=1 1767225600\n"
	const limit = 32 * megabyte
	tooMuch := strings.Repeat(line, limit/len(line)+1)
	check(t, n.post(zipped(tooMuch), "Content-Encoding", "gzip").is(http.StatusRequestEntityTooLarge, "after decompression"))
	bomb := strings.Repeat(zipped(tooMuch), 64)
	check(t, n.post(tooMuch, "Expect", "100-continue").is(http.StatusRequestEntityTooLarge, "smaller batches"))
	check(t, n.post(bomb, "Content-Encoding", "gzip", "Expect", "100-continue").is(http.StatusRequestEntityTooLarge))
	// Most senders do not ask first, and many read no answer until they have sent everything.
	for encoding, body := range map[string]string{"identity": tooMuch, "gzip": bomb} {
		request := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n%s", writePath, encoding, len(body), body)
		response, err := http.ReadResponse(bufio.NewReader(dial(t, n, request)), nil)
		check(t, err)
		response.Body.Close()
		check(t, expect(response.StatusCode == http.StatusRequestEntityTooLarge, "%s: status %s", encoding, response.Status))
	}
	wantPoints(t, n, "meter=big")
	check(t, n.post(tooMuch[:limit]).is(http.StatusNoContent))

	longest := strings.Repeat("m", 128)
	check(t, n.post("power,meter="+longest+" kw=1 1767225600").is(http.StatusNoContent))
	check(t, n.post("power,meter="+longest+"m kw=1 1767225600").is(http.StatusBadRequest, "line 1", "128"))
	check(t, n.post("power,meter=1,feeder="+longest+"m kw=1 1767225600").is(http.StatusBadRequest, "line 1", "128"))
	check(t, n.post(strings.Repeat("p", 512)+",meter=1 kw=1 1767225600").is(http.StatusBadRequest, "line 1", "512"))
	wantPoints(t, n, "meter="+longest, "0=1")
}

func TestQueryPastALimitIsAnErrorAndNeverACutAnswer(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	check(t, n.get("/v1/points?meter="+strings.Repeat("m", 129)).is(http.StatusBadRequest, "128"))
	check(t, n.get("/v1/points?meter="+strings.Repeat("1,", 160_000)+"1").is(http.StatusRequestHeaderFieldsTooLarge))
	var channels, lines strings.Builder
	for i := range 1025 {
		fmt.Fprintf(&channels, "&channel=c%d", i)
		fmt.Fprintf(&lines, "power,feeder=f%d,meter=nomad kw=1 %d\n", i, epoch+i)
	}
	check(t, n.get("/v1/points?meter=1"+channels.String()).is(http.StatusBadRequest, "1024"))
	check(t, n.post(lines.String()).is(http.StatusNoContent))
	check(t, n.get("/v1/points?meter=nomad").is(http.StatusBadRequest, "1024"))

	// The size of an answer has no limit.
	c.fill(8)
	answer := n.get("/v1/points?feeder=0..7&channel=kw")
	check(t, answer.is(http.StatusOK))
	rows := strings.Count(answer.text, "\n") - 1
	check(t, expect(rows == 8*slotsPerMegabyte*fleetSize, "%d rows", rows))
}

func TestAnswerThatFailsHalfWayBreaksTheConnection(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	c.fill(8)
	// Until the ranges have split, the node can read all of them ahead. If it kept them all, its own pins would give the whole answer.
	spans := c.hold()
	asked := without(c.nodes, spans[len(spans)-1].keepers...)[0]
	response, err := http.ReadResponse(bufio.NewReader(dial(t, asked, getRequest("/v1/points?feeder=0..7"))), nil)
	check(t, err)
	defer response.Body.Close()
	check(t, expect(response.StatusCode == http.StatusOK, "status %s", response.Status))
	kill(without(c.nodes, asked)...)
	if size, err := io.Copy(io.Discard, response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("the answer ended with %v after %d bytes", err, size)
	}
}

func TestIdleConnectionsMakeRoomAndBusyOnesAreLimited(t *testing.T) {
	const limit = 2048 // of the least budget
	c := startCluster(t, setup{flags: []string{"--memory=512MiB"}})
	f := c.fill(1).live(1)
	n := c.nodes[0]
	var held []net.Conn
	ping := func() int {
		held = append(held, dial(t, n, getRequest("/ping")))
		response, err := http.ReadResponse(bufio.NewReader(held[len(held)-1]), nil)
		check(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	for i := range limit + 500 {
		if i == 600 {
			time.Sleep(flow.Silence) // younger connections are spared
		}
		check(t, expect(ping() == http.StatusNoContent, "connection %d was refused", i))
	}
	check(t, held[0].SetDeadline(time.Now().Add(settleTime))) // its first may have passed
	_, err := held[0].Read(make([]byte, 1))
	check(t, expect(errors.Is(err, io.EOF), "the longest idle connection was not closed: %v", err))
	f.progress()

	// A connection whose body never comes is not idle.
	f.outage.Store(true) // the load needs connections too
	time.Sleep(flow.Silence)
	const stalled = "GET /ping HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n"
	// Most are opened without waiting, or on a slow machine the first would be cut off before the last were made.
	busy := 0
	for ; busy < limit-100; busy++ {
		held = append(held, dial(t, n, stalled))
	}
	for ; ping() != http.StatusServiceUnavailable; busy++ {
		check(t, expect(busy <= limit, "%d connections were served", busy))
		_, err := io.WriteString(held[len(held)-1], stalled)
		check(t, err)
	}
	check(t, expect(busy > limit-100, "only %d connections were served", busy))
	f.progress()
	for _, conn := range held {
		conn.Close()
	}
	c.awaitHealthy()
	f.finish()
}

func TestSlowAndVanishedReadersHoldUpNoOne(t *testing.T) {
	const queries = `meterline_http_in_flight_requests{kind="query"}`
	c := startCluster(t, setup{})
	f := c.fill(8)
	n := c.nodes[0]
	var stalled []net.Conn
	for range 32 {
		stalled = append(stalled, dial(t, n, getRequest("/v1/points?feeder=0..7")))
		rows := c.db.Query(t.Context(), wholeFleet().query)
		defer rows.Close()
		check(t, expect(rows.Next(), "no rows: %v", rows.Err()))
	}
	n.awaitMetric(queries, func(count float64) bool { return count == 32 })
	f.live(1)
	check(t, n.get("/v1/points?meter=1").is(http.StatusOK))
	check(t, n.post(lineForEveryMeter()).is(http.StatusNoContent))
	check(t, expect(n.metric(queries) == 32, "the others were served only once the slow readers had gone"))
	for _, conn := range stalled[:16] {
		conn.Close()
	}
	n.awaitMetric(queries, func(count float64) bool { return count <= 16 })
	n.awaitMetric(queries, zero) // the rest are cut off
	f.finish()
}

func TestNoNodeDiesOfOverload(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(4).live(1)
	f.outage.Store(true)
	n := c.nodes[0]
	for range 400 {
		dial(t, n, getRequest("/v1/points?feeder=0..7"))
	}
	// Together these unpack to 3 GB.
	body := zipped(strings.Repeat("power,meter=flood kw=1 1767225600\n", 30*megabyte/34))
	answers := make([]outcome, 100)
	var flood sync.WaitGroup
	for i := range answers {
		flood.Go(func() { answers[i] = n.post(body, "Content-Encoding", "gzip") })
	}
	flooded, peak := make(chan struct{}), 0.0
	go func() { flood.Wait(); close(flooded) }()
	for waiting := true; waiting; {
		peak = max(peak, n.metric("go_memstats_sys_bytes"))
		select {
		case <-flooded:
			waiting = false
		case <-time.After(pollEvery):
		}
	}
	codes := map[int]int{}
	for _, answer := range answers {
		codes[answer.code]++
	}
	t.Logf("answers by status: %v; memory at most %.0f MB", codes, peak/megabyte)
	check(t, expect(codes[http.StatusServiceUnavailable] > 0 && codes[http.StatusServiceUnavailable]+codes[http.StatusNoContent] == len(answers), "want 204 or 503"))
	check(t, expect(peak < 3<<30, "too much memory"))
	eventually(t, "the node to serve again", func() error {
		return errors.Join(n.post(lineForEveryMeter()).is(http.StatusNoContent), n.get("/v1/points?meter=1").is(http.StatusOK))
	})
	f.finish()
}
