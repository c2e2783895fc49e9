// Package session is one client's SQL, whatever carries it: its settings, transaction, prepared statements and cursors.
// Its methods fail as package sqlerr says, and are for one goroutine.
package session

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"meterline/internal/base/admission"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// The limits of what a session keeps between statements.
const (
	MaxKeptBytes = 64 << 20
	MaxCursors   = 32
)

// Config describes a session.
type Config struct {
	Engine execute.Engine
	// Admit, if set, runs each query's work unless there is no room for it.
	Admit func(ctx context.Context, statement string, work func(context.Context) error) error
	// Room, if set, is the bytes that all sessions together may keep between statements.
	Room *semaphore.Weighted
	User string
}

// Output takes what a statement returns. Rows are only lent.
type Output interface {
	// Row sets the turn aside if it has to wait.
	Row(algebra.Row, *admission.Turn)
	// BeginCopy and EndCopy come around the rows of a COPY.
	BeginCopy([]value.Column, CopyFormat)
	EndCopy()
}

// Session is one client's state.
type Session struct {
	Env    value.Env
	config Config
	transaction
	// initial has the settings that RESET goes back to.
	initial   settings
	prepared  map[string]*Prepared
	keptBytes int
	portals   map[string]*Portal
}

// New returns a session, which must be closed. It begins with the given settings.
func New(config Config, given map[string]string) *Session {
	s := &Session{config: config, prepared: map[string]*Prepared{}, portals: map[string]*Portal{}}
	s.Env = value.Env{Objects: catalog.Objects{}, Setting: s.Setting, Zone: time.UTC, ExtraFloatDigits: 1}
	s.lasting = settings{"session_authorization": config.User}
	s.current = s.lasting
	for name, text := range given {
		s.set(name, text, false)
	}
	s.initial = s.lasting
	return s
}

// Close ends the queries of its cursors, and gives back its memory.
func (s *Session) Close() {
	s.closePortals(true)
	s.forgetAll()
}

// reserve accounts for what is kept between statements. Negative bytes are given back.
func (s *Session) reserve(bytes int) {
	switch room := s.config.Room; {
	case s.keptBytes+bytes > MaxKeptBytes:
		panic(sqlerr.New(sqlerr.PastLimit, "the session's prepared statements and parameters would take more than the limit of %d MiB", MaxKeptBytes>>20))
	case room == nil:
	case bytes < 0:
		room.Release(int64(-bytes))
	case !room.TryAcquire(int64(bytes)):
		panic(sqlerr.New(sqlerr.Busy, "the gateway's memory for prepared statements and parameters is in use"))
	}
	s.keptBytes += bytes
}

// Reading reports whether a cursor has a query under way.
func (s *Session) Reading() bool {
	for _, p := range s.portals {
		if p.resume != nil {
			return true
		}
	}
	return false
}
