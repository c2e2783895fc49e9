package main

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"meterline/internal/wire/transport"
)

// usage is a server's answer to each line on its standard input.
type usage struct {
	Addr      string
	CPU       time.Duration
	Memory    int64 // live heap and stacks, if the line was "memory"
	Delivered int64
}

func runServer(c contender, security transport.Security) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	go func() { check(c.serve(listener, security)) }()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var rusage syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &rusage))
		u := usage{Addr: listener.Addr().String(), CPU: time.Duration(rusage.Utime.Nano() + rusage.Stime.Nano()), Delivered: delivered.Load()}
		if lines.Text() == "memory" {
			runtime.GC()
			runtime.GC() // empties sync.Pools
			var stats runtime.MemStats
			runtime.ReadMemStats(&stats)
			u.Memory = int64(stats.HeapAlloc + stats.StackInuse)
		}
		check(json.NewEncoder(os.Stdout).Encode(u))
	}
}

type server struct {
	addr    string
	process *exec.Cmd
	in      io.WriteCloser
	out     *json.Decoder
}

func startServer(name, credentials string) *server {
	self, err := os.Executable()
	check(err)
	s := &server{process: exec.Command(self, "-serve", name, "-credentials", credentials)}
	s.process.Stderr = os.Stderr
	s.in, err = s.process.StdinPipe()
	check(err)
	out, err := s.process.StdoutPipe()
	check(err)
	s.out = json.NewDecoder(out)
	check(s.process.Start())
	s.addr = s.ask("").Addr
	return s
}

func (s *server) ask(line string) (u usage) {
	_, err := io.WriteString(s.in, line+"\n")
	check(err)
	check(s.out.Decode(&u))
	return u
}

func (s *server) stop() {
	check(s.in.Close())
	check(s.process.Wait())
}
