package params

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Bytes reads a positive size: a plain count, or one with a unit such as 64MiB or 2GB.
func Bytes(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	// The library drops commas, and so would read 1,5GB as 15 GB.
	if err != nil || strings.Contains(text, ",") || size == 0 || size > math.MaxInt64 {
		return 0, fmt.Errorf("%.64q is not a size such as 1048576, 64MiB or 2GB", text)
	}
	return int64(size), nil
}
