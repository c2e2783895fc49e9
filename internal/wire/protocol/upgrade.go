package protocol

import "meterline/internal/base/format"

//go:generate go tool msgp -io=false -tests=false
//msgp:replace format.Version with:uint8
//msgp:limit arrays:65536

// UpgradeRequest raises the cluster's version, if the receiver leads the root range.
type UpgradeRequest struct{ Version format.Version }

// UpgradeProgress is where one node stands.
type UpgradeProgress struct {
	// Version is the cluster's, Stored the folder's, and Latest the program's.
	Version, Stored, Latest format.Version
	// RangesBehind are led by the node, and have yet to log Version.
	RangesBehind int
	// OlderPeers have called lately or were dismissed within the hour, and OlderClients, a bounded sample, are connected.
	OlderPeers, OlderClients []OlderProgram
}

// OlderProgram speaks less than the node that reports it. A client has no name, and its address no port.
type OlderProgram struct {
	Name, Addr string
	Latest     format.Version
}
