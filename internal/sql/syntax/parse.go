// Package syntax parses SQL with PostgreSQL's own grammar, which runs as WebAssembly.
package syntax

import (
	"encoding/json"
	"errors"
	"runtime/debug"
	"sync"

	"github.com/wasilibs/go-pgquery/parser"

	"meterline/internal/sql/sqlerr"
)

// The limits of a text: its length, and how deep its tree is.
const (
	MaxBytes = 256 << 10
	MaxDepth = 200
)

// Load compiles the parser, once. That takes over a second, so a process that sees no SQL never does it.
var Load = sync.OnceFunc(func() {
	_, _ = parser.ParseToJSON("")
	go debug.FreeOSMemory() // the compiler leaves 250 MB of garbage
})

// parsers bounds the library's instances, whose memory is never given back.
var parsers = make(chan struct{}, 4)

func takeParser() (release func()) {
	Load()
	parsers <- struct{}{}
	return func() { <-parsers }
}

// Parse returns the statements of a text.
func Parse(text string) (statements []Node) {
	if len(text) > MaxBytes {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement is longer than the limit of %d KiB; pass a long list as an array parameter", MaxBytes>>10))
	}
	sqlerr.CheckEncoding(text)
	defer takeParser()()
	checkChains(text)
	encoded, err := parser.ParseToJSON(text)
	if err != nil {
		panic(syntaxError(err))
	}
	var tree any
	if err := json.Unmarshal([]byte(encoded), &tree); err != nil {
		panic(tooDeep())
	}
	root, _ := convert(tree, 0).(Node)
	for _, raw := range root.List("stmts") {
		statements = append(statements, raw.Get("stmt"))
	}
	return statements
}

func syntaxError(err error) *sqlerr.Error {
	failure := sqlerr.From(sqlerr.Syntax, err)
	if located, ok := errors.AsType[*parser.Error](err); ok {
		failure.Position = located.Cursorpos
	}
	return failure
}

func tooDeep() *sqlerr.Error {
	return sqlerr.New(sqlerr.TooComplex, "the statement is nested deeper than the limit of %d levels", MaxDepth)
}
