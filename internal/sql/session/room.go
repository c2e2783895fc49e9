package session

import (
	"sync"

	"meterline/internal/sql/sqlerr"
)

// Room is something that sessions keep for as long as they like. A token gets four fifths of what
// the others have left, so there is always some for another. It is safe for concurrent use.
type Room struct {
	mu   sync.Mutex
	free int
	held map[string]int
}

// NewRoom returns one that is empty.
func NewRoom(size int) *Room { return &Room{free: size, held: map[string]int{}} }

// Take reports whether a token gets so much more. A negative amount is given back. A nil Room has no bound.
func (r *Room) Take(token string, amount int) bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if amount > 0 && r.held[token]+amount > 4*(r.free-amount) {
		return false
	}
	r.free -= amount
	if r.held[token] += amount; r.held[token] == 0 {
		delete(r.held, token)
	}
	return true
}

// Reserve accounts for what is kept outside a query. Negative bytes are given back.
func (s *Session) Reserve(bytes int) {
	if s.keptBytes+bytes > MaxKeptBytes {
		panic(sqlerr.New(sqlerr.PastLimit, "the session's prepared statements, parameters and savepoints would take more than the limit of %d MiB", MaxKeptBytes>>20))
	} else if !s.config.Room.Take(s.config.Token, bytes) {
		panic(sqlerr.New(sqlerr.Busy, "this token's share of the gateway's memory for statements and parameters is in use"))
	}
	s.keptBytes += bytes
}

// Reserved returns the sum of what Reserve has taken.
func (s *Session) Reserved() int { return s.keptBytes }

// costOf is what to reserve for a statement or portal. A small one with no name is free, so that a session can always go on, and free more.
func costOf(name string, bytes int) int {
	const freeBytes = 16 << 10
	if name == "" {
		return max(bytes-freeBytes, 0)
	}
	return len(name) + bytes
}
