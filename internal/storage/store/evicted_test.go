package store

import (
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// evictingDisk is a coldDisk whose page cache can be emptied.
type evictingDisk struct {
	coldDisk
	files []*coldFile
}

func (d *evictingDisk) Open(name string) (vfs.File, error) {
	file, err := d.coldDisk.Open(name)
	d.files = append(d.files, file.(*coldFile))
	return file, err
}

// On a real disk the damage is a page fault, which holds a core for as long as the disk's queue is.
func TestPagesEvictedWhileAScanAwaitsACoreAreFetchedAgain(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 24, epoch-hour, epoch, 10*second)...)
	r.flush()
	disk := &evictingDisk{coldDisk: coldDisk{FS: r.disk}}
	e, err := Open(disk, storeDir, r.options)
	must(t, err)
	sel := keys.All(keys.Meter("1", "7"))
	sc, err := e.Store(1).Scan(sel)
	must(t, err)
	sc.SetWaiter(func(wait func()) {
		wait()
		for _, f := range disk.files {
			clear(f.data)
			clear(f.cached)
		}
	})
	_, err = read(sc, sel)
	must(t, err)
}
