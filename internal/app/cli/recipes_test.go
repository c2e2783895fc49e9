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

// recipe is the commands under one heading of docs/guide/recipes.md.
type recipe struct {
	title    string
	commands []string
}

func readPage(t testing.TB, name string) string {
	page, err := os.ReadFile("../../../docs/guide/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

func readRecipes(t *testing.T) (recipes []recipe) {
	if _, err := exec.LookPath("curl"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the recipes need curl and GNU date")
	}
	// A line that is indented further goes on with the command before it.
	for line := range strings.Lines(strings.ReplaceAll(readPage(t, "recipes.md"), "\n      ", " ")) {
		if strings.HasPrefix(line, "#") {
			recipes = append(recipes, recipe{title: strings.Trim(line, "# \n")})
		} else if strings.HasPrefix(line, "    ") {
			last := &recipes[len(recipes)-1]
			last.commands = append(last.commands, strings.TrimSpace(line))
		}
	}
	return recipes
}

// shell runs a command of the manual in a folder, and returns its standard output.
func (u user) shell(dir, command string) string {
	u.t.Helper()
	var errs strings.Builder
	cmd := exec.CommandContext(u.t.Context(), "sh", "-c", strings.ReplaceAll(command, "localhost:8420", u.addr))
	cmd.Dir, cmd.Stderr = dir, &errs
	cmd.Env = []string{"METERLINE_ADDR=" + u.addr, "TZ=UTC", "PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
	output, err := cmd.Output()
	if err != nil {
		u.t.Fatalf("%s: %v\n%s%s", command, err, output, errs.String())
	}
	return string(output)
}

func TestRecipesRunAsWritten(t *testing.T) {
	t.Parallel()
	recipes := readRecipes(t)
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
	for _, r := range recipes {
		for _, command := range r.commands {
			printed += u.shell(dir, command)
		}
	}
	for _, part := range []string{"energy.kwh", "8820", totalHeader + ",,power.kw,"} {
		u.contains(printed, part)
	}
	if latest, _ := os.ReadFile(filepath.Join(dir, "latest.csv")); strings.Count(string(latest), "\n") <= 100 {
		t.Errorf("some of the 100 meters are missing from\n%s", latest)
	}
}
