package protocol

import "meterline/internal/cluster"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// TagsReply has those that line protocol leaves out of channels. Since version 6.
type TagsReply struct {
	Fault   Fault
	Ignored []string
}

// SettingsReply has the copies that one range of points holds. Since version 7.
type SettingsReply struct {
	Fault  Fault
	Copies cluster.SettingCopies
}
