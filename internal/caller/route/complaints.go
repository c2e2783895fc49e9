package route

import (
	"fmt"
	"slices"
	"strings"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// Complaints keeps the last thing that went wrong with each of a few nodes.
type Complaints []complaint

type complaint struct {
	addr, text string
	// behind means that the node is only slow.
	denied, behind bool
}

const maxComplaints = 8

// Note replaces a node's complaint.
func (c *Complaints) Note(addr, text string) {
	*c = slices.DeleteFunc(*c, func(old complaint) bool { return old.addr == addr })
	if len(*c) == maxComplaints {
		*c = (*c)[1:]
	}
	*c = append(*c, complaint{addr: addr, text: strings.TrimPrefix(text, "node "+addr+": ")})
}

// Failed notes a call that ended with an error.
func (c *Complaints) Failed(call *Call) {
	c.Note(call.Addr, call.Err.Error())
	(*c)[len(*c)-1].denied = call.Failure == Denied
}

// Refused notes a keeper's fault.
func (c *Complaints) Refused(addr string, fault protocol.Fault) {
	c.Note(addr, FaultText(fault))
	(*c)[len(*c)-1].behind = fault.Code == protocol.Behind || fault.Code == protocol.Overloaded
}

// RuleOut reports whether the node's last trouble was more than being slow.
func (c Complaints) RuleOut(addr string) bool {
	return slices.ContainsFunc(c, func(old complaint) bool { return old.addr == addr && !old.behind })
}

// Silent notes a node that owes an answer, unless it has said something more telling.
func (c *Complaints) Silent(addr string) {
	if !c.Has(addr) {
		c.Note(addr, "no answer")
	}
}

// Has reports whether a node has one.
func (c Complaints) Has(addr string) bool {
	return slices.ContainsFunc(c, func(old complaint) bool { return old.addr == addr })
}

// Denial is for when every node has been tried, and is ErrDenied if most of them turned down the
// credentials. A few that do may be strangers at the addresses of dead nodes.
func (c Complaints) Denial() error {
	denials := slices.DeleteFunc(slices.Clone(c), func(each complaint) bool { return !each.denied })
	if 2*len(denials) <= len(c) {
		return nil
	}
	return fmt.Errorf("%w: %s: %s", ErrDenied, denials[0].addr, denials[0].text)
}

// Describe names each node as the route does, if there is one.
func (c Complaints) Describe(route *cluster.Route) string {
	if len(c) == 0 {
		return "the next request had yet to be sent"
	}
	parts := make([]string, len(c))
	for i, each := range c {
		who := each.addr
		if seat, ok := SeatAt(route, who); ok && seat.Node.Name != who {
			who = fmt.Sprintf("%s (%s)", seat.Node.Name, who)
		}
		parts[i] = who + ": " + each.text
	}
	return strings.Join(parts, "; ")
}

// SeatAt returns the seat with an address. The route may be nil.
func SeatAt(route *cluster.Route, addr string) (cluster.Seat, bool) {
	if route != nil {
		for _, seat := range route.Seats {
			if seat.Node.Addr == addr {
				return seat, true
			}
		}
	}
	return cluster.Seat{}, false
}

var codeText = map[protocol.Code]string{
	protocol.Moved:       "the range is not here",
	protocol.NotLeader:   "not the leader",
	protocol.Unavailable: "cannot serve the range now",
	protocol.Overloaded:  "overloaded",
	protocol.Invalid:     "the request is invalid",
	protocol.Forgotten:   "the range no longer remembers this writer",
	protocol.Unknown:     "proposed, but not known to be committed",
}

// FaultText returns the node's own words for a fault, or the meaning of its code.
func FaultText(fault protocol.Fault) string {
	if fault.Message != "" {
		return fault.Message
	}
	if text, ok := codeText[fault.Code]; ok {
		return text
	}
	return fmt.Sprintf("unexpected answer, code %d", fault.Code)
}

// DescribeRange says what a range's nodes have answered. The route may be nil.
func DescribeRange(route *cluster.Route, c Complaints) string {
	if route == nil {
		return c.Describe(nil)
	}
	return fmt.Sprintf("range %s: %s", route.ID, c.Describe(route))
}
