package httpapi

import (
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"

	"meterline/internal/dataio/export/compress"
)

// minZippedBytes fit one packet of an ordinary network.
const minZippedBytes = 1400

func acceptsGzip(r *http.Request) bool {
	for coding := range strings.SplitSeq(strings.Join(r.Header.Values("Accept-Encoding"), ","), ",") {
		if name, weight, weighed := strings.Cut(strings.ToLower(strings.ReplaceAll(coding, " ", "")), ";q="); name == "gzip" {
			q, _ := strconv.ParseFloat(weight, 64)
			return !weighed || q > 0
		}
	}
	return false
}

func onThisMachine(r *http.Request) bool {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && from.Addr().IsLoopback()
}

// zipper gzips one answer. What it returns is valid until its next call.
type zipper struct {
	rows   compress.Rows
	memory *[]byte
}

var spareZipped = sync.Pool{New: func() any { return new([]byte) }}

func (z *zipper) piece(text []byte, last bool) []byte {
	if z.memory == nil {
		z.memory = spareZipped.Get().(*[]byte)
	}
	if *z.memory = (*z.memory)[:0]; len(text) > 0 {
		*z.memory = z.rows.Append(*z.memory, text)
	}
	if last {
		*z.memory = z.rows.End(*z.memory)
	}
	return *z.memory
}

func (z *zipper) release() {
	if z.memory != nil && cap(*z.memory) <= maxSpareBody {
		spareZipped.Put(z.memory)
	}
}
