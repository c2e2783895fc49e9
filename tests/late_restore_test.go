package tests

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// claimRestore sends a restore's first request, and returns the path for the second.
func (n *node) claimRestore(body map[string]any) string {
	n.t.Helper()
	question := n.postJSON("/v1/restore", body)
	check(n.t, question.is(http.StatusConflict, "nothing is restored yet"))
	return "/v1/restore?yes=" + consentInAnswer.FindStringSubmatch(question.text)[1]
}

func (n *node) restoreAgreed(body map[string]any) outcome {
	n.t.Helper()
	return n.postJSON(n.claimRestore(body), body)
}

func TestAnHTTPRestoreThatWasHeldUpUndoesNothing(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.send("1", "7@0=1")
	c.backUp(dest)
	body := map[string]any{"path": dest, "overwrite": true}
	for _, meanwhile := range []func(heldUp string){
		func(string) { check(t, c.nodes[1].restoreAgreed(body).is(http.StatusOK)) },
		func(heldUp string) { check(t, c.nodes[1].postJSON(heldUp, body).is(http.StatusOK)) },
		func(string) { check(t, c.command("loss", "resent", "--all").is(0)) },
	} {
		heldUp := c.nodes[0].claimRestore(body)
		check(t, c.nodes[0].post(copyLines("1", "7@0=3")).is(http.StatusServiceUnavailable, "restore"))
		meanwhile(heldUp)
		c.send("1", "7@0=2")
		check(t, c.nodes[0].postJSON(heldUp, body).is(http.StatusBadRequest, "given up"))
		c.wantCopies("1", "7@0=2")
	}

	// Without overwrite, it would bring back what was deleted.
	delete(body, "overwrite")
	c.send("1", "-7")
	heldUp := c.nodes[0].claimRestore(body)
	check(t, c.nodes[1].restoreAgreed(body).is(http.StatusOK))
	c.send("1", "-7")
	check(t, c.nodes[0].postJSON(heldUp, body).is(http.StatusBadRequest, "given up"))
	c.wantCopies("1", "")
}

func TestAClaimThatIsNotTakenUpLapses(t *testing.T) {
	c, dest := smallBackup(t)
	source, options := client.Storage{Path: dest}, client.RestoreOptions{Overwrite: true}
	claim, err := c.db.ClaimRestore(t.Context(), source, options, time.Millisecond)
	check(t, err)
	eventually(t, "the marks to go", func() error { return c.command("loss", "list").is(0, "no range is marked") })
	eventually(t, "a correction", func() error { return c.nodes[0].post(kw("2", "20", 100, 7)).is(http.StatusNoContent) })
	_, err = c.db.RestoreClaimed(t.Context(), source, options, claim)
	check(t, expect(errors.Is(err, client.ErrInvalid) && strings.Contains(c.export("--meter", "20"), ",7\n"), "it ended with %v", err))
}

func TestAClaimThatLapsesLiftsTheMarksOfOtherClaimsOnly(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	claim := func(life time.Duration) {
		_, err := c.db.ClaimRestore(t.Context(), client.Storage{Path: dest}, client.RestoreOptions{}, life)
		check(t, err)
	}
	claim(time.Hour)
	claim(time.Millisecond)
	eventually(t, "the marks to go", func() error { return c.command("loss", "list").is(0, "no range is marked") })

	c.interruptRestore(dest, client.RestoreOptions{}, "check")
	claim(time.Millisecond)
	throughout(t, 3*time.Second, func() error { return c.command("query", "--feeder", "2").is(1, "restore") })
	check(t, c.command("restore", dest).is(0))
}

func TestRequestsAboutBackupsRefuseAQueryString(t *testing.T) {
	c, dest := smallBackup(t)
	for _, path := range []string{"/v1/backup?keep=3", "/v1/backup/list?x", "/v1/backup/verify?number=1", "/v1/restore?feeder=3", "/v1/restore?yes=1&feeder=3"} {
		check(t, c.nodes[0].postJSON(path, map[string]any{"path": dest}).is(http.StatusBadRequest, "query string"))
	}
	for _, yes := range []string{"true", "0", ""} {
		check(t, c.nodes[0].postJSON("/v1/restore?yes="+yes, map[string]any{"path": dest}).is(http.StatusBadRequest, "no consent"))
	}
}
