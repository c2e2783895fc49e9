package rangestate

import "meterline/internal/base/format"

// UnnamesAll reports whether an Unname also takes out channels, and is a checkpoint. Without one, the snapshot at the log's base keeps every name.
func (s *State) UnnamesAll() bool { return format.Require(s, 7) == nil }

func (s *State) unname() {
	if s.Changes.Unname(); s.UnnamesAll() {
		s.Changes.UnnameChannels()
		s.Checkpoint = s.Applied.Index
	}
}
