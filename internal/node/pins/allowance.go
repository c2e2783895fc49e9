package pins

import (
	"strings"

	"meterline/internal/wire/protocol"
)

// Caller is whoever has the connection.
type Caller struct {
	Name string
	// Trusted callers are nodes and gateways, whose word is taken on which token they act for.
	Trusted bool
}

// owner is whom a set is counted against.
type owner struct {
	Caller
	// user is the token that the caller says it acts for, if any.
	user string
}

// maxUserBytes bounds what a caller can have the table keep.
const maxUserBytes = 256

func ownerOf(caller Caller, request *protocol.PinRequest) owner {
	user, _ := request.For.Get()
	return owner{caller, strings.Clone(string(user[:min(len(user), maxUserBytes)]))}
}

// allowance returns how many sets an owner has, and whether it may have no more.
// A gateway that runs on a plain token could invent users, so its users share that token's allowance. Each leaves as many free as it holds.
func (t *Table) allowance(by owner) (held int, full bool) {
	free := t.limits.Queries
	for _, s := range t.sets {
		if s.owner == by {
			held++
		}
		if s.owner == by || !by.Trusted && s.owner.Caller == by.Caller {
			free--
		}
	}
	return held, free <= 0 || !by.Trusted && by.user != "" && free <= held
}
