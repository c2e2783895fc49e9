package tests

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestALargeLoadOfAttributesOverHTTPIsSavedToItsLastRow(t *testing.T) {
	const meters = 20_000
	n, value := startCluster(t, setup{}).nodes[0], strings.Repeat("x", 250)
	var file strings.Builder // of about 5 MiB
	file.WriteString("meter,transformer\n")
	for meter := 1; meter <= meters; meter++ {
		fmt.Fprintf(&file, "%d,%s\n", meter, value)
	}
	eventually(t, "the load", func() error {
		loaded, _ := n.send("POST", "/v1/attributes", file.String())
		return loaded.is(http.StatusNoContent)
	})
	check(t, n.get(fmt.Sprint("/v1/attributes?meter=", meters)).is(http.StatusOK, fmt.Sprintf("\n%d,,,,%s\n", meters, value)))
}
