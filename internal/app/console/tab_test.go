package console_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// tab is a page in a headless Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// findChromium skips the test if there is no browser, unless one is demanded.
func findChromium(t *testing.T) string {
	t.Helper()
	for _, name := range []string{"chromium", "chromium-browser"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("METERLINE_REQUIRE_BROWSER") != "" {
		t.Fatal("METERLINE_REQUIRE_BROWSER is set, and chromium is not on PATH")
	}
	t.Skip("SKIPPED: the console was NOT tested in a browser, because chromium is not on PATH")
	return ""
}

// openTab fails the test on any exception, or any breach of the page's security policy.
func openTab(t *testing.T, chromium string, more ...chromedp.ExecAllocatorOption) tab {
	return watchTab(t, chromium, func(report string) { t.Errorf("the browser reports: %s", report) }, more...)
}

func watchTab(t *testing.T, chromium string, breach func(report string), more ...chromedp.ExecAllocatorOption) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.WindowSize(1360, 1000),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		// The console must need no other host.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, watched := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(watched)
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.IsException() || m.Source == "security" {
				breach(fmt.Sprint(m))
			}
		}
	}()
	t.Cleanup(func() {
		_ = chromedp.Cancel(ctx) // lets the browser finish with its profile before that is removed
		closeTab()
		stopBrowser()
		<-watched
	})
	return tab{t, ctx}
}

const stepPatience = 45 * time.Second

// run runs a subtest on the same page.
func (b tab) run(name string, test func(tab)) {
	b.t.Run(name, func(t *testing.T) { test(tab{t, b.ctx}) })
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepPatience)
	defer cancel()
	must(b.t, chromedp.Do(ctx, steps...))
}

func (b tab) evaluate(format string, args ...any) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("String("+format+")", args...)))
	must(b.t, err)
	return result
}

func (b tab) visit(fragment string) {
	b.t.Helper()
	b.evaluate("location.hash = %q", fragment)
}

func (b tab) press(keys string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(keys))
}

// aim gives the middle of an element, once that shows. Until window.hit is called, a click on anything else does nothing.
const aim = `((selector) => {
	const element = document.querySelector(selector);
	if (!element?.checkVisibility()) return "";
	let hit = false;
	const watch = (event) => {
		hit = Boolean(document.querySelector(selector)?.contains(event.target));
		if (!hit) event.preventDefault(), event.stopImmediatePropagation();
	};
	addEventListener("click", watch, true);
	window.hit = () => (removeEventListener("click", watch, true), hit);
	element.scrollIntoViewIfNeeded();
	const { x, y, width, height } = element.getClientRects()[0];
	return [x + width / 2, y + height / 2];
})(%q)`

// click gives an element exactly one click of the mouse. A click goes to a place, and an answer
// that comes meanwhile can move the element away from there. It then aims again, as a user would.
func (b tab) click(selector string) {
	b.t.Helper()
	b.until("the mouse to reach "+selector, func() bool {
		var x, y float64
		if _, err := fmt.Sscanf(b.evaluate(aim, selector), "%g,%g", &x, &y); err != nil {
			return false
		}
		b.do(chromedp.MouseClickXY(x, y))
		return b.evaluate("hit()") == "true"
	})
}

// enter replaces what a field holds, as a user would.
func (b tab) enter(name, text string) {
	b.t.Helper()
	b.evaluate(`((field) => (field.focus(), field.select()))(document.querySelector("section:not([hidden]) [name=%s]"))`, name)
	b.press(kb.Backspace + text)
}

// shortcut sends a key as one event, so that the page can keep it from being typed.
func (b tab) shortcut(key string) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: key, Text: key})
	must(b.t, err)
}

// download clicks a link and returns the file, or nothing if the browser gave it up.
func (b tab) download(link string) string {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepPatience)
	defer cancel()
	dir := b.t.TempDir()
	_, err := chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{
		Behavior: browser.SetDownloadBehaviorBehaviorAllowAndName, DownloadPath: dir, EventsEnabled: new(true),
	})
	must(b.t, err)
	events := chromedp.BrowserEvents(ctx, browser.DownloadProgress)
	b.click(link)
	for progress, err := range events {
		must(b.t, err)
		switch progress.State {
		case "canceled":
			return ""
		case "completed":
			file, err := os.ReadFile(filepath.Join(dir, progress.GUID))
			must(b.t, err)
			return string(file)
		}
	}
	b.t.Fatal("the download did not end")
	return ""
}

// text is what a user can see of the elements that match.
func (b tab) text(selector string) string {
	b.t.Helper()
	return b.evaluate(`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.innerText ?? e.textContent).join(" ").replace(/\s+/g, " ")`, selector)
}

func (b tab) until(what string, done func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(stepPatience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("gave up waiting for %s; the page says: %s", what, b.text("body"))
		}
	}
}

func (b tab) see(selector, want string) {
	b.t.Helper()
	b.until(fmt.Sprintf("%q in %s", want, selector), func() bool { return strings.Contains(b.text(selector), want) })
}

func (b tab) count(selector string) string {
	b.t.Helper()
	return b.evaluate("document.querySelectorAll(%q).length", selector)
}

func (b tab) seeNo(selector string) {
	b.t.Helper()
	if n := b.count(selector); n != "0" {
		b.t.Errorf("%s elements match %s", n, selector)
	}
}

var stepInLabel = regexp.MustCompile(`, (\d+-\w+ mean|finished steps)`)

// seeTotals looks for a feeder's figures, whatever the length of their steps.
func (b tab) seeTotals(want string) {
	b.t.Helper()
	b.until(fmt.Sprintf("the figures %q", want), func() bool { return strings.Contains(stepInLabel.ReplaceAllString(b.text("#figures"), ""), want) })
}
