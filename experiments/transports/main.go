// Command transports compares ways to carry calls and peer messages. Each
// contender's server runs in a process of its own, so that its CPU time and
// memory are counted apart from the client's.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// The first byte of a request picks the reply.
const (
	askTiny byte = iota
	askLarge
)

var (
	tinyReply  = [][]byte{make([]byte, 500)} // an hour of one meter
	largeReply = [][]byte{make([]byte, 256<<10), make([]byte, 256<<10), make([]byte, 700_000-512<<10)}
	// delivered counts peer messages in the server's process.
	delivered atomic.Int64
)

func framesFor(ask byte) [][]byte {
	if ask == askLarge {
		return largeReply
	}
	return tinyReply
}

func request(ask byte) []byte { return append([]byte{ask}, make([]byte, 79)...) }

type contender struct {
	serve func(net.Listener, transport.Security) error
	dial  func(addr string, security transport.Security) client
}

type client interface {
	// call reads a whole reply, and returns its size.
	call(ctx context.Context, ask byte) (int, error)
	// send passes on a one-way message.
	send(message []byte) error
	close()
}

var contenders = map[string]contender{
	"bare":        {serveBare, dialBare},
	"meterline":   {servePooled, dialPooled},
	"multiplexed": {serveMultiplexed, dialMultiplexed},
	"grpc":        {serveGRPC, dialGRPC},
	"drpc":        {serveDRPC, dialDRPC},
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var (
		names       = flag.String("only", "bare,meterline,multiplexed,grpc,drpc", "contenders to run")
		secure      = flag.Bool("tls", false, "use mutual TLS")
		duration    = flag.Duration("time", time.Second, "length of each measurement")
		rounds      = flag.Int("rounds", 3, "times to alternate the contenders")
		serve       = flag.String("serve", "", "internal: be this contender's server")
		credentials = flag.String("credentials", "", "internal: the server's credentials")
	)
	flag.Parse()
	if *secure {
		dir, err := os.MkdirTemp("", "transports")
		check(err)
		defer os.RemoveAll(dir)
		check(auth.Create(dir))
		*credentials = dir
	}
	security, _, err := auth.ForNode(*credentials)
	check(err)
	if *serve != "" {
		runServer(contenders[*serve], security)
		return
	}

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "µs\tpaced cpu\tp50\tserial cpu\tp50\t32 callers cpu\t700 KB cpu\tp50\tbeside scans p50\tp99\tKB a conn\tk msg/s\tsend ns\t")
	for range *rounds {
		for name := range strings.SplitSeq(*names, ",") {
			b := bench{server: startServer(name, *credentials), duration: *duration}
			b.dial = func() client { return contenders[name].dial(b.server.addr, security) }
			fmt.Fprintf(table, "%s\t%s\n", name, b.row())
			b.server.stop()
		}
	}
}
