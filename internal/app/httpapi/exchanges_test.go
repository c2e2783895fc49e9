package httpapi

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/admission"
)

func TestAnAdminsChangeWhoseBodyStallsIsRefused(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"POST /v1/declarations/exchanges", "PUT /v1/buckets", "POST /v1/restore"} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			conn := newGateway(t, defaultLimits, nil).stall(request + " HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Type: application/json\r\nContent-Length: 1\r\n\r\n")
			answers := bufio.NewReader(conn)
			_, _ = answers.Discard(len("HTTP/1.1 100 Continue\r\n\r\n"))
			time.Sleep(defaultLimits.patience)
			_, _ = io.WriteString(conn, "x")
			if line, err := answers.ReadString('\n'); !strings.Contains(line, "503") {
				t.Errorf("got %q, %v", line, err)
			}
		})
	}
}

func TestEachPartOfAChangeHasItsTimeUntilOneIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &API{limits: defaultLimits}
		_ = a.inParts(t.Context(), time.Now().Add(a.savingTime()), func(ctx context.Context) error {
			for part, tenths := range []time.Duration{9, 9, 9, 11, 0} {
				time.Sleep(a.savingTime() * tenths / 10)
				if ctx = admission.NextPart(ctx); (ctx.Err() != nil) != (part >= 3) {
					t.Errorf("after part %d: %v", part, ctx.Err())
				}
			}
			return nil
		})
	})
}
