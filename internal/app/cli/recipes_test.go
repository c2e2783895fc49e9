package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/app/demo"
)

func TestRecipesRunAsWritten(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the recipes need curl and GNU date")
	}
	page, err := os.ReadFile("../../../docs/guide/recipes.md")
	if err != nil {
		t.Fatal(err)
	}
	_, u := startCluster(t)
	c, err := client.New(client.Config{Addrs: []string{u.addr}})
	if err == nil {
		defer c.Close()
		_, err = demo.Load(t.Context(), c, t.TempDir())
	}
	if err != nil {
		t.Fatal(err)
	}
	dir, printed := t.TempDir(), ""
	// A line that is indented further goes on with the command before it.
	for line := range strings.Lines(strings.ReplaceAll(string(page), "\n      ", " ")) {
		if !strings.HasPrefix(line, "    ") {
			continue
		}
		cmd := exec.CommandContext(t.Context(), "sh", "-c", strings.ReplaceAll(line, "localhost:8420", u.addr))
		cmd.Dir, cmd.Env = dir, []string{"METERLINE_ADDR=" + u.addr, "PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", line, err, output)
		}
		printed += string(output)
	}
	for _, part := range []string{"energy.kwh", "8820", summaryHeader + ",,power.kw,"} {
		u.contains(printed, part)
	}
	if latest, _ := os.ReadFile(filepath.Join(dir, "latest.csv")); strings.Count(string(latest), "\n") <= 100 {
		t.Errorf("some of the 100 meters are missing from\n%s", latest)
	}
}
