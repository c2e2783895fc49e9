package suite

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"testing/fstest"
)

// runOn runs the suite on a module with a package for each of the sources, by name.
func runOn(t *testing.T, options Options, sources map[string]string) (string, error) {
	module := fstest.MapFS{"go.mod": {Data: []byte("module meterline\n")}}
	for name, source := range sources {
		module[name+"/a_test.go"] = &fstest.MapFile{Data: []byte("package a\nimport \"testing\"\n" + source)}
	}
	t.Chdir(t.TempDir())
	if err := os.CopyFS(".", module); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	err := Run(options, &out)
	return out.String(), err
}

func mustShow(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("no %q in:\n%s", pattern, text)
		}
	}
}

var mixed = map[string]string{
	"pure": `func TestWrong(t *testing.T) { t.Run("part", func(t *testing.T) { t.Error("the reason") }) }
		func TestSameName(t *testing.T) { t.Log("chatter") }
		func TestSameNameAndMore(t *testing.T) { t.Skip("no browser") }
		func FuzzSeeds(f *testing.F) { f.Fuzz(func(*testing.T, int) {}) }
		func Example() {
			// Output:
		}`,
	"served": "import _ \"net\"\nfunc TestServed(*testing.T) {}\n" + deadlinesMark + "\nfunc TestSameName(*testing.T) {}",
}

func TestEveryTestRunsOnceThoughAnEarlierStageFails(t *testing.T) {
	out, err := runOn(t, Options{}, mixed)
	mustShow(t, out, "the reason", "FAILED: meterline/pure TestWrong/part", `skipped: TestSameNameAndMore .*no browser`,
		"deterministic .* 3 passed, 2 failed, 1 skipped", "processes .* 1 passed, 0 failed", "deadlines .* 1 passed, 0 failed")
	if err == nil || strings.Contains(out, "chatter") {
		t.Errorf("it ended with %v after:\n%s", err, out)
	}
}

func TestSharingAPackageLosesNoTest(t *testing.T) {
	var source strings.Builder
	for i := range 3*leastShare + 1 {
		fmt.Fprintf(&source, "func Test%d(*testing.T) {}\n", i)
	}
	out, err := runOn(t, Options{}, map[string]string{"large": source.String()})
	if mustShow(t, out, fmt.Sprint(" ", 3*leastShare+1, " passed")); err != nil {
		t.Error(err)
	}
}

// The first stage's last test ends only once the second stage has run. The last stage must find it ended.
func TestOnlyTheLastStageWaitsForALargeMachineToBeIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	out, err := runOn(t, Options{}, map[string]string{
		"quick": "func TestQuick(*testing.T) {}",
		"slow": `import ("os"; "time")
			func TestSlow(t *testing.T) {
				for began := time.Now(); os.Remove("../served.ran") != nil; time.Sleep(time.Millisecond) {
					if time.Since(began) > 2*time.Minute { t.Fatal("the next stage has not begun") }
				}
				time.Sleep(2*time.Second)
				os.WriteFile("../slow.ran", nil, 0o600)
			}`,
		"served": `import (_ "net"; "os")
			func TestServed(*testing.T) { os.WriteFile("../served.ran", nil, 0o600) }` + "\n" + deadlinesMark + `
			func TestAlone(t *testing.T) { if err := os.Remove("../slow.ran"); err != nil { t.Fatal(err) } }`,
	})
	if err != nil {
		t.Errorf("%v after:\n%s", err, out)
	}
}

func TestOneStageOrOneTestRunsAlone(t *testing.T) {
	for _, options := range []Options{{Stages: []string{"processes"}}, {Run: "Served"}} {
		out, err := runOn(t, options, mixed)
		if mustShow(t, out, `summary\nprocesses .* 1 passed.*\n$`); err != nil {
			t.Error(err)
		}
	}
	for _, options := range []Options{{Stages: []string{"process"}}, {Run: "Misspelt"}} {
		if _, err := runOn(t, options, mixed); err == nil {
			t.Errorf("%+v passed, having run nothing", options)
		}
	}
}

func TestTestsThatNeverFinishAreFailures(t *testing.T) {
	out, err := runOn(t, Options{}, map[string]string{
		"broken":  "func TestBroken(*testing.T) { missing() }",
		"crashed": `func TestCrash(*testing.T) { go panic("the cause"); select {} }`,
		"off":     "func TestMain(*testing.M) {}\nfunc TestOff(*testing.T) {}",
	})
	mustShow(t, out, "undefined: missing", "panic: the cause", "FAILED: .*TestBroken", "FAILED: .*TestCrash", "FAILED: .*TestOff")
	if err == nil {
		t.Error("it passed")
	}
}

func TestAMarkThatWouldDoNothingIsRefused(t *testing.T) {
	for _, mark := range []string{"//stage:deadline", "// stage:deadlines", deadlinesMark + "\n"} {
		_, err := runOn(t, Options{}, map[string]string{"a": mark + "\nfunc TestA(*testing.T) {}"})
		if err == nil || !strings.Contains(err.Error(), "a_test.go:3") {
			t.Errorf("%q: %v", mark, err)
		}
	}
}
