package httpapi

import (
	"compress/gzip"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/dataio/lineproto"
)

// awkwardText has lines that span several, quotes that never close, and one line that no window holds.
func awkwardText(dice *rand.Rand) string {
	var text strings.Builder
	for overlong := windowBytes; text.Len() < 3*windowBytes; {
		switch filler := strings.Repeat("x", dice.IntN(lineproto.MaxLineBytes)); {
		case text.Len() > overlong:
			overlong = 3 * windowBytes
			text.WriteString(strings.Repeat(" ", windowBytes+len(filler)) + goodLine)
		case dice.IntN(4) == 0:
			fmt.Fprintf(&text, "p,meter=2 s=\"%s 5\n%s", filler, goodLine)
		default:
			fmt.Fprintf(&text, "p,meter=3 w=1,s=\"%s\n%s%[1]s\" 5\n%[2]s", filler[:len(filler)/2], goodLine)
		}
	}
	return text.String() + strings.TrimSpace(goodLine)
}

func looselyZipped(text string) string {
	var out strings.Builder
	w, _ := gzip.NewWriterLevel(&out, gzip.NoCompression)
	_, _ = w.Write([]byte(text))
	w.Close()
	return out.String()
}

func TestOneBodyAtATimeWaitsInAFileAndACutOneSavesNothing(t *testing.T) {
	l := defaultLimits
	l.bodyBytes, l.patience = 1<<20, time.Minute
	g, body := newGateway(t, l, nil), looselyZipped(strings.Repeat(goodLine, 66_000))
	cut := g.stall(fmt.Sprintf("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s", len(body), body[:len(body)-9]))
	for !g.filing.Load() {
		time.Sleep(time.Millisecond)
	}
	want := func(what string, status int, saved int64) {
		if r := g.do("POST", "/write", "gzip", body); r.status != status || g.saved.Swap(0) != saved {
			t.Errorf("%s: %d %s", what, r.status, r.body)
		}
	}
	want("beside another", 503, 0)
	cut.Close()
	g.awaitRequests(g.writes, 0)
	want("after a cut one", 204, 66_000)
	g.awaitRequests(g.writes, 0)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "none"))
	want("with no folder", 503, 0)
}

func TestABodyThatIsUnzippedInWindowsIsReadAsAWholeOneIs(t *testing.T) {
	roomy := defaultLimits
	roomy.patience = time.Minute
	tight := roomy
	tight.bodyBytes = 1 << 20
	var memory atomic.Int64
	whole, windowed := newGateway(t, roomy, nil), newGateway(t, tight, func(a *API) {
		count := a.save
		a.save = func(ctx context.Context, b *client.Batch) error {
			memory.Store(max(memory.Load(), a.writes.bytes.Load()))
			return count(ctx, b)
		}
	})
	for path, zip := range map[string]func(string) string{"/write": looselyZipped, "/api/v3/write_lp": zipped} {
		body := zip(awkwardText(rand.New(rand.NewPCG(uint64(len(path)), 0))))
		damaged := []byte(body)
		damaged[len(damaged)-5]++ // in its checksum
		if r := windowed.do("POST", path, "gzip", string(damaged)); r.status != 400 || windowed.saved.Load() != 0 {
			t.Errorf("%s: a damaged body got %d, and %d points are saved", path, r.status, windowed.saved.Load())
		}
		want, got := whole.do("POST", "/api/v2/write", "gzip", body), windowed.do("POST", path, "gzip", body)
		if points := windowed.saved.Swap(0); points == 0 || points != whole.saved.Swap(0) || got.body != want.body {
			t.Errorf("%s: %d points are saved, with\n%.500s\nand not\n%.500s", path, points, got.body, want.body)
		}
	}
	if memory.Load() > 2*windowBytes {
		t.Errorf("it took %d bytes", memory.Load())
	}
}

func TestLargeZippedBodiesFitTheLeastMemoryBesideOtherWrites(t *testing.T) {
	l := defaultLimits
	l.patience = time.Minute
	g := newGateway(t, l, func(a *API) { a.writes.limit = 32 << 20 })
	send := func(zip func(string) string, mebibytes int) {
		line := "#" + strings.Repeat("x", 1022) + "\n"
		if r := g.do("POST", "/write", "gzip", zip(strings.Repeat(line, mebibytes<<10)+goodLine)); r.status != 204 || g.saved.Swap(0) != 1 {
			t.Errorf("%d MiB: %d %s", mebibytes, r.status, r.body)
		}
		g.awaitRequests(g.writes, 1)
	}
	other := g.writes.lease()
	defer other.release()
	_ = other.grow(writeOverhead) // the first always has room
	send(zipped, 30)
	send(looselyZipped, 22)
	send(looselyZipped, 33)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "none"))
	send(looselyZipped, 10)
}
