package transport

import (
	"testing"
	"time"
)

func TestALinkOutlivesAFailedHastyWrite(t *testing.T) {
	config, messages := inbox(t, Security{})
	n, mesh := startNode(t, config), newMesh(t, Security{}, nil)
	mesh.Send(n.addr, LaneBulk, []byte{0})
	receive(t, messages)
	mesh.mu.Lock()
	l := mesh.links[linkKey{n.addr, LaneBulk}]
	mesh.mu.Unlock()
	l.writing.Lock()
	_ = l.conn.socket.CloseWrite()
	l.writing.Unlock()
	// Two senders, whose signals merge because the goroutine is not yet back in its select.
	mesh.Queue(n.addr, LaneBulk, []byte{1})
	l.writeNow()
	mesh.Queue(n.addr, LaneBulk, []byte{2})
	l.writeNow()
	l.signal()
	for range 300 {
		time.Sleep(100 * time.Millisecond)
		mesh.Queue(n.addr, LaneBulk, []byte{3}).Do()
		select {
		case <-messages:
			return
		default:
		}
	}
	t.Fatal("the link sends no more")
}
