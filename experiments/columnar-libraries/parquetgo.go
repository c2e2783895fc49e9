//go:build parquetgo

package main

import (
	"os"

	"github.com/parquet-go/parquet-go"
)

func init() {
	uses = append(uses, func() {
		w := parquet.NewWriter(os.Stdout)
		_, _ = w.WriteRows(nil)
		_ = w.Close()
	})
}
