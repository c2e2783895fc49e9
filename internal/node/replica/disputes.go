package replica

import (
	"fmt"
	"strings"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// disputeProblem names the first of the readings that a survey has found with two values, once it has ended.
func disputeProblem(record *turns.Record) string {
	const shown = 3
	if record.SurveysOldCopies() {
		return "the readings with no feeder that an earlier release or other ids stored are being compared, and cannot be read until then; nothing need be done"
	}
	spans := record.Disputed()
	if len(spans) == 0 {
		return ""
	}
	var names []string
	for _, span := range spans[:min(len(spans), shown)] {
		if span.End == span.Start.Next() {
			names = append(names, fmt.Sprintf("%s at %s", keys.First(span.Start.Series), keys.TimeText(span.Start.Time)))
		} else {
			names = append(names, "some in "+span.String())
		}
	}
	if len(spans) > shown {
		names = append(names, fmt.Sprintf("and %d more", len(spans)-shown))
	}
	return "readings have one value with a feeder and another with none: " + strings.Join(names, ", ") + "; write each again with its right value"
}
