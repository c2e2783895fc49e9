package node

import (
	"errors"
	"slices"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

func TestNoFlippedBitChangesAnIdentityUnnoticed(t *testing.T) {
	const released = `{"format": 1, "name": "n0", "cluster": "00ff", "feeder_tag": "feeder", "meter_tag": "meter", "guards_buckets": true}`
	disk := vfs.NewMemory()
	if err := errors.Join(vfs.WriteAtomic(disk, identityFile, []byte(released)), (&Node{disk: disk, versions: versions{spoken: format.Spoken()}}).convert(false)); err != nil {
		t.Fatal(err)
	}
	sound, _ := vfs.ReadFile(disk, identityFile)
	want := cluster.Settings{ID: "00ff", FeederTag: "feeder", MeterTag: "meter", GuardsBuckets: true}
	if got, err := loadIdentity(disk, &cluster.Node{}, format.Latest); err != nil || got != want {
		t.Fatal(got, err)
	}
	for bit := range 8 * len(sound) {
		damaged, self := slices.Clone(sound), cluster.Node{}
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := vfs.WriteAtomic(disk, identityFile, damaged); err != nil {
			t.Fatal(err)
		}
		if got, err := loadIdentity(disk, &self, format.Latest); err == nil && (got != want || self.Name != "n0") {
			t.Fatalf("this passes: %s", damaged)
		}
	}
}
