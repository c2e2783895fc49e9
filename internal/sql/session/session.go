// Package session is one client's SQL, whatever carries it: its settings, transaction, prepared statements and cursors.
// Its methods fail as package sqlerr says, and are for one goroutine.
package session

import (
	"context"
	"time"

	"meterline/internal/sql/budget"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// The limits of what a session keeps between statements.
const (
	MaxKeptBytes = 64 << 20
	MaxCursors   = 32
)

// Config describes a session.
type Config struct {
	Engine execute.Engine
	// Admit, if set, lets in each query, and each analysis that is not slight.
	Admit Door
	// Room, if set, is the bytes that all sessions together may keep between statements.
	Room *Room
	// Token names whose share of it this one takes.
	Token, User string
}

// Door runs some work on a statement, unless there is no room for it.
type Door func(ctx context.Context, statement string, work func(context.Context) error) error

// run gives the work its own env, with the budget that the door allows. A nil door leaves it that of ctx.
func (d Door) run(ctx context.Context, statement string, env value.Env, work func(context.Context, *value.Env)) (failure *sqlerr.Error) {
	inside := func(ctx context.Context) error {
		env.Budget = budget.New(ctx)
		failure = sqlerr.Try(func() {
			env.Budget.Check()
			work(ctx, &env)
		})
		return nil
	}
	if d == nil {
		_ = inside(ctx) // its failure is kept
	} else if err := d(ctx, statement, inside); err != nil && ctx.Err() != nil {
		return sqlerr.From(sqlerr.Canceled, context.Cause(ctx))
	} else if err != nil {
		return sqlerr.From(sqlerr.Busy, err)
	}
	return failure
}

// Output takes what a statement returns. Rows are only lent.
type Output interface {
	// Rows waits, if it has to, with budget.Await.
	Rows(*vector.Batch, *budget.Budget)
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
	s.closePortals(0)
	s.keepMarks(0)
	s.forgetAll()
}
