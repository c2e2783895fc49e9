package tree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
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
		path := fmt.Sprintf("testdata/hints-v%d", hintsVersion)
		if _, err := os.Stat(path); err == nil {
			t.Fatalf("%s must go on loading; a changed format needs a new version", path)
		}
		if err := os.WriteFile(path, hints, 0o644); err != nil {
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
		t.Fatalf("error %v, %d routes, %d in the top, contacts %v", err, tr.Known(), len(tr.top.entries), tr.contacts)
	}
	// Counts alone would miss fields that have changed places.
	for i, want := range []*cluster.Route{routeAt(0, cluster.RootLevel, 0), routeAt(1, 0, 0), routeAt(2, 1, 5)} {
		if got := tr.table.rows[i].route; !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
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
	end := len(hints) - crc32.Size
	binary.LittleEndian.PutUint32(hints[end:], crc32.Checksum(hints[:end], castagnoli))
	if err := newTree(0, hints).HintsError(); !errors.Is(err, format.ErrNewer) {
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
