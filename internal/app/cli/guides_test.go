package cli

import (
	"regexp"
	"strings"
	"testing"
)

var (
	indentedBlock = regexp.MustCompile(`(?m)(^    .*\n)+`)
	indentation   = regexp.MustCompile(`(?m)^    `)
)

// In these guides an indented block is a script, or else what the script before it prints.
func TestTheGuidesExamplesPrintWhatTheyShow(t *testing.T) {
	t.Parallel()
	for page, want := range map[string]int{"billing.md": 2, "three-phases.md": 3} {
		t.Run(page, func(t *testing.T) {
			_, u := startCluster(t)
			printed, compared := "", 0
			for _, block := range indentedBlock.FindAllString(readPage(t, page), -1) {
				if block = indentation.ReplaceAllString(block, ""); strings.Contains(block, "meterline ") {
					printed = u.shell(t.TempDir(), "set -e\n"+block)
				} else {
					u.equal(printed, block)
					compared++
				}
			}
			if compared != want {
				t.Errorf("the page shows %d answers, and not %d", compared, want)
			}
		})
	}
}
