package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/points/keys"
)

// A node that has a task sends a frame every Beat, and its outcome last. After Silence, the task goes to another.
// The frame is Moving if the task has moved points since the last, and otherwise Waiting.
const (
	Moving  = "+"
	Waiting = "."
	Beat    = time.Second
	Silence = 8 * time.Second
)

// MarshalMsg puts words for the admin log first. That logs nothing after them, where the storage's keys are.
func (t *Task) MarshalMsg(dst []byte) ([]byte, error) {
	note := fmt.Sprintf("%s %s", t.Action, t.Place.Path)
	if t.Action != Announce {
		note += fmt.Sprintf(", number %d, %s", t.Backup.Number(), keys.Span(t.Part.Span))
	}
	body, err := json.Marshal(t)
	return append(msgp.AppendString(dst, note), body...), err
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (t *Task) UnmarshalMsg(data []byte) ([]byte, error) {
	body, err := msgp.Skip(data)
	if err != nil {
		return nil, err
	}
	return nil, json.Unmarshal(body, t)
}

// outcome is the last frame of a task's reply.
type outcome struct {
	Result  Result `json:",omitzero"`
	Failure string
	// Kind is a position in lasting, or -1.
	Kind int
}

// EncodeOutcome returns the frame for what Worker.Do returned.
func EncodeOutcome(result Result, err error) []byte {
	o := outcome{Result: result}
	if err != nil {
		o = outcome{Failure: err.Error(), Kind: slices.IndexFunc(lasting, func(kind error) bool { return errors.Is(err, kind) })}
	}
	frame, _ := json.Marshal(o) // cannot fail: all fields are plain
	return frame
}

// DecodeOutcome undoes EncodeOutcome.
func DecodeOutcome(frame []byte) (Result, error) {
	var o outcome
	if err := json.Unmarshal(frame, &o); err != nil || o.Failure == "" {
		return o.Result, err
	}
	failure := &remoteError{text: o.Failure}
	if o.Kind >= 0 && o.Kind < len(lasting) {
		failure.kind = lasting[o.Kind]
	}
	return Result{}, failure
}

type remoteError struct {
	text string
	kind error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.kind }
