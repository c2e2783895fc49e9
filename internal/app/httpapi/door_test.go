package httpapi

import (
	"context"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

func TestAShunnedSenderKeepsAShortLineOfItsOwn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		a := new(API)
		for class := range flow.Handshake {
			a.doors[class] = admission.NewDoor(class)
		}
		flooder, other := admission.Origin{Addr: netip.IPv6Loopback()}, admission.Origin{}
		come := func(from admission.Origin, class flow.Class, count int) (leave func()) {
			ctx, cancel := context.WithCancel(t.Context())
			for range count {
				go a.doors[class].Enter(ctx, admission.Visit{From: from}, time.Now().Add(time.Hour)) //nolint:errcheck // it only waits
			}
			synctest.Wait()
			return func() { cancel(); synctest.Wait() }
		}
		come(other, flow.Small, 100)
		come(other, flow.Scan, 100)
		come(flooder, flow.Small, 4)
		enough := a.hasEnough(flooder, flow.Small)
		want := func(wanted bool, when string) {
			if t.Helper(); enough() != wanted {
				t.Errorf("%s, enough is %v", when, !wanted)
			}
		}
		want(true, "straight after a refusal")
		time.Sleep(flow.QueueTarget)
		want(false, "a little later, whatever others have waiting")
		time.Sleep(35 * flow.QueueTarget)
		leave := come(flooder, flow.Scan, 2*flow.ShortLine-4)
		want(true, "with a short line at two doors together")
		leave()
		want(false, "once those have gone")
	})
}
