package node

import (
	"errors"
	"fmt"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/peers"
	"meterline/internal/node/replica"
	"meterline/internal/node/tree"
	"meterline/internal/wire/protocol"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple Envelope Absence
//msgp:ignore Packet
//msgp:replace format.Version with:uint8
//msgp:limit arrays:262144

// Envelope is all that one node has for another at one moment.
type Envelope struct {
	// Version is the cluster's, as the sender knows it. It is the first byte, so that an earlier program reads no further.
	Version format.Version `msg:"-"`
	// Latest is the latest that the sender's program speaks.
	Latest format.Version
	Header peers.Header
	// Cluster is empty if the sender belongs to none.
	Cluster string
	Lineage lineage.Mark
	// Rooted passes on replica.Host.Rooted.
	Rooted bool
	// Alone means that the sender runs on a copied folder, and has heard only from others that do.
	Alone bool
	// Untried means that it has a new address, at which no seat of it has been cleared.
	Untried bool
	// Odometer says how far the sender's disk has got. See sightings.go.
	Odometer uint64
	Seats    []replica.Message
	Tree     []*tree.Message
	Greeting *Greeting
	Count    replica.Count
	// Absences go with the header's Machine.
	Absences format.Field[format.V6, Absences]
}

// Absences are the sender's silent partners.
type Absences []Absence

// Absence says for how long a node has been silent.
type Absence struct {
	Name string
	For  time.Duration
	// SinceDark, if set, is how long ago its whole zone was last out.
	SinceDark *time.Duration
}

// Greeting is how nodes meet, join a cluster and found one.
type Greeting struct {
	// Asking wants a Greeting in return.
	Asking   bool
	Settings cluster.Settings
	// Knock goes only to the sender's seeds, and Answer returns it.
	Knock, Answer uint64
	// InPlaceOf has a Knock go to another node. That answers it only if its cluster has that address, which is of a silent seed.
	InPlaceOf string `msg:",omitempty"`
	// Unsure says that a sender with no cluster may be about to join one.
	Unsure bool
	// Original is the process that serves under the receiver's name, at another address.
	Original *cluster.Node
	// Seniority goes with an Original that is the sender itself. Of two processes with one name and no seat, the one with less stops.
	Seniority time.Duration `msg:",omitempty"`
	// Over is a start under the receiver's name that must start again, as another process has had its place meanwhile.
	Over peers.Incarnation
	// Seen, unless zero, is a reading of the receiver's odometer above the one that it has shown.
	Seen uint64
	// Reached is the cluster's version, for a receiver that does not speak it and must stop.
	Reached format.Version `msg:",omitempty"`
	// Seeking names nodes that the sender cannot find. Met gives addresses: of
	// those, or of the other nodes that wait for a cluster to be founded. One that waits seeks only a node with an earlier program, for all to greet.
	Seeking []string
	Met     []cluster.Node
	// Claim reserves the receiver for the founding of the cluster with this id.
	// Claimed and Founded acknowledge a Claim and a Charter.
	Claim, Claimed, Founded string
	Charter                 *Charter
}

// Charter founds a cluster.
type Charter struct {
	Ranges []cluster.Descriptor
	// Founders are the starts that were claimed. A later start must not act on it.
	Founders []peers.Incarnation
}

// storedSightings is in the log, as the snapshot of replica.MachineGroup.
type storedSightings struct {
	Cluster string
	Seen    []protocol.Sighting
}

// Packet is an encoded envelope on its way out.
type Packet struct {
	peers.Way
	Bulk bool
	Data []byte
}

func (e *Envelope) encode() []byte {
	data, _ := e.MarshalMsg(append(make([]byte, 0, 1+e.Msgsize()), byte(e.Version))) // cannot fail: all fields are plain
	return data
}

// DecodeEnvelope decodes a Packet's data, which the envelope goes on using.
func DecodeEnvelope(data []byte, spoken format.Span) (*Envelope, error) {
	if len(data) == 0 {
		return nil, errors.New("empty peer message")
	}
	e := &Envelope{Version: format.Version(data[0])}
	// A node that has yet to hear its cluster's version gives the earliest that it speaks.
	if err := format.CheckUpTo("a peer's message", e.Version, spoken.Latest); err != nil {
		return nil, err
	}
	if _, err := e.UnmarshalMsg(data[1:]); err != nil {
		return nil, fmt.Errorf("peer message: %w", err)
	}
	return e, nil
}
