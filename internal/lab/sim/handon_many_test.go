package sim

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// To watch them all at once would take more tickets than their leader remembers.
func TestADeleteOfVeryManyMetersKeepsItsWatches(t *testing.T) {
	request := protocol.EraseRequest{From: keys.MinTime, To: keys.MaxTime}
	for meter := range 257 * protocol.MaxEraseSpans {
		request.Spans = append(request.Spans, keys.Meter("20", "j"+strconv.Itoa(meter)))
	}
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		var err error
		ended, enough := false, errors.New("the rest would take too long to simulate")
		j.w.newClient().runErrand(time.Minute, func(c settle.Cluster) {
			err = settle.Delete{
				Cluster: c, Check: func(*protocol.EraseRequest) error { return nil },
				HandOn: func(some keys.Spans) (keys.Spans, error) {
					if some[0] != keys.Meter("20", "j0") {
						return nil, enough
					}
					return nil, nil
				},
			}.Run(request)
		}, func() { ended = true })
		j.w.until("the delete has ended", func() bool { return ended })
		if failure, _ := errors.AsType[*write.EraseError](err); !errors.Is(err, enough) || !failure.Touched || len(failure.Left) >= len(request.Spans) {
			j.w.failf("the delete did not get past its first meters: %.200v", err)
		}
	})
}
