package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The command line gives one time to Timeout and Patience, of which the first begins a little earlier. A program may give its call less than either.
func TestADeleteReachesSoundRangesWhileTheFirstIsDown(t *testing.T) {
	first, sound := keys.Span{End: keys.EmptyFeeder.Start}, keys.Feeders("5", "7")
	for i, trial := range []struct {
		down     keys.Span
		deadline time.Duration
	}{{down: first}, {down: first, deadline: 2 * time.Second}, {down: keys.Span{End: sound.Start}}} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f := newFake(t, 5, plain)
				c := f.client(t, client.Config{Timeout: 3*time.Second - time.Millisecond, Patience: 3 * time.Second})
				f.Split(keys.EmptyFeeder.Start)
				f.Split(sound.Start)
				f.putHours("6", 0, 1)
				erased := f.erasesWithout(trial.down)
				ctx := t.Context()
				if trial.deadline > 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, trial.deadline)
					defer cancel()
				}
				err := c.Delete(ctx, client.Query{Feeders: []client.FeederSpan{{First: "0", Last: "7"}}})
				if _, left := erased().Divide(keys.Spans{sound}); len(left) > 0 {
					t.Errorf("it left %v, and said: %v", left, err)
				}
				wantError(t, err, client.ErrUnknown)
			})
		})
	}
}

// Feeder 7 has feeder 5's readings with an offset. Once those have gone, nothing shows that it needs their exchange.
func TestADeleteRemovesNothingUntilItHasComparedItsExchangesReadings(t *testing.T) {
	shifted := keys.Feeders("7", "7")
	for name, trial := range map[string]struct {
		down  keys.Span
		delay time.Duration
		want  error
	}{
		"slow":                     {delay: 400 * time.Millisecond, want: client.ErrInvalid},
		"the other feeder is down": {down: shifted, want: client.ErrRefused},
	} {
		t.Run(name, func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f := newFake(t, 5, plain)
				c := f.client(t, client.Config{Timeout: 3 * time.Second, Patience: 3 * time.Second})
				f.Split(shifted.Start)
				for h := range 25 {
					f.put("5", "1", "kwh", 60*h, float64(5000+h+h/13*8))
					f.put("7", "1", "kwh", 60*h, float64(14000+h+h/13*8))
				}
				f.loadExchange(client.Exchange{Feeder: "5", Meter: "1", Channel: "kwh", Time: minute(750), Final: 5012.5, Initial: 5020.5})
				erased := f.erasesWithout(trial.down)
				prompt := *f.handler.Load()
				f.handle(func(c call) ([][]byte, error) {
					if c.method == protocol.MethodScan && keys.Feeders("5", "7").Contains(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span.Start) {
						time.Sleep(trial.delay)
					}
					return prompt(c)
				})
				err := c.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("5")}})
				if len(erased()) > 0 {
					t.Errorf("it took %v, and said: %v", erased(), err)
				}
				wantError(t, err, trial.want)
			})
		})
	}
}

// erasesWithout stops the ranges of some keys. It returns a function for the keys of the deletes that the others have taken.
func (f *fake) erasesWithout(down keys.Span) func() keys.Spans {
	var mu sync.Mutex
	var erased keys.Spans
	unavailable := protocol.Fault{Code: protocol.Unavailable}
	f.handle(func(c call) ([][]byte, error) {
		switch c.method {
		case protocol.MethodScan:
			if down.Contains(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span.Start) {
				return answer(&protocol.ScanFrame{Last: true, Fault: unavailable})
			}
		case protocol.MethodTicket, protocol.MethodDelete:
			request := routetest.Decode[protocol.EraseRequest](c.request)
			if down.Contains(request.Spans[0].Start) {
				return answer(&protocol.WriteResult{Fault: unavailable})
			} else if request.Ticket == 0 {
				return answer(&protocol.WriteResult{Ticket: 1})
			}
			mu.Lock()
			defer mu.Unlock()
			erased = append(erased, request.Spans...)
			return answer(&protocol.WriteResult{})
		}
		return f.honest(c)
	})
	return func() keys.Spans {
		mu.Lock()
		defer mu.Unlock()
		return erased.Disjoint()
	}
}

// The deadline of a read comes before its patience has ended, and so before the range's own complaint.
func TestADeleteSaysThatTheFirstRangeHasHeldItUp(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const timeout = 30 * time.Second
		f := newFake(t, 5, plain)
		c := f.client(t, client.Config{Timeout: timeout - time.Millisecond, Patience: timeout})
		f.Split(keys.EmptyFeeder.Start)
		f.erasesWithout(keys.Span{End: keys.EmptyFeeder.Start})
		began := time.Now()
		err := c.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{{First: "6", Last: "6"}}})
		wantError(t, err, client.ErrUnknown, context.DeadlineExceeded)
		wantMention(t, err.Error(), "the first range")
		if took := time.Since(began); took > timeout*5/2 {
			t.Errorf("it took %v to say so", took)
		}
	})
}
