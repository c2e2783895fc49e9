package transport

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// ignoreDials has the kernel drop the first packet of each connection from these addresses to a listener, and of no others.
// Their senders' kernels send it again after a second. Accepted sockets inherit the filter, and get no such packets.
func ignoreDials(listener int, from []netip.Addr) error {
	const (
		// A filter sees the TCP header at zero, and the IP header at ipHeader.
		ipHeader      = 1<<32 - 0x100000
		tcpFlags, syn = 13, 2
		load, equals  = unix.BPF_LD | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	)
	keep, drop := unix.SockFilter{Code: unix.BPF_RET, K: 1<<32 - 1}, unix.SockFilter{Code: unix.BPF_RET}
	program := []unix.SockFilter{{Code: load | unix.BPF_B, K: tcpFlags}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: syn, Jt: 1}, keep}
	for _, addr := range from {
		bytes, version, source := addr.Unmap().AsSlice(), uint32(6), uint32(8)
		if len(bytes) == 4 {
			version, source = 4, 12
		}
		match := []unix.SockFilter{{Code: load | unix.BPF_B, K: ipHeader}, {Code: unix.BPF_ALU | unix.BPF_RSH, K: 4}, {Code: equals, K: version}}
		for at := 0; at < len(bytes); at += 4 {
			match = append(match, unix.SockFilter{Code: load | unix.BPF_W, K: ipHeader + source + uint32(at)}, unix.SockFilter{Code: equals, K: binary.BigEndian.Uint32(bytes[at:])})
		}
		for i := range match {
			if match[i].Code == equals {
				match[i].Jf = uint8(len(match) - i) // to the next address
			}
		}
		program = append(append(program, match...), drop)
	}
	program = append(program, keep)
	return unix.SetsockoptSockFprog(listener, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// unaccepted returns how many connections wait for a listener.
func unaccepted(listener int) int {
	info, err := unix.GetsockoptTCPInfo(listener, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Unacked)
}
