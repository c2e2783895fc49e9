package transport

import (
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestAPeersMessagePassesACrowdOfRequests(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd = 1800
	var handled, cost atomic.Int64
	heardAfter := make(chan int64)
	n := startNode(t, ServerConfig{
		Messages: func([]byte) { heardAfter <- handled.Load() },
		HTTP: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			for began := now(); now()-began < time.Duration(cost.Load()); {
				continue
			}
			handled.Add(1)
		}),
	})
	mesh := NewMesh(Security{}, nil)
	defer mesh.Close()
	mesh.Send(n.addr, LaneBulk, []byte("opens the link"))
	<-heardAfter
	senders := make([]webSender, crowd)
	for i := range senders {
		senders[i] = newWebSender(t, Security{}, n.addr)
		senders[i].want(http.StatusOK, "GET /", "", "")
	}

	cost.Store(int64(time.Millisecond)) // so that they pile up
	for _, s := range senders {
		_, err := io.WriteString(s.conn, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		must(t, err)
	}
	cost.Store(0)
	mesh.Send(n.addr, LaneBulk, []byte("heartbeat"))
	if sentAfter := handled.Load(); <-heardAfter-sentAfter > crowd/3 {
		t.Errorf("the message waited for over %d of the %d requests before it", crowd/3, 2*crowd-sentAfter)
	}
}
