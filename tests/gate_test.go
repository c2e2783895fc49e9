package tests

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"meterline/client"
)

// startWithRecords has meter 2's exchange, and a tariff for it.
func startWithRecords(t *testing.T) *cluster {
	c := startRefiled(t, "unique", "14")
	check(t, c.loadMeters("meter,tariff\n2,day\n").is(0))
	return c
}

// wantRecordsRead asks every reader of attributes and exchanges. If there is a doubt, each must give that, and no row unless it may be partial.
func (c *cluster) wantRecordsRead(doubt string) {
	t := c.t
	t.Helper()
	for command, code := range map[string]int{
		"meters":                             3,
		"declare exchanges":                  3,
		"query --where tariff=day":           1,
		"query --where tariff=day --partial": 3,
		"query --all --by tariff --every 1d --increase --from 2026-01-01 --to 2026-01-02": 1,
		"changes --attributes --cursor " + filepath.Join(t.TempDir(), "cursor"):           1,
		"changes --all --exchanges --cursor " + filepath.Join(t.TempDir(), "cursor"):      1,
	} {
		if doubt == "" {
			code = 0
		}
		check(t, c.say(command).is(code, doubt))
	}
	limited := c.command("sql", "select tariff from meters limit 1")
	check(t, expect((limited.code == 0) == (doubt == ""), "a statement that stops early gives %v", limited))
	for _, path := range []string{"/v1/attributes", "/v1/declarations/exchanges"} {
		check(t, c.nodes[0].get(path).is(map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[doubt == ""], doubt))
	}
	names, err := c.db.AttributeNames(t.Context())
	_, partial := errors.AsType[*client.PartialError](err)
	check(t, expect(partial == (doubt != "") && (partial || err == nil) && len(names) == 1, "the attributes' names are %q, with %v", names, err))
	var first [2]error
	for _, first[0] = range c.db.Attributes(t.Context(), client.AttributeQuery{}) {
		break
	}
	first[1] = c.db.EachExchange(t.Context(), client.Query{All: true}, func(client.Exchange) error { return os.ErrClosed })
	for _, err := range first {
		check(t, expect(errors.Is(err, client.ErrUnavailable) == (doubt != ""), "a reader who stops at the first row gets %v", err))
	}
}

func TestNoReaderOfRecordsIsWholeUntilARestoreHasBroughtThem(t *testing.T) {
	c, dest := startWithRecords(t), t.TempDir()
	c.backUp(dest)
	overwrite := client.RestoreOptions{Overwrite: true}
	for _, end := range []func(){
		func() { check(t, c.command("restore", dest, "--overwrite").is(0)) },
		func() { check(t, c.say("loss resent --all").is(0)) },
	} {
		err := c.restoreWith(dest, overwrite, "check", func(interrupt func()) { interrupt() })
		check(t, expect(err != nil, "the restore was not interrupted"))
		c.wantRecordsRead("restore")
		end()
		c.wantRecordsRead("")
	}
}

func TestARestoreThatBringsNoRecordsLeavesTheirListingsWhole(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	check(t, c.loadMeters("meter,tariff\n2,day\n").is(0))
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		check(t, c.say("meters").is(0, "day"))
		check(t, c.say("declare exchanges").is(0))
	}))
}

func TestNoReaderOfRecordsIsWholeAfterALossUntilAnAdminConfirms(t *testing.T) {
	c := startWithRecords(t)
	lost := c.nodes[:3]
	kill(lost...)
	for _, n := range lost {
		check(t, os.RemoveAll(n.dir))
	}
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))
	c.fileExchanged("14")
	check(t, c.say("loss resent --all").is(0))
	check(t, c.loadMeters("meter,tariff\n2,day\n").is(0))
	c.wantRecordsRead("declare confirm")
	check(t, c.say("declare confirm").is(0))
	c.wantRecordsRead("")
}
