package transport

import (
	"container/list"
	"sync"
	"time"

	"meterline/internal/base/flow"
)

// idleSockets lists the connections that are waiting for an HTTP request, the longest idle first.
//
// A request may meet the closing of its connection. Clients then repeat a read, but a write fails.
// So those that have carried a write are listed apart, and a flood of others does not push them out.
type idleSockets struct {
	mu              sync.Mutex
	writers, others list.List
}

// idleness is a socket's part in that.
type idleness struct {
	in    *list.List
	place *list.Element
	since time.Duration
	// writer means that a write has been passed on from it, and shunned that its last request was refused unread.
	writer, shunned bool
}

func (i *idleSockets) note(sock *socket, idle bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if sock.idle.unlist(); idle {
		i.add(sock)
	}
}

func (i *idleSockets) add(sock *socket) {
	in := &i.others
	if sock.idle.writer {
		in = &i.writers
	}
	sock.idle = idleness{in: in, place: in.PushBack(sock), since: now(), writer: sock.idle.writer}
}

func (i *idleness) unlist() (was bool) {
	if was = i.place != nil; was {
		i.in.Remove(i.place)
	}
	i.place = nil
	return was
}

func (i *idleSockets) noteWriter(sock *socket) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if sock.idle.writer = true; sock.idle.unlist() {
		i.add(sock)
	}
}

// putFirst makes an idle socket the next of its kind to be closed for room.
func (i *idleSockets) putFirst(sock *socket) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if sock.idle.shunned = true; sock.idle.place != nil {
		sock.idle.in.MoveToFront(sock.idle.place)
	}
}

// closeOldest spares so many writers, and any connection that has hardly had time to speak, or has spoken and not been heard.
func (i *idleSockets) closeOldest(sparedWriters int) (closed bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return closeFirst(&i.others, 0) || closeFirst(&i.writers, sparedWriters)
}

func closeFirst(of *list.List, spared int) (closed bool) {
	for of.Len() > spared {
		sock := of.Front().Value.(*socket)
		if !sock.idle.shunned && now()-sock.idle.since < flow.Silence {
			break
		}
		if sock.idle.unlist(); sock.idle.shunned || !sock.readable() {
			sock.evict()
			return true
		}
	}
	return false
}
