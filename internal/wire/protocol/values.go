package protocol

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

// MaxValues bounds the strings, numbers and lists of a request. One byte on the wire may be a hundred once it is decoded.
const MaxValues = 1 << 20

// Decode is UnmarshalMsg for a request with lists in lists, where the limits of each do not bound the whole.
// The request is a tuple, whose first list may have maxItems.
func Decode(data []byte, request msgp.Unmarshaler, maxItems uint32) error {
	rest, lists := data, 0
	for read, values := 0, 1; read < values; read++ {
		var count uint32
		var err error
		if msgp.NextType(rest) == msgp.ArrayType {
			count, rest, err = msgp.ReadArrayHeaderBytes(rest)
			if lists++; lists == 2 && count > maxItems {
				return fmt.Errorf("the request has %d parts, and the limit is %d", count, maxItems)
			}
		} else {
			rest, err = msgp.Skip(rest)
		}
		if err != nil {
			return err
		} else if values += int(count); values > MaxValues {
			return fmt.Errorf("the request has more than the limit of %d values", MaxValues)
		}
	}
	_, err := request.UnmarshalMsg(data)
	return err
}

// Check holds a request to the limit that its sender is meant to keep.
func (r *WriteRequest) Check() error {
	bytes := 0
	for i := range r.Pieces {
		bytes += len(r.Pieces[i].Batch)
	}
	if bytes > MaxRequestBytes {
		return fmt.Errorf("the request's batches have %d bytes, and the limit is %d", bytes, MaxRequestBytes)
	}
	return nil
}
