// Command columnar-libraries prints what linking a library, without calling it, adds to
// an idle process on Linux. Build tags choose the libraries:
//
//	go build -tags arrowipc,parquetgo -o probe . && GODEBUG=inittrace=1 ./probe
package main

import (
	"fmt"
	"net/http"
	"os"
	"strings"

	_ "github.com/klauspost/compress/gzip"
)

// uses keeps the linker from dropping the libraries.
var uses = []func(){func() { _ = http.ListenAndServe("127.0.0.1:0", nil) }}

func main() {
	if os.Getenv("NEVER_SET") != "" {
		for _, use := range uses {
			use()
		}
	}
	status, _ := os.ReadFile("/proc/self/status")
	for line := range strings.Lines(string(status)) {
		if strings.HasPrefix(line, "Rss") || strings.HasPrefix(line, "VmRSS") {
			fmt.Print(line)
		}
	}
}
