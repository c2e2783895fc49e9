package tree

import (
	"bytes"
	"encoding/binary"
	"flag"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

var writeFixture = flag.Bool("write-fixture", false, "store a fixture for a new version of the hints")

func TestHintsSurviveARestart(t *testing.T) {
	tr, _ := busyTree()
	tr.contacts = []string{"seed:1"}
	runFor(tr, 2*time.Second)
	hints := tr.Hints()
	again := newTree(0, hints)
	if err := again.HintsError(); err != nil || !again.Ready() || !bytes.Equal(again.Hints(), hints) {
		t.Fatalf("error %v, ready %v", err, again.Ready())
	}
	if *writeFixture {
		if err := os.WriteFile("testdata/hints-v1", hints, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func TestVersionOneHintsStillLoad(t *testing.T) {
	hints, err := os.ReadFile("testdata/hints-v1")
	if err != nil {
		t.Fatal(err)
	}
	tr := newTree(0, hints)
	if err := tr.HintsError(); err != nil || tr.Known() != 3 || len(tr.top.entries) != 2 || !slices.Equal(tr.contacts, []string{"seed:1"}) {
		t.Errorf("error %v, %d routes, %d in the top, contacts %v", err, tr.Known(), len(tr.top.entries), tr.contacts)
	}
}

func TestDamagedHintsAreLeftOut(t *testing.T) {
	tr, _ := busyTree()
	hints := tr.Hints()
	for i := range hints {
		flipped := slices.Clone(hints)
		flipped[i] ^= 0x10
		for _, damaged := range [][]byte{flipped, hints[:max(i, 1)]} {
			if tr := newTree(0, damaged); tr.HintsError() == nil || tr.Ready() {
				t.Fatalf("damage at byte %d went unnoticed", i)
			}
		}
	}
	hints[hintsHeader-1]++
	if err := newTree(0, hints).HintsError(); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("a newer version gives: %v", err)
	}
}

func FuzzHints(f *testing.F) {
	tr, _ := busyTree()
	hints := tr.Hints()
	f.Add(hints[:len(hints)-crc32.Size])
	f.Fuzz(func(t *testing.T, b []byte) {
		tr := newTree(0, binary.LittleEndian.AppendUint32(slices.Clone(b), crc32.Checksum(b, castagnoli)))
		runFor(tr, time.Second)
		if tr.HintsError() != nil && tr.Ready() {
			t.Fatal("kept part of hints that it refused")
		}
	})
}
