package session

import (
	"slices"
	"strings"
	"time"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
)

// transaction is no snapshot. It fixes now(), and bounds the life of cursors and of changes to settings.
type transaction struct {
	changes
	// marks has the transaction's start and its savepoints. It is empty between transactions.
	marks            []mark
	explicit, failed bool
	// amongSeveral is set while a text of several statements runs, which PostgreSQL takes for a block.
	amongSeveral bool
}

// changes has the settings as they are, and as they will be without those of SET LOCAL.
type changes struct{ current, lasting settings }

type mark struct {
	name string
	changes
	// bytes is what has been reserved for it.
	bytes int
}

const maxSavepoints = 1000

// Status returns the protocol's letter for being idle, in a transaction, or in one that has failed.
func (s *Session) Status() byte {
	switch {
	case !s.explicit:
		return 'I'
	case s.failed:
		return 'E'
	}
	return 'T'
}

// begin comes before any work on a statement.
func (s *Session) begin(statement syntax.Node) {
	if s.Env.Started = time.Now().UnixMicro(); len(s.marks) == 0 {
		s.Env.Now, s.marks = s.Env.Started, append(s.marks, mark{changes: s.changes})
	}
	if s.failed && !slices.Contains([]string{"COMMIT", "ROLLBACK", "ROLLBACK_TO"}, verbOf(statement)) && statement.Kind != "" {
		panic(sqlerr.New(sqlerr.FailedTransaction, "current transaction is aborted, commands ignored until end of transaction block"))
	}
}

func verbOf(n syntax.Node) string { return strings.TrimPrefix(n.Text("kind"), "TRANS_STMT_") }

// Fail must follow any error.
func (s *Session) Fail() { s.failed = true }

// Sync ends the transaction, unless BEGIN has opened it.
func (s *Session) Sync() {
	if !s.explicit {
		s.end(!s.failed)
	}
}

func (s *Session) end(commit bool) {
	for _, p := range s.portals {
		if commit && p.held {
			p.depth = 0
			s.fixEnv(p)
		}
	}
	if !commit && len(s.marks) > 0 {
		s.changes = s.marks[0].changes
	}
	s.restore(changes{s.lasting, s.lasting})
	s.keepMarks(0)
	s.explicit, s.failed = false, false
	s.closePortals(1)
}

// keepMarks drops all but the first so many.
func (s *Session) keepMarks(count int) {
	for _, dropped := range s.marks[count:] {
		s.Reserve(-dropped.bytes)
	}
	s.marks = append([]mark(nil), s.marks[:count]...)
}

func (s *Session) transact(n syntax.Node) (tag string) {
	verb, name := verbOf(n), n.Text("savepoint_name")
	switch verb {
	case "BEGIN", "START":
		s.explicit = true
		return strings.Replace(verb, "START", "START TRANSACTION", 1)
	case "COMMIT", "ROLLBACK":
		if n.Has("chain") && !s.explicit {
			panic(sqlerr.New(sqlerr.NoTransaction, "%s AND CHAIN can only be used in transaction blocks", verb))
		} else if s.failed {
			verb = "ROLLBACK"
		}
		s.end(verb == "COMMIT")
		s.explicit = n.Has("chain")
		return verb
	}
	switch {
	case name == "":
		panic(sqlerr.Unsupported("a prepared transaction"))
	case !s.explicit:
		panic(sqlerr.New(sqlerr.NoTransaction, "savepoints can only be used in transaction blocks"))
	case verb == "SAVEPOINT" && len(s.marks) > maxSavepoints:
		panic(sqlerr.New(sqlerr.PastLimit, "the transaction has its limit of %d savepoints", maxSavepoints))
	case verb == "SAVEPOINT":
		bytes := s.current.bytes() + s.lasting.bytes()
		s.Reserve(bytes)
		s.marks = append(s.marks, mark{name, s.changes, bytes})
		return verb
	}
	for i, m := range slices.Backward(s.marks) {
		if m.name == name && verb == "RELEASE" {
			s.keepMarks(i)
			for _, p := range s.portals {
				p.depth = min(p.depth, i)
			}
			return verb
		} else if m.name == name {
			s.keepMarks(i + 1)
			s.failed = false
			s.restore(m.changes)
			s.closePortals(i + 1)
			return "ROLLBACK"
		}
	}
	panic(sqlerr.New(sqlerr.NoSavepoint, `savepoint "%s" does not exist`, name))
}
