package lineage

import (
	"encoding/base64"
	"fmt"
)

// String encodes the line for a header or a file.
func (l Line) String() string {
	mark := l.Mark()
	data, _ := mark.MarshalMsg(nil) // cannot fail: all fields are plain
	return base64.RawURLEncoding.EncodeToString(data)
}

// Parse decodes a line's String. The empty text is the line that knows nothing.
func Parse(text string) (Line, error) {
	var mark Mark
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && text != "" {
		_, err = mark.UnmarshalMsg(data)
	}
	if err != nil {
		return Line{}, fmt.Errorf("unreadable lineage: %w", err)
	}
	return mark.Line(), nil
}
