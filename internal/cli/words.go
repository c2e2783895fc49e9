package cli

import (
	"fmt"
	"strconv"
)

// count gives "1 point" or "1,234 points".
func count(n int, noun string) string {
	digits := strconv.Itoa(n)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	if n != 1 {
		noun += "s"
	}
	return digits + " " + noun
}

func size(bytes int64) string {
	if bytes < 1000 {
		return fmt.Sprintf("%d B", bytes)
	}
	scaled, prefixes := float64(bytes)/1000, "kMGTPE"
	for scaled >= 1000 {
		scaled, prefixes = scaled/1000, prefixes[1:]
	}
	return fmt.Sprintf("%.1f %cB", scaled, prefixes[0])
}
