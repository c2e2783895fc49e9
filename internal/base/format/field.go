package format

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

// Field is one that version V has added to a type which is stored or sent. It cannot be set before the
// cluster has reached V, and until it is set the type's bytes are what they were. V is a type such as
//
//	type V5 struct{}
//
//	func (V5) Version() Version { return 5 }
//
// In MessagePack, T needs generated methods, which any named type beside its struct gets. In JSON, the field needs the tag omitzero.
type Field[V Speaker, T any] struct {
	value T
	isSet bool
}

// Set fails with a NotYetError, and changes nothing, if an earlier program may have to read the field.
func (f *Field[V, T]) Set(s Speaker, value T) error {
	var since V
	err := Require(s, since.Version())
	if err == nil {
		f.value, f.isSet = value, true
	}
	return err
}

// always are the versions up to Earliest.
type always interface {
	V5 | V6
	Speaker
}

// Put sets a field that every version which this program speaks has.
func Put[V always, T any](f *Field[V, T], value T) { f.value, f.isSet = value, true }

// Get returns the value, if the sender set one.
func (f Field[V, T]) Get() (value T, isSet bool) { return f.value, f.isSet }

// Change changes a value that is set.
func (f *Field[V, T]) Change(change func(*T)) {
	if f.isSet {
		change(&f.value)
	}
}

// IsZero reports whether the field is left out.
func (f Field[V, T]) IsZero() bool { return !f.isSet }

// MarshalJSON implements json.Marshaler.
func (f Field[V, T]) MarshalJSON() ([]byte, error) { return json.Marshal(f.value) }

// UnmarshalJSON implements json.Unmarshaler.
func (f *Field[V, T]) UnmarshalJSON(data []byte) error {
	f.isSet = true
	return json.Unmarshal(data, &f.value)
}

// The rest is for generated code. A struct with a Field that is set is sent as an ext 32 of type extensionType. That holds the
// struct without its Fields, and then the position and value of each that is set. A program that lacks one therefore fails, and skips nothing.
const (
	extension32     = 0xc9
	extensionType   = 'F'
	extensionHeader = 6
)

// Codec is a value with generated methods.
type Codec interface {
	msgp.MarshalSizer
	msgp.Unmarshaler
}

// Slot is a Field of any type.
type Slot struct {
	value Codec
	isSet *bool
}

// SlotOf does not compile unless T has generated methods.
func SlotOf[V Speaker, T any, P interface {
	*T
	Codec
}](f *Field[V, T]) Slot {
	return Slot{P(&f.value), &f.isSet}
}

// AppendExtended encodes a struct of which some Field is set.
func AppendExtended(dst []byte, plain Codec, slots ...Slot) ([]byte, error) {
	start := len(dst)
	dst, err := plain.MarshalMsg(append(dst, extension32, 0, 0, 0, 0, extensionType))
	for i, slot := range slots {
		if err == nil && *slot.isSet {
			dst, err = slot.value.MarshalMsg(msgp.AppendInt(dst, i))
		}
	}
	binary.BigEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-extensionHeader))
	return dst, err
}

// IsExtended reports whether data begins with a result of AppendExtended.
func IsExtended(data []byte) bool {
	return len(data) >= extensionHeader && data[0] == extension32 && data[extensionHeader-1] == extensionType
}

// Unwrapped returns data from where the struct without its Fields begins, in either encoding.
func Unwrapped(data []byte) []byte {
	if IsExtended(data) {
		return data[extensionHeader:]
	}
	return data
}

// ReadExtended decodes what IsExtended, and returns what follows it.
func ReadExtended(data []byte, plain Codec, slots ...Slot) (rest []byte, err error) {
	if rest, err = msgp.Skip(data); err != nil {
		return nil, err
	}
	inside, err := plain.UnmarshalMsg(data[extensionHeader : len(data)-len(rest)])
	for err == nil && len(inside) > 0 {
		var at uint
		if at, inside, err = msgp.ReadUintBytes(inside); err == nil && at >= uint(len(slots)) {
			err = fmt.Errorf("it has a field that is not known here: %w", ErrNewer)
		} else if err == nil {
			*slots[at].isSet = true
			inside, err = slots[at].value.UnmarshalMsg(inside)
		}
	}
	return rest, err
}

// SizeExtended bounds the length of either encoding.
func SizeExtended(plain Codec, slots ...Slot) int {
	size := extensionHeader + plain.Msgsize()
	for _, slot := range slots {
		size += msgp.IntSize + slot.value.Msgsize()
	}
	return size
}
