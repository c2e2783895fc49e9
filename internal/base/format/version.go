package format

import "fmt"

// Version is a cluster's. It stands for all that is stored or sent, and rises only at `meterline upgrade finish`.
// docs/internals/formats.md says how to add one.
type Version uint8

const (
	// First is the earliest version that could run beside another.
	First Version = 4
	// Earliest is the first that this program can run at. A range of an earlier one logs this before it serves.
	Earliest Version = 6
	// Latest is the last.
	Latest Version = 7
)

// Span is the versions from Earliest through Latest.
type Span struct{ Earliest, Latest Version }

// Spoken returns this program's span.
func Spoken() Span { return Span{Earliest, Latest} }

// Overlaps reports whether the two have a version in common.
func (s Span) Overlaps(other Span) bool {
	return max(s.Earliest, other.Earliest) <= min(s.Latest, other.Latest)
}

// TooEarly says what to do about a cluster that runs at a version before the span.
func (s Span) TooEarly(reached Version) error {
	return fmt.Errorf("the cluster is at version %d, and this program needs %d at least; "+
		"finish its upgrade with the earlier program, or stop every node and start them all with this one", reached, s.Earliest)
}

// Speaker knows a version that its cluster has reached. Nodes, ranges and clients are speakers.
type Speaker interface{ Version() Version }

// NotYetError is the version that something needs, and that the cluster has yet to reach.
type NotYetError Version

func (e NotYetError) Error() string {
	return fmt.Sprintf("this needs version %d of the cluster; upgrade every node, and run `meterline upgrade finish`", uint8(e))
}

// Require fails until the cluster has reached a version.
func Require(s Speaker, needed Version) error {
	if s.Version() < needed {
		return NotYetError(needed)
	}
	return nil
}

// V5 stands for version 5, in a Field's type.
type V5 struct{}

// Version implements Speaker.
func (V5) Version() Version { return 5 }

// V6 stands for version 6.
type V6 struct{}

// Version implements Speaker.
func (V6) Version() Version { return 6 }

// V7 stands for version 7.
type V7 struct{}

// Version implements Speaker.
func (V7) Version() Version { return 7 }
