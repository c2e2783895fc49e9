package client_test

import (
	"fmt"
	"testing"

	"meterline/client"
	"meterline/internal/keys"
	"meterline/internal/knownbug"
	"meterline/internal/protocol"
	"meterline/internal/route/routetest"
)

func TestALostReplacementUncoversNoCopy(t *testing.T) {
	f, c := start(t, 5)
	f.put("", "1", "kw", 0, 1)
	f.put("9", "1", "kw", 0, 2)
	lost := keys.Feeders("9", "9")
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		if span := routetest.Decode[protocol.ScanRequest](c.request).Selection.Span; lost.Covers(span) {
			return answer(&protocol.ScanFrame{Covered: span, Lost: &lost, Last: true})
		}
		return f.honest(c)
	})
	_, err := read(t.Context(), c, client.Query{Meters: []string{"1"}})
	wantError(t, err, client.ErrUnavailable)
	var symptom error
	if rows, err := read(t.Context(), c, client.Query{Feeders: []client.FeederSpan{client.Feeder("")}}); err == nil && len(rows) > 0 {
		symptom = fmt.Errorf("a whole answer has %v, which was replaced", rows)
	}
	knownbug.Shows(t, symptom)
}
