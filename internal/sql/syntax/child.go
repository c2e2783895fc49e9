package syntax

import (
	"encoding/gob"
	"errors"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/wasilibs/go-pgquery/parser"

	"meterline/internal/sql/sqlerr"
)

// childName, as its name on the command line, makes a parser of any program that has this package.
const childName = "meterline-sql-parser"

func init() {
	if len(os.Args) == 1 && os.Args[0] == childName {
		serveParent()
		os.Exit(0)
	}
}

type request struct {
	Text   string
	Limits limits
}

// reply has a tree as JSON, or a failure.
type reply struct {
	Tree    []byte
	Failure *sqlerr.Error
}

// serveParent sends an empty reply once it is ready, and ends with its input.
func serveParent() {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP) // they may be sent to the whole group, whose statements are let finish
	_, _ = parser.ParseToJSON("")
	debug.SetGCPercent(25)
	debug.FreeOSMemory() // the compiler leaves 250 MB of garbage
	in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	for answer := (reply{}); out.Encode(answer) == nil; {
		var asked request
		if in.Decode(&asked) != nil {
			return
		}
		if answer = asked.answer(); answer.Failure != nil && answer.Failure.Code == sqlerr.Internal {
			return // the library's memory may be spoilt
		}
	}
}

func (r request) answer() (answer reply) {
	answer.Failure = sqlerr.Try(func() {
		checkChains(r.Text, r.Limits.Chain)
		encoded, err := parser.ParseToJSON(r.Text)
		if err != nil {
			panic(syntaxError(err))
		}
		if len(encoded) > r.Limits.TreeBytes {
			panic(r.Limits.passed())
		}
		answer.Tree = []byte(encoded)
	})
	return answer
}

func syntaxError(err error) *sqlerr.Error {
	failure := sqlerr.From(sqlerr.Syntax, err)
	if located, ok := errors.AsType[*parser.Error](err); ok {
		failure.Position = located.Cursorpos
	}
	return failure
}
