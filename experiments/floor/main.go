//go:build linux

// Floor measures the least that a headline query could cost on this machine if
// it were decoded in plain Go: one request over loopback, a reply of one byte a
// point, a checksum, and a loop that turns each byte into a time and a value.
// There is no index, replication, directory or framing.
//
// The server is a second process. Queries go one after another, and then one
// every 20 ms, which leaves cores and caches as idle as 50 queries a second do.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// The server holds as much as the benchmark's twenty long meters do, and each query takes a random part.
	storedBytes = 16 << 20
	readBytes   = 64 << 10
	blockPoints = 4096
)

func main() {
	serving := flag.Bool("serve", false, "be the server, on the socket in descriptor 3")
	wrap := flag.String("wrap", "", "command to start the server under, such as 'taskset -c 0-7'")
	count := flag.Int("n", 200, "queries of each kind")
	flag.Parse()
	if *serving {
		serve()
		return
	}
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	command := append(strings.Fields(*wrap), must(os.Executable()), "-serve")
	server := exec.Command(command[0], command[1:]...)
	server.ExtraFiles = []*os.File{must(listener.File())}
	must(0, server.Start())
	c := client{conn: must(net.Dial("tcp", listener.Addr().String()))}
	for _, pause := range []time.Duration{0, 20 * time.Millisecond} {
		c.measure("meter-90d", 777_600, pause, *count)
		c.measure("feeder-past-hour", 390_000, pause, *count)
	}
	must(0, c.conn.Close())
	must(0, server.Wait())
}

// serve answers one connection.
func serve() {
	stored := make([]byte, storedBytes)
	must(rand.NewChaCha8([32]byte{}).Read(stored))
	conn := must(must(net.FileListener(os.NewFile(3, "listener"))).Accept())
	var request [4]byte
	for {
		if _, err := io.ReadFull(conn, request[:]); err != nil {
			return
		}
		points := int(binary.LittleEndian.Uint32(request[:]))
		must(conn.Write(stored[rand.IntN(storedBytes-points):][:points]))
	}
}

type client struct {
	conn   net.Conn
	buffer [readBytes]byte
	times  [blockPoints]int64
	values [blockPoints]float64
	sum    uint32
}

func (c *client) measure(name string, points int, pause time.Duration, count int) {
	waits := make([]time.Duration, count)
	for i := range waits {
		nap := syscall.NsecToTimespec(pause.Nanoseconds())
		began := time.Now().Add(pause)
		for pause > 0 && syscall.Nanosleep(&nap, &nap) != nil {
			continue // a signal cut it short
		}
		c.query(points)
		waits[i] = time.Since(began)
	}
	slices.Sort(waits)
	fmt.Printf("floor %-16s pause %-4v p50 %.2f ms  p99 %.2f ms\n", name, pause, 1e3*waits[count/2].Seconds(), 1e3*waits[count*99/100].Seconds())
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (c *client) query(points int) {
	must(c.conn.Write(binary.LittleEndian.AppendUint32(nil, uint32(points))))
	var at, watts int64
	for points > 0 {
		n := must(c.conn.Read(c.buffer[:min(points, readBytes)]))
		points -= n
		c.sum = crc32.Update(c.sum, castagnoli, c.buffer[:n])
		for block := range slices.Chunk(c.buffer[:n], blockPoints) {
			times, values := c.times[:len(block)], c.values[:len(block)]
			for i, step := range block {
				at, watts = at+10e9, watts+int64(int8(step))
				times[i], values[i] = at, float64(watts)
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
