//go:build arrowipc

package main

import (
	"os"

	"github.com/apache/arrow-go/v18/arrow/ipc"
)

func init() {
	uses = append(uses, func() {
		w := ipc.NewWriter(os.Stdout)
		_ = w.Write(nil)
		_ = w.Close()
	})
}
