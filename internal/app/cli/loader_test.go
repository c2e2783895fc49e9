package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"meterline/client"
	"meterline/internal/dataio/csvimport"
)

func TestAnInterruptedImportKeepsTheOutcomeOfTheWriteThatItAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		l := newLoader(ctx, nil)
		for l.inFlight = 1; l.batch.Len() < batchPoints; {
			if err := l.batch.Add(client.Point{Meter: "1"}); err != nil {
				t.Fatal(err)
			}
		}
		go func() {
			synctest.Wait()
			interrupt()
			l.outcomes <- outcome{err: client.ErrUnknown}
		}()
		in := strings.NewReader("time,kw\n1767225600,1\n")
		_, err := readInto(ctx, l, newProgress(io.Discard, in), in, csvimport.Options{Meter: "1"})
		if err = l.end(err); !errors.Is(err, errInterrupted) || !errors.Is(err, client.ErrUnknown) {
			t.Errorf("it ended with: %v", err)
		}
	})
}
