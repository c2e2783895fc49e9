package rangestate

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
)

// Decoding refuses all that it does not know, even under a known version. A seat that applied
// only the part of an entry that it understood would silently differ from the others.

// formatVersion is the first byte of every snapshot and command. Each format has only added fields at the ends of tuples, so one decoder reads all.
// Later versions of the cluster keep it, and add a format.Field or an action. Apply never sees it, so older entries replay as they did.
const formatVersion = 4

// Snapshot encodes the state.
func (s *State) Snapshot() []byte {
	encoded, _ := s.MarshalMsg([]byte{formatVersion}) // cannot fail: all fields are plain
	return encoded
}

// Restore decodes a Snapshot.
func Restore(snapshot []byte) (*State, error) {
	s := new(State)
	if err := decode("a range's snapshot", snapshot, s.UnmarshalMsg, s.checkKnown); err != nil {
		return nil, err
	}
	if s.Turns == nil {
		s.Turns = turns.OfEarlierRelease(s.Descriptor.Span)
	}
	if s.Changes == nil {
		// Seats may begin theirs at different entries, but all do so before any cursor is given out.
		s.Changes = changes.New(s.Applied.Index)
	}
	return s, nil
}

// Encode returns the data of a log entry.
func (c *Command) Encode() []byte {
	if !c.ShutsOut.IsZero() {
		encoded, _ := new(*c).MarshalMsg([]byte{formatVersion}) // a copy, since whatever is encoded with its Fields escapes
		return encoded
	}
	plain := (*plainCommand)(c)
	encoded, _ := plain.MarshalMsg(append(make([]byte, 0, 1+plain.Msgsize()), formatVersion)) // cannot fail
	return encoded
}

// DecodeCommand decodes an entry's data. Batches alias data. A new leader's
// empty entry is an empty command.
func DecodeCommand(data []byte) (c Command, err error) {
	if len(data) == 0 {
		return c, nil
	}
	err = decode("a log entry", data, c.unmarshal, c.checkKnown)
	for i := 0; err == nil && i < len(c.Writes); i++ {
		err = batch.Batch(c.Writes[i].Batch).CheckVersion()
	}
	return c, err
}

// unmarshal is UnmarshalMsg for a command that is not to escape.
func (c *Command) unmarshal(data []byte) (rest []byte, err error) {
	if !format.IsExtended(data) {
		return (*plainCommand)(c).UnmarshalMsg(data)
	}
	extended := new(Command)
	rest, err = extended.UnmarshalMsg(data)
	*c = *extended
	return rest, err
}

func decode(what string, data []byte, unmarshal func([]byte) ([]byte, error), checkKnown func(stored []byte) error) error {
	if len(data) == 0 {
		return errors.New(what + " is empty")
	}
	if err := format.CheckUpTo(what, data[0], formatVersion); err != nil {
		return err
	}
	rest, err := unmarshal(data[1:])
	switch {
	case err == nil && len(rest) == 0:
		err = checkKnown(data[1:])
	case err == nil:
		err = errUnknownField
	case isWellFormed(data[1:]):
		err = fmt.Errorf("%w: %w", err, format.ErrNewer)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

func isWellFormed(value []byte) bool {
	rest, err := msgp.Skip(value)
	return err == nil && len(rest) == 0
}

var errUnknownField = fmt.Errorf("it has a field that is not known here: %w", format.ErrNewer)

type enumeration interface {
	~uint8
	Known() bool
}

func checkValue[E enumeration](name string, value E) error {
	if value.Known() {
		return nil
	}
	return fmt.Errorf("%s %d is not known here: %w", name, uint8(value), format.ErrNewer)
}

func (s *State) checkKnown(stored []byte) error {
	err := cmp.Or(checkFields(stored, s.Snapshot()[1:]), checkSeats(s.Descriptor.Seats...))
	for _, mark := range s.Restores {
		err = cmp.Or(err, checkValue("phase of a restore", mark.Phase))
	}
	return err
}

func (c *Command) checkKnown(stored []byte) error {
	for i := range c.Writes {
		if err := checkValue("kind of write", c.Writes[i].Kind); err != nil {
			return err
		}
		if adder, _ := c.Writes[i].Adder.Get(); !adder.Known() {
			return checkValue("kind of add", adder)
		}
		if c.Writes[i].Kind == whereabouts.Recall && c.Writes[i].Tickets == nil {
			return errors.New("a recall names no ticket")
		}
	}
	if change := c.Change; change != nil {
		err := cmp.Or(checkFields(stored, c.Encode()[1:]), checkValue("action", change.Action), checkSeats(change.Seat), checkSeats(change.Seats...))
		if err == nil && change.Order != nil {
			err = checkValue("step of a restore", change.Order.Step)
		}
		return err
	}
	if len(c.Writes) == 0 {
		return nil
	}
	// One program encoded all the writes, so the first stands for them all, and no batch is copied.
	first := c.Writes[0]
	first.Batch, first.Outline = nil, nil
	var room [128]byte
	known, _ := (*plainWrite)(&first).MarshalMsg(room[:0])
	_, stored, _ = msgp.ReadArrayHeaderBytes(format.Unwrapped(stored))
	stored, _ = msgp.Skip(stored) // Proposal
	_, stored, _ = msgp.ReadArrayHeaderBytes(stored)
	return checkFields(format.Unwrapped(stored), known)
}

func checkSeats(seats ...cluster.Seat) (err error) {
	for _, seat := range seats {
		err = cmp.Or(err, checkValue("standing of a seat", seat.Standing))
	}
	return err
}

// checkFields compares a value as it was stored with the same value as this program encodes it,
// since the generated decoders pass over the fields that they do not know.
func checkFields(stored, known []byte) error {
	if _, _, fits := fitsIn(stored, known); !fits {
		return errUnknownField
	}
	return nil
}

// fitsIn reports whether no array within the first value of stored is longer than its twin in known, and returns what follows each. Both are well formed.
func fitsIn(stored, known []byte) (storedRest, knownRest []byte, fits bool) {
	if msgp.NextType(stored) != msgp.ArrayType || msgp.NextType(known) != msgp.ArrayType {
		stored, _ = msgp.Skip(stored)
		known, _ = msgp.Skip(known)
		return stored, known, true
	}
	has, stored, _ := msgp.ReadArrayHeaderBytes(stored)
	room, known, _ := msgp.ReadArrayHeaderBytes(known)
	if has > room {
		return nil, nil, false
	}
	for range has {
		if stored, known, fits = fitsIn(stored, known); !fits {
			return nil, nil, false
		}
	}
	for range room - has {
		known, _ = msgp.Skip(known)
	}
	return stored, known, true
}
