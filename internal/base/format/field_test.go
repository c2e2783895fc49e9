package format

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

type v9 struct{}

func (v9) Version() Version { return 9 }

type at Version

func (a at) Version() Version { return Version(a) }

func TestAFieldCannotBeSetBeforeItsVersion(t *testing.T) {
	var record struct {
		Note Field[v9, string] `json:",omitzero"`
	}
	if err := record.Note.Set(at(8), "early"); !errors.Is(err, NotYetError(9)) {
		t.Errorf("got %v", err)
	}
	if text, _ := json.Marshal(record); string(text) != "{}" {
		t.Errorf("an unset field gives %s", text)
	}
	err := record.Note.Set(at(9), "")
	text, _ := json.Marshal(record)
	record.Note = Field[v9, string]{}
	if err = errors.Join(err, json.Unmarshal(text, &record)); err != nil || record.Note.IsZero() {
		t.Errorf("%s does not come back as set: %v", text, err)
	}
}

func TestAProgramThatLacksAFieldRefusesIt(t *testing.T) {
	var first, second, read Field[v9, msgp.Raw]
	plain := msgp.Raw(msgp.AppendArrayHeader(nil, 0))
	err := second.Set(at(9), msgp.AppendInt(nil, 7))
	data, _ := AppendExtended([]byte{1}, &plain, SlotOf(&first), SlotOf(&second))
	if data = append(data[1:], 2); err != nil || !IsExtended(data) || len(data)-1 > SizeExtended(&plain, SlotOf(&first), SlotOf(&second)) {
		t.Fatalf("% x: %v", data, err)
	}
	rest, err := ReadExtended(data, new(msgp.Raw), SlotOf(&first), SlotOf(&read))
	if value, _ := read.Get(); err != nil || string(rest) != "\x02" || string(value) != "\x07" || !first.IsZero() {
		t.Errorf("read % x, leaving % x: %v", value, rest, err)
	}
	if _, err := ReadExtended(data, new(msgp.Raw), SlotOf(&first)); !errors.Is(err, ErrNewer) {
		t.Errorf("with one field less: %v", err)
	}
	if _, _, err := msgp.ReadArrayHeaderBytes(data); err == nil {
		t.Error("it passes for a struct with no such fields")
	}
	for cut := extensionHeader; cut < len(data)-1; cut++ {
		if _, err := ReadExtended(data[:cut], new(msgp.Raw), SlotOf(&first), SlotOf(&read)); err == nil {
			t.Errorf("its first %d bytes pass", cut)
		}
	}
}
