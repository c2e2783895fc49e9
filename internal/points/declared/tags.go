package declared

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// maxTagBytes lets a list fit one entry of a setting.
const maxTagBytes = 480

var tagPattern = regexp.MustCompile(`^[\pL\pN_.:/-]+$`)

// LostTags stands for the ignored tags that an accepted loss may have taken. It is no valid tag, so no stored list has it.
const LostTags = "(lost)"

// TagsInForce is the list that parsers and users are given: the ignored tags, and LostTags while those are in doubt.
func (f Facts) TagsInForce() []string {
	if f.TagsLost {
		return append(slices.Clip(f.IgnoredTags), LostTags)
	}
	return f.IgnoredTags
}

// ErrLostTags says what follows from that.
var ErrLostTags = errors.New("an accepted loss may have taken the list of ignored tags, so no line with tags beside the two ids is saved; " +
	"run `meterline declare ignored-tags` with the tags, or with --none")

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
