package protocol

import "meterline/internal/cluster"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// InitRequest founds a cluster on the nodes that the receiver has met. It is
// Unavailable until there are five, and Invalid if one belongs to a cluster.
type InitRequest struct {
	FeederTag, MeterTag string
}

// StatusReply is the cluster's health as one node knows it.
type StatusReply struct {
	Fault  Fault
	Status Status
}

// Status is the summary at the root of the tree. It lags by a few seconds.
type Status struct {
	Cluster               string  `json:"cluster"`
	Nodes                 int     `json:"nodes"`
	Ranges                int     `json:"ranges"`
	TreeHeight            int     `json:"tree_height"`
	RangesUnderReplicated int     `json:"ranges_under_replicated"`
	RangesUnavailable     int     `json:"ranges_unavailable"`
	Bytes                 int64   `json:"bytes"` // of one copy
	PointsWrittenRate     float64 `json:"points_written_per_second"`
	PointsReadRate        float64 `json:"points_read_per_second"`
	// SilentNodes and Problems are bounded samples. Each problem says what to do.
	SilentNodes []string `json:"silent_nodes"`
	Problems    []string `json:"problems"`
}

// LeaveReply is the progress of a node that has been told to leave. The call
// is repeated until Done, when the machine can be switched off.
type LeaveReply struct {
	Fault Fault
	// Seats it still holds, and stores that are not yet safe to delete.
	Seats, Stores int
	Bytes         int64
	Done          bool
}

// ForgetRequest tells a node that seats of its ranges are gone for good.
type ForgetRequest struct {
	Seats []ForgottenSeat
	// AcceptLoss lets those ranges restart from what is left, even if more
	// than two of their seats are gone or empty.
	AcceptLoss bool
}

// ForgottenSeat names one seat of a lost node.
type ForgottenSeat struct {
	Range cluster.RangeID
	Seat  cluster.SeatID
}
