package remote

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

func TestAPauseDoesNotSetThePresentBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{shared: &shared{epoch: time.Now()}}
		for _, pause := range []time.Duration{0, QuickAnswer, 3 * time.Second, time.Hour} {
			_, epoch, err := c.readClock(func() (protocol.HelloReply, error) {
				defer time.Sleep(pause)
				return protocol.HelloReply{Time: time.Now().UnixNano()}, nil
			})
			if pause > QuickAnswer && errors.Is(err, route.ErrUnavailable) {
				continue
			}
			if slow := time.Duration(c.ownEpoch() - epoch); err != nil || slow > clockSlack/2 {
				t.Errorf("after a pause of %s the present is %s slow: %v", pause, slow, err)
			}
		}
	})
}
