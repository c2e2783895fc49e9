package httpapi

import (
	"bytes"
	"fmt"
	"net/http"

	"meterline/internal/dataio/lineproto"
)

// lineRuns are ascending runs of lines, each as its first and last.
type lineRuns [][2]int

func (l *lineRuns) add(first, last int) {
	if end := len(*l) - 1; end >= 0 && (*l)[end][1] == first-1 {
		(*l)[end][1] = last
	} else if first <= last {
		*l = append(*l, [2]int{first, last})
	}
}

// account is what has become of a body's first lines. It is taken only once the cluster has answered for them, so a line that was merely read is in none.
type account struct {
	// Each line through this one is saved, refused or among the unsaved.
	through int
	refused lineproto.Refusals
	unsaved lineRuns
}

func accountOf(parser *lineproto.Parser, unsaved lineRuns) account {
	return account{parser.LinesRead(), parser.Refused, unsaved}
}

// unsavedIn reads a part again, and lists the lines that gave a point of a meter which is not wholly saved.
// A line that was refused gave none. Sent again without the others, it might pass a check that it failed beside them.
func unsavedIn(part []byte, parser *lineproto.Parser, sink lineproto.Sink, savedMeters map[string]bool) (unsaved lineRuns) {
	finder := &unsavedFinder{Sink: sink, parser: parser, savedMeters: savedMeters}
	for len(part) > 0 {
		finder.line = 0
		if part = parser.Parse(part, true, finder, 1); finder.line > 0 {
			unsaved.add(finder.line, parser.LinesRead())
		}
	}
	return unsaved
}

type unsavedFinder struct {
	lineproto.Sink
	parser      *lineproto.Parser
	savedMeters map[string]bool
	// line, unless zero, is where the latest unsaved point began.
	line int
}

func (f *unsavedFinder) AddBytes(feeder, meter, channel []byte, at int64, value float64) error {
	err := f.Sink.AddBytes(feeder, meter, channel, at, value)
	if err == nil && !f.savedMeters[string(meter)] {
		f.line = f.parser.LinesRead() + 1
	}
	return err
}

// lineCounter counts the lines that are written to it.
type lineCounter struct {
	ends int
	open bool
}

func (c *lineCounter) Write(text []byte) (int, error) {
	if len(text) > 0 {
		c.ends, c.open = c.ends+bytes.Count(text, []byte{'\n'}), text[len(text)-1] != '\n'
	}
	return len(text), nil
}

func (c *lineCounter) lines() int {
	if c.open {
		return c.ends + 1
	}
	return c.ends
}

// failWrite names the lines that are not known to be saved, unless that is all of them.
func failWrite(w http.ResponseWriter, err error, parser *lineproto.Parser, body *lines) {
	reply := newErrorBody(http.StatusServiceUnavailable, defused.Replace(fmt.Sprintf("not all points are saved; %s: %v", parser.RetryAdvice(), err)))
	if known := body.account; known.through > 0 {
		reply.UnsavedLines = known.unsaved
		reply.UnsavedLines.add(known.through+1, body.count())
		reply.RefusedLines, reply.Lines = known.refused.Count, known.refused.First
		for i := range reply.Lines {
			reply.Lines[i].Reason = defused.Replace(reply.Lines[i].Reason)
		}
	}
	sendJSON(w, http.StatusServiceUnavailable, reply)
}
