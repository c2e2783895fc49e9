package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAParquetExportIsImportedBackedUpAndRestored(t *testing.T) {
	_, u := startCluster(t)
	var csv strings.Builder
	csv.WriteString("feeder,meter,channel,time,value\n")
	for i := range 3 * batchPoints {
		fmt.Fprintf(&csv, "%d,%d,kw,%d,%d\n", i%4, i%12, 1767225600+i/12, i%977)
	}
	u.run(0, csv.String(), "import", "-")
	want, _ := u.run(0, "", "query", "--all", "--format", "csv")
	file, dest := filepath.Join(t.TempDir(), "all.parquet"), t.TempDir()
	u.run(0, "", "query", "--all", "--output", file)
	u.run(0, "", "delete", "--feeder", "0..3", "--yes")
	saved, _ := u.run(0, "", "import", file)
	u.contains(saved, "saved 786,432 points")
	data, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	if piped, _ := u.run(0, string(data), "import", "-", "--dry-run"); piped != want {
		t.Error("standard input gives other points")
	}

	u.run(0, "", "backup", dest, "--read-back-one-in", "20")
	said, _ := u.run(0, "", "backup", dest, "--read-back-one-in", "20")
	u.contains(said, "only 1 in 20 were read back")
	_, refusal := u.run(1, "", "backup", dest, "--read-back-one-in", "20", "--keep", "1")
	u.contains(refusal, "removes no older one")
	_, restored := startCluster(t)
	restored.run(0, "", "restore", dest)
	if got, _ := restored.run(0, "", "query", "--all", "--format", "csv"); got != want {
		t.Error("other points came back")
	}
}
