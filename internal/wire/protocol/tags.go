package protocol

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// TagsReply has those that line protocol leaves out of channels, as the node last read them. Since version 6.
type TagsReply struct {
	Fault   Fault
	Ignored []string
}
