package cli

import "github.com/dustin/go-humanize"

// count gives "1 point" or "1,234 points".
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }
