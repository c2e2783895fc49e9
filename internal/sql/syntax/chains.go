package syntax

import (
	"iter"
	"strings"

	"github.com/wasilibs/go-pgquery/parser"
	"google.golang.org/protobuf/encoding/protowire"

	"meterline/internal/sql/sqlerr"
)

// MaxChain bounds the operators, keywords and brackets of one expression.
const MaxChain = 2000

// checkChains bounds a tree's depth from its tokens. The library walks the tree by recursion, on a stack
// with no guard, so MaxDepth alone would be checked too late.
func checkChains(text string, limit int) {
	if len(text) <= limit {
		return
	}
	// Within brackets, only set operations chain across a comma.
	type bracket struct{ unions, longest, item, inner int }
	length := func(b *bracket) int { return 1 + b.unions + max(b.longest, b.item+b.inner) }
	open := []*bracket{{}}
	for token, kind := range tokens(text) {
		b := open[len(open)-1]
		switch token = strings.ToLower(token); {
		case token == "(" || token == "[":
			open = append(open, &bracket{})
		case (token == ")" || token == "]") && len(open) > 1:
			closed := length(b)
			open = open[:len(open)-1]
			b = open[len(open)-1]
			b.inner = max(b.inner, closed)
		case token == "," || token == ";":
			b.longest, b.item, b.inner = max(b.longest, b.item+b.inner), 0, 0
		case token == "union" || token == "intersect" || token == "except":
			b.unions++
		case kind != noKeyword || strings.IndexAny(token, "+-*/<>=~!@#%^&|`?:") == 0:
			b.item++
		}
		if len(open)+length(b) > limit {
			panic(sqlerr.New(sqlerr.TooComplex, "an expression has more than the limit of %d operators, keywords and nested brackets", limit))
		}
	}
}

const noKeyword, unreservedKeyword = 0, 1

// tokens yields each token, and what kind of keyword it is.
func tokens(text string) iter.Seq2[string, uint64] {
	const start, end, keywordKind = 1, 2, 5 // the fields of a ScanToken, which are all numbers
	return func(yield func(string, uint64) bool) {
		scanned, err := parser.ScanToProtobuf(text)
		if err != nil {
			panic(syntaxError(err))
		}
		for len(scanned) > 0 {
			_, kind, size := protowire.ConsumeField(scanned)
			token, _ := protowire.ConsumeBytes(scanned[1:size])
			if scanned = scanned[size:]; kind != protowire.BytesType {
				continue
			}
			var fields [keywordKind + 1]uint64
			for ; len(token) > 0; token = token[1+size:] {
				fields[token[0]>>3], size = protowire.ConsumeVarint(token[1:])
			}
			if !yield(text[fields[start]:max(fields[start], fields[end])], fields[keywordKind]) {
				return
			}
		}
	}
}
