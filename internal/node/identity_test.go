package node

import (
	"reflect"
	"strings"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/storage/vfs"
)

func FuzzIdentity(f *testing.F) {
	f.Add([]byte(`{"format": 1, "name": "a", "cluster": "c", "feeder_tag": "f", "meter_tag": "m"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := vfs.NewMemory()
		if err := vfs.WriteAtomic(disk, identityFile, data); err != nil {
			t.Fatal(err)
		}
		var self, again cluster.Node
		settings, err := loadIdentity(disk, &self, format.Latest)
		if err != nil {
			return
		}
		if err := saveIdentity(disk, self.Name, settings, format.Latest); err != nil {
			t.Fatal(err)
		}
		if stored, err := loadIdentity(disk, &again, format.Latest); err != nil || stored != settings || again != self {
			t.Errorf("%v of %v came back as %v of %v: %v", self, settings, again, stored, err)
		}
	})
}

func TestStoredLineageIsReadOrLeftOut(t *testing.T) {
	const stored = "k88QAAAAAAAAAM0BQJKTBwHCk88QAAAAAAAAAM0BLMM 6b8da97a\n"
	want := lineage.Line{Branches: []lineage.Branch{{ID: 7, From: 1}, {ID: 1 << 60, From: 300, Rewound: true}}, At: 320}
	if got := sealLineage(want.String()); got != stored {
		t.Errorf("it is now stored as %q", got)
	}
	for text, want := range map[string]lineage.Line{stored: want, strings.Replace(stored, "A", "B", 1): {}, stored[:len(stored)/2]: {}} {
		disk := vfs.NewMemory()
		if err := vfs.WriteAtomic(disk, lineageFile, []byte(text)); err != nil {
			t.Fatal(err)
		}
		if got := loadLineage(disk); !reflect.DeepEqual(got, want) {
			t.Errorf("%q was read as %v", text, got)
		}
	}
}
