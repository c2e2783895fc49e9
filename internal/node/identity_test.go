package node

import (
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/vfs"
)

func FuzzIdentity(f *testing.F) {
	f.Add([]byte(`{"format": 1, "name": "a", "cluster": "c", "feeder_tag": "f", "meter_tag": "m"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := vfs.NewMemory()
		if err := vfs.WriteAtomic(disk, identityFile, data); err != nil {
			t.Fatal(err)
		}
		var self, again cluster.Node
		settings, err := loadIdentity(disk, &self)
		if err != nil {
			return
		}
		if err := saveIdentity(disk, self.Name, settings); err != nil {
			t.Fatal(err)
		}
		if stored, err := loadIdentity(disk, &again); err != nil || stored != settings || again != self {
			t.Errorf("%v of %v came back as %v of %v: %v", self, settings, again, stored, err)
		}
	})
}
