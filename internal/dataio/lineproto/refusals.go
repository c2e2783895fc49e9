package lineproto

import (
	"errors"
	"fmt"
	"strings"
)

// maxListed bounds how many refused lines are described, and maxReasonLength each description.
const maxListed, maxReasonLength = 100, 300

// Refusal says why one line, or some of its fields, gave no points.
type Refusal struct {
	Line   int    `json:"line"`
	Reason string `json:"reason"`
}

func (r Refusal) String() string { return fmt.Sprintf("line %d: %s", r.Line, r.Reason) }

// Refusals counts the refused lines, and describes the first hundred.
type Refusals struct {
	Count int
	First []Refusal
}

func (r *Refusals) add(line int, reason error) {
	r.Count++
	if len(r.First) < maxListed {
		r.First = append(r.First, Refusal{line, fmt.Sprintf("%.*s", maxReasonLength, reason)})
	}
}

// Describe lists up to limit refusals, and counts the rest.
func (r *Refusals) Describe(limit int, separator string) string {
	var parts []string
	for _, refusal := range r.First[:min(limit, len(r.First))] {
		parts = append(parts, refusal.String())
	}
	if more := r.Count - len(parts); more > 0 {
		parts = append(parts, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(parts, separator)
}

// fieldErrors are the different reasons for which the points of one line were refused.
type fieldErrors struct{ reasons string }

func (f *fieldErrors) add(err error) {
	if len(f.reasons) < maxReasonLength && !strings.HasSuffix(f.reasons, err.Error()) {
		f.reasons += "; " + err.Error()
	}
}

func (f *fieldErrors) err(othersSaved bool) error {
	switch reasons := strings.TrimPrefix(f.reasons, "; "); {
	case reasons == "":
		return nil
	case othersSaved:
		return errors.New(reasons + othersAreSaved)
	default:
		return errors.New(reasons)
	}
}

const othersAreSaved = " (the line's other fields are saved)"
