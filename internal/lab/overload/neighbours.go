package overload

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/ctxtime"
)

// A hog is one user who asks too much of one node, over many connections at once.
type hog struct {
	name, short string
	connections int
	// path is to GET, or with a body to POST.
	path string
	body func() []byte
	// pace, unless zero, is the bytes a second at which it reads.
	pace int64
	// lingers keeps the connection, unused, after one answer.
	lingers, needsHistory bool
}

var hogs = []hog{
	{name: "slow-readers", short: "250 slow readers of a feeder with long history", connections: 250, path: fmt.Sprint("/v1/points?feeder=", oldFeeder), pace: 1 << 20, needsHistory: true},
	{name: "idle-connections", short: "4,200 idle connections", connections: 4200, path: "/ping", lingers: true},
	{name: "wide-queries", short: "32 queries for everything", connections: 32, path: "/v1/points?all=true&partial=true", needsHistory: true},
	{name: "fine-summaries", short: "32 summaries of everything by the second", connections: 32, path: "/v1/summary?all=true&every=1s", needsHistory: true},
	{name: "many-meters", short: "200 queries that name 27,000 meters each", connections: 200, path: "/v1/points?format=arrow&meter=" + meterList(27_000)},
	{name: "bad-lines", short: "4 writers of 15 million bad lines", connections: 4, path: "/write", body: func() []byte { return bytes.Repeat([]byte("x\n"), 15e6) }},
	{name: "many-fields", short: "4 writers of lines with a long tag and 5,000 fields", connections: 4, path: "/write?precision=s", body: manyFields},
}

func meterList(count int) string {
	ids := make([]string, count)
	for i := range ids {
		ids[i] = fmt.Sprint(feederSize + i)
	}
	return strings.Join(ids, ",")
}

// manyFields is 8 MB of text whose series' names come to 500 MB.
func manyFields() (body []byte) {
	for meter := 0; len(body) < 8e6; meter++ {
		body = fmt.Appendf(body, "p,feeder=901,meter=x%d,note=%s f=0", meter, strings.Repeat("n", 480))
		for field := range 5000 {
			body = fmt.Appendf(body, ",f%d=1", field)
		}
		body = fmt.Appendf(body, " %d\n", epoch.Start()/1e9)
	}
	return body
}

func (h *hog) request() []byte {
	if h.body == nil {
		return fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n", h.path)
	}
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	_, _ = zip.Write(h.body()) // a buffer takes everything
	_ = zip.Close()
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", h.path, zipped.Len(), zipped.Bytes())
}

// visit makes one request on a new connection, and returns how it ended and the bytes of the answer.
func (h *hog) visit(ctx context.Context, addr string, request []byte) (ending string, size int64) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return "no connection", 0
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, _ = conn.Write(request) // the node may answer without reading it all
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return "no answer", 0
	}
	defer reply.Body.Close()
	buffer := make([]byte, min(256<<10, len(request)<<10))
	for began := time.Now(); err == nil; {
		var n int
		n, err = reply.Body.Read(buffer)
		if size += int64(n); h.pace > 0 && err == nil {
			err = ctxtime.Sleep(ctx, time.Duration(size*int64(time.Second)/h.pace)-time.Since(began))
		}
	}
	if err != io.EOF { //nolint:errorlint // a Reader's end is never wrapped
		return "broken off", size
	}
	if h.lingers {
		_, _ = conn.Read(buffer)
		return "closed when idle", size
	}
	return reply.Status, size
}

// run keeps all connections busy until ctx ends. After anything but a whole answer, each waits a second.
func (h *hog) run(ctx context.Context, addr string) (endings map[string]int, size int64) {
	var mu sync.Mutex
	var visiting sync.WaitGroup
	request, endings := h.request(), map[string]int{}
	for i := range h.connections {
		visiting.Go(func() {
			for pause := time.Duration(i) * time.Millisecond; ctxtime.Sleep(ctx, pause) == nil; {
				ending, n := h.visit(ctx, addr, request)
				if pause = time.Second; ctx.Err() != nil {
					ending = "open at the end"
				} else if ending[0] == '2' || ending[0] == '4' {
					pause = 0
				}
				mu.Lock()
				endings[ending]++
				size += n
				mu.Unlock()
			}
		})
	}
	visiting.Wait()
	return endings, size
}

// beside compares what other users of the first node get without the hog and with it.
func (s *site) beside(ctx context.Context, h *hog) error {
	const rate = 50
	if h.needsHistory {
		if err := s.loadOldFeeder(ctx); err != nil {
			return err
		}
	}
	addr := s.cluster.Addrs()[0]
	var streams []*stream
	for _, via := range []string{viaHTTP, viaClient} {
		u, err := s.newUsers(via, []string{addr})
		if err != nil {
			return err
		}
		u.retries = 0
		streams = append(streams, s.stream(via+" reads", u.read), s.stream(via+" writes", u.write))
	}
	streams = append(streams, s.stream("new connection", func(ctx context.Context) error {
		if ending, _ := new(hog).visit(ctx, addr, (&hog{path: "/health"}).request()); ending[0] != '2' {
			return fmt.Errorf("/health: %s", ending)
		}
		return nil
	}))
	judgeLeaders := s.watchLeaders(ctx)
	// The first part lets compaction finish, and is not judged.
	settling := s.soon().next(s.Phase / 2)
	calm := settling.next(s.Phase)
	high := calm.next(s.Phase)
	for i, each := range streams {
		apart := time.Duration(i) * time.Second / rate / time.Duration(len(streams))
		s.requests.Go(func() { each.offer(ctx, rate, span{settling.from + apart, high.to}) })
	}
	_ = ctxtime.Sleep(ctx, high.from-s.now())
	var peak int64
	stop := every(ctx, 50*time.Millisecond, func(context.Context) {
		used, _ := usage.OfProcess(s.cluster.PID(0))
		peak = max(peak, used.OwnMemory)
	})
	hogging, cancel := context.WithTimeout(ctx, high.to-s.now())
	defer cancel()
	endings, size := h.run(hogging, addr)
	stop()
	s.requests.Wait()

	s.say("%s: %v, and %s read", h.short, endings, humanize.Bytes(uint64(size)))
	for _, each := range streams {
		before, during := s.show("alone", each, calm), s.show("beside it", each, high)
		s.judge(each.name+": p99", text(before.p99OfAll)+" to "+text(during.p99OfAll), "at most doubles, and none fails", during.p99OfAll/2 <= before.p99OfAll && during.failed == 0)
	}
	s.showErrors(streams...)
	metrics, err := s.metrics(ctx, addr)
	if err != nil {
		return err
	}
	budget := int64(metrics["meterline_memory_budget_bytes"])
	s.judge("the node's memory, apart from mapped files", humanize.IBytes(uint64(peak)), "its budget, "+humanize.IBytes(uint64(budget)), peak <= budget)
	return judgeLeaders()
}
