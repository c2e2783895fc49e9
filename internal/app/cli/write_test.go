package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (u user) values(meter string) string {
	u.t.Helper()
	out, _ := u.run(0, "", "query", "--meter", meter, "--format", "csv")
	var values []string
	for _, row := range strings.Fields(out)[1:] {
		values = append(values, row[strings.LastIndexByte(row, ',')+1:])
	}
	return strings.Join(values, " ")
}

// pipe runs `meterline write` on a pipe. The function closes that, and returns what the command said.
func (u user) pipe() (io.Writer, func() string) {
	in, sender := io.Pipe()
	said := make(chan string)
	go func() {
		var out strings.Builder
		Run(u.t.Context(), []string{"write", "--precision", "s", "--addr", u.addr}, in, &out, &out)
		said <- out.String()
	}()
	return sender, func() string { _ = sender.Close(); return <-said }
}

func TestWriteSavesNoStumpAndCountsWhatIsStored(t *testing.T) {
	_, u := startCluster(t)
	for meter, c := range []struct {
		lines      string
		code       int
		said, want string
	}{
		{"M kw=12.5 1767225600\nM kw=12", 1, "cut short", "12.5"},
		{"M kw=12.5 1767225600\nM kw=13.5 176722561", 1, "cut short", "12.5"},
		{"M a=12.5\nM b=12", 1, "cut short", "12.5"},
		{"M kw=12.5 1767225600\nM kw=13.5 1767225610", 0, "saved 2 points", "12.5 13.5"},
		{"M kw=12.5", 0, "saved 1 point", "12.5"},
		{"M a=1\nM a=2,b=3\n", 1, "would replace", "1 3"},
		{"M kw=1 1767225600\nM kw=2 1767225600\n", 0, "saved 1 point", "2"},
	} {
		out, errs := u.run(c.code, strings.ReplaceAll(c.lines, "M", fmt.Sprint("p,feeder=1,meter=", meter)), "write", "--precision", "s")
		u.contains(out+errs, c.said)
		u.equal(u.values(fmt.Sprint(meter)), c.want)
	}
}

func TestWriteDatesLinesAsTheyArriveThroughAStall(t *testing.T) {
	nodes, u := startCluster(t)
	signalThree := func(signal syscall.Signal) {
		for i := range 3 {
			_ = syscall.Kill(nodes.PID(i), signal)
		}
	}
	defer signalThree(syscall.SIGCONT)
	sender, finish := u.pipe()
	for k := range 4 {
		fmt.Fprintf(sender, "p,feeder=1,meter=7 kw=%d\n", k)
		if k == 0 {
			signalThree(syscall.SIGSTOP)
		}
		time.Sleep(1200 * time.Millisecond)
	}
	signalThree(syscall.SIGCONT)
	u.contains(finish(), "saved 4 points")
	u.equal(u.values("7"), "0 1 2 3")
}

func TestWriteWaitsOnlyBrieflyForAQuoteToClose(t *testing.T) {
	_, u := startCluster(t)
	sender, finish := u.pipe()
	fmt.Fprint(sender, "p,feeder=1,meter=7 kw=1,s=\" 12\np,feeder=1,meter=8 kw=2 1767225600\n")
	for deadline := time.Now().Add(20 * time.Second); u.values("8") != "2"; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Error("the good line is held back")
			break
		}
	}
	u.contains(finish(), "line 1: ")
}

func TestOutputThroughALinkReplacesNoOpenFileAndNoLink(t *testing.T) {
	dir := t.TempDir()
	all, err := os.OpenFile(filepath.Join(dir, "all"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer all.Close()
	for target, file := range map[string]struct{ name, want string }{
		fmt.Sprint("/dev/fd/", all.Fd()): {"all", "before answer answer "},
		"absent":                         {"absent", "answer "},
	} {
		link := filepath.Join(dir, "to-"+file.name)
		if err := os.Symlink(target, link); err != nil {
			t.Fatal(err)
		}
		if file.name == "all" {
			fmt.Fprint(all, "before ")
		}
		for range 2 {
			if err := writeWhole(link, func(w io.Writer) error { _, err := fmt.Fprint(w, "answer "); return err }); err != nil {
				t.Fatal(err)
			}
		}
		text, _ := os.ReadFile(filepath.Join(dir, file.name))
		if kept, _ := os.Readlink(link); string(text) != file.want || kept != target {
			t.Errorf("%s has %q, and the link leads to %q", file.name, text, kept)
		}
	}
}
