package tests

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestA503NamesTheLinesOfAStoppedRange(t *testing.T) {
	c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges})
	c.fill(2)
	victims := majorityOfSomeRanges(t, c.hold())
	// The range of the settings may stop too, and a node saves nothing until it has once read the list of buckets.
	gateway := without(c.running(), victims...)[0]
	check(t, gateway.post(lineForEveryMeter()).is(http.StatusNoContent))
	kill(victims...)

	// An attempt soon after the deaths may save nothing, and name no line. Each has its own time, so none makes up for another.
	var lines []string
	var reply struct {
		Unsaved [][2]int `json:"unsaved_lines"`
		Refused int      `json:"refused_lines"`
	}
	at := epoch
	eventually(t, "a 503 that names lines", func() error {
		at, lines = at+1, []string{"no fields"}
		for meter := range fleetSize {
			lines = append(lines, fmt.Sprintf("other,feeder=%d,meter=%d kw=1 %d", meter/metersPerFeeder, meter, at))
		}
		answer := gateway.post(strings.Join(lines, "\n"))
		if err := answer.is(http.StatusServiceUnavailable, "unsaved_lines"); err != nil {
			return err
		}
		return json.Unmarshal([]byte(answer.text), &reply)
	})
	var again []string
	for _, run := range reply.Unsaved {
		again = append(again, lines[run[0]-1:run[1]]...)
	}
	check(t, expect(reply.Refused == 1 && reply.Unsaved[0][0] > 1 && len(again) < fleetSize, "of %d lines: %+v", len(lines), reply))

	start(victims...)
	c.awaitHealthy()
	check(t, gateway.post(strings.Join(again, "\n")).is(http.StatusNoContent))
	stored := gateway.get(fmt.Sprintf("/v1/points?feeder=0..7&channel=other.kw&from=%s", time.Unix(int64(at), 0).UTC().Format(time.RFC3339)))
	check(t, expect(strings.Count(stored.text, ",other.kw,") == fleetSize, "the lines that it named were not all that were missing: %s", stored.text))
}
