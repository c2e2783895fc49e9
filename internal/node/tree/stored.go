package tree

import "meterline/internal/cluster"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536

// storedHints is the body of the hints file.
type storedHints struct {
	Routes []*cluster.Route `msg:"routes"`
	Top    []TopEntry       `msg:"top"`
	Peers  []string         `msg:"peers"`
	Census int              `msg:"census"`
	Home   string           `msg:"home"`
}
