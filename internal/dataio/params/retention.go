package params

import (
	"fmt"
	"strings"
	"time"
)

const retentionOff = "off"

// Retention reads a length of time, or "off" as zero.
func Retention(text string) (time.Duration, error) {
	if text == retentionOff {
		return 0, nil
	}
	period, err := Duration(text)
	if err != nil || period%time.Second != 0 {
		return 0, fmt.Errorf("%.64q is neither off nor a length of time in whole seconds, such as 730d", text)
	}
	return period, nil
}

// RetentionText is the inverse of Retention.
func RetentionText(period time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case period == 0:
		return retentionOff
	case period%day == 0:
		return fmt.Sprintf("%dd", period/day)
	}
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(period.String())
}
