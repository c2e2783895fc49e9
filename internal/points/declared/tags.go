package declared

import (
	"fmt"
	"regexp"
	"slices"
)

// maxTagBytes lets a list fit one entry of a setting.
const maxTagBytes = 480

var tagPattern = regexp.MustCompile(`^[\pL\pN_.:/-]+$`)

// Ignoring returns the change that makes some tags the only ones that are ignored.
func Ignoring(tags []string) Change {
	return Change{IgnoredTags: new(append([]string{}, slices.Compact(slices.Sorted(slices.Values(tags)))...))}
}

func checkTags(tags []string) error {
	bytes := 0
	for _, tag := range tags {
		if bytes += len(tag) + len(`"",`); bytes > maxTagBytes {
			return fmt.Errorf("the ignored tags can take %d bytes, with 3 more for each", maxTagBytes)
		} else if !tagPattern.MatchString(tag) {
			return fmt.Errorf("a tag that is ignored has only letters, digits and any of _.:/-, unlike %.64q", tag)
		}
	}
	return nil
}
