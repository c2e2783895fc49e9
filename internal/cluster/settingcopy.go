package cluster

import "slices"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple SettingCopy
//msgp:limit arrays:256

// SettingCopy is what a range of points holds of a setting that admits writes: its value in force at a version, as JSON.
type SettingCopy struct {
	Name    string
	Version int64
	Value   string
}

// SettingCopies has one for each setting that has been changed. It is never changed in place.
type SettingCopies []SettingCopy

// Of returns the zero copy if there is none.
func (all SettingCopies) Of(name string) SettingCopy {
	if at := slices.IndexFunc(all, func(c SettingCopy) bool { return c.Name == name }); at >= 0 {
		return all[at]
	}
	return SettingCopy{}
}

// With returns them with a copy, unless they have a later one.
func (all SettingCopies) With(c SettingCopy) SettingCopies {
	if all.Of(c.Name).Version >= c.Version {
		return all
	}
	return append(slices.DeleteFunc(slices.Clone(all), func(old SettingCopy) bool { return old.Name == c.Name }), c)
}
