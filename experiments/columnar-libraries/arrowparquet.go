//go:build arrowparquet

package main

import (
	"os"

	"github.com/apache/arrow-go/v18/parquet/file"
)

func init() {
	uses = append(uses, func() {
		w := file.NewParquetWriter(os.Stdout, nil)
		w.AppendRowGroup()
		_ = w.Close()
	})
}
