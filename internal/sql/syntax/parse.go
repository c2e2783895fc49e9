// Package syntax parses SQL with PostgreSQL's own grammar, which runs as WebAssembly in child processes.
//
// Go cannot interrupt that code, and some short texts cost it minutes or gigabytes. In this process, the next
// collection of garbage would wait for it and stop all else. A child can be killed.
package syntax

import (
	"bytes"
	"context"
	"encoding/json"
	"strings"

	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
)

// The limits of a text: its length, and how deep its tree is.
const (
	MaxBytes = 256 << 10
	MaxDepth = 200
)

// Statement is one of a text's.
type Statement struct {
	Node
	Source string
}

// Parse returns the statements of a text. The budget, which is that of ctx, pays for their trees.
func Parse(ctx context.Context, b *budget.Budget, text string) (statements []Statement) {
	if len(text) > MaxBytes {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement is longer than the limit of %d KiB; pass a long list as an array parameter", MaxBytes>>10))
	}
	sqlerr.CheckEncoding(text)
	done := make(chan reply, 1)
	go func() { done <- parseApart(ctx, text) }()
	parsed := budget.Await(b, done)
	if parsed.Failure != nil {
		panic(parsed.Failure)
	}
	b.Hold(2*len(parsed.Tree) + objectBytes*bytes.Count(parsed.Tree, []byte(`{"`)))
	var tree any
	if err := json.Unmarshal(parsed.Tree, &tree); err != nil {
		panic(tooDeep())
	}
	root, _ := convert(tree, 0).(Node)
	b.Step(len(parsed.Tree))
	for _, raw := range root.List("stmts") {
		source := text[raw.Int("stmt_location"):]
		if raw.Has("stmt_len") {
			source = source[:raw.Int("stmt_len")]
		}
		statements = append(statements, Statement{raw.Get("stmt"), strings.Clone(strings.Trim(source, " \t\r\n"))})
	}
	return statements
}

func tooDeep() *sqlerr.Error {
	return sqlerr.New(sqlerr.TooComplex, "the statement is nested deeper than the limit of %d levels", MaxDepth)
}
