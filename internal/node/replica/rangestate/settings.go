package rangestate

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Claim

// Claim is the greatest version that a change of a setting has claimed. See package setting.
type Claim struct {
	// Setting is how the series of its entries begin.
	Setting string
	Version int64
}

// firstChange is the least version that is claimed. Those below it are proposals.
const firstChange = 2

var settingsSpace = keys.Space(keys.SpaceSettings)

// OfSettings reports whether a write has only entries of settings.
func (w *Write) OfSettings() bool {
	return w.Kind == whereabouts.Points && batch.Batch(w.Batch).Within(settingsSpace)
}

// settingEntries yields each one's setting and version.
func (w *Write) settingEntries(yield func(string, int64) bool) {
	if !w.OfSettings() {
		return
	}
	for reader := batch.Batch(w.Batch).Reader(); reader.Next(); {
		versions, _ := reader.Points()
		for _, version := range versions {
			if !yield(keys.SettingOf(string(reader.Series())).Start.Series, version) {
				return
			}
		}
	}
}

// isOvertaken is false while a loss marks the settings, since what it took is then written back with its old versions.
func (s *State) isOvertaken(w *Write) bool {
	if len(s.Claims) == 0 || s.Incomplete().Overlaps(settingsSpace) {
		return false
	}
	for name, version := range w.settingEntries {
		if slices.ContainsFunc(s.Claims, func(c Claim) bool { return c.Setting == name && firstChange <= version && version < c.Version }) {
			return true
		}
	}
	return false
}

func (s *State) noteClaims(w *Write) {
	for name, version := range w.settingEntries {
		at := slices.IndexFunc(s.Claims, func(c Claim) bool { return c.Setting == name })
		if version < 0 && (at < 0 || s.Claims[at].Version < -version) {
			// Copies of the state share the slice.
			others := slices.DeleteFunc(slices.Clone(s.Claims), func(c Claim) bool { return c.Setting == name })
			s.Claims = append(others, Claim{name, -version})
		}
	}
}

// HoldsSetting reports whether the range has a copy, or a later one.
func (s *State) HoldsSetting(c cluster.SettingCopy) bool {
	copies, _ := s.Settings.Get()
	return copies.Of(c.Name).Version >= c.Version
}

func (s *State) copySetting(c *Change) {
	copies, _ := s.Settings.Get()
	later, _ := c.Setting.Get()
	_ = s.Settings.Set(s, copies.With(later)) // no leader proposes it before version 7
}
