// Package format has the versions that this program speaks, and the gate for fields that a version adds.
// It refuses what a newer release has written or sent, in the same words everywhere.
package format

import (
	"errors"
	"fmt"
)

// ErrNewer reports sound data that this release is too old to read. Unlike damage, it is never repaired or deleted.
var ErrNewer = errors.New("it is from a newer version of Meterline; upgrade this program")

// Check returns nil if found is the known version, and ErrNewer if it is a later one.
func Check[V ~uint8 | ~uint32 | ~int](what string, found, known V) error {
	switch {
	case found > known:
		return fmt.Errorf("%s has format %d, and only format %d is known here: %w", what, found, known, ErrNewer)
	case found < known:
		return fmt.Errorf("%s has format %d, which no release has used", what, found)
	}
	return nil
}

// CheckUpTo is Check where every earlier format is still read.
func CheckUpTo[V ~uint8 | ~uint32 | ~int](what string, found, known V) error {
	if found >= 1 && found < known {
		return nil
	}
	return Check(what, found, known)
}
