package tests

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"meterline/client"
)

func failsWith(err error, phrase string) error {
	return expect(err != nil && strings.Contains(err.Error(), phrase), "got %v, want %q", err, phrase)
}

func TestSQLNeedsTLSAndATokenAndGivesNoPartialAnswer(t *testing.T) {
	c, visitor := startSecured(t)
	const alice, count = "mtl_alices", "select count(*) from readings"
	tokens, reader := secret(t, c.secrets, "node", "tokens.sha256"), secret(t, c.secrets, "read", "token")
	c.setNodeFile("tokens.sha256", tokens, fmt.Sprintf("read %x alice", sha256.Sum256([]byte(alice))))
	g := c.startGateway(visitor, "--credentials", filepath.Join(c.secrets, "node"))
	eventually(t, "a write", func() error {
		return c.nodes[0].post("power,feeder=1,meter=1 kw=1 1767225600").is(http.StatusNoContent)
	})
	logIn := func(token, mode string) (*pgx.Conn, error) {
		return pgx.Connect(t.Context(), fmt.Sprintf("postgresql://any:%s@%s/meterline?sslmode=%s&sslrootcert=%s", token, g.addr, mode, filepath.Join(c.secrets, "read", "ca.crt")))
	}
	counts := func(db *pgx.Conn) error {
		var n int
		if err := db.QueryRow(t.Context(), count).Scan(&n); err != nil {
			return err
		}
		return expect(n == 1, "counted %d", n)
	}

	_, err := logIn(alice, "disable")
	check(t, failsWith(err, "needs TLS"))
	for _, token := range []string{"", "mtl_unknown", secret(t, c.secrets, "write", "token")} {
		_, err := logIn(token, "verify-full")
		check(t, failsWith(err, "28P01"))
	}
	posted, _ := g.send(http.MethodPost, "/v1/sql", count)
	check(t, posted.is(http.StatusUnauthorized))

	hers, err := logIn(alice, "verify-full")
	check(t, err)
	other, err := logIn(reader, "verify-full")
	check(t, err)
	eventually(t, "an answer", func() error { return counts(hers) })
	check(t, meterline(t, "sql", "--addr", g.addr, "--credentials", filepath.Join(c.secrets, "read"), "select 42 * count(*) from readings").is(0, "42"))
	c.setNodeFile("tokens.sha256", tokens)
	hangUp([]*node{g}, reloaded)
	_, err = hers.WaitForNotification(t.Context())
	check(t, failsWith(err, "token was withdrawn"))
	eventually(t, "an answer", func() error { return counts(other) })

	kill(c.nodes[:3]...)
	check(t, failsWith(counts(other), "58000"))
	posted, _ = g.send(http.MethodPost, "/v1/sql", count, "Authorization", "Token "+reader)
	check(t, posted.is(http.StatusServiceUnavailable))
}

func TestATokensLimitsHoldAtEveryDoor(t *testing.T) {
	c, visitor := startSecured(t)
	const alice, endless = "mtl_alices", "select sum(n * 1e900 / 7e-900) from generate_series(1, 9000000) n"
	tokens := secret(t, c.secrets, "node", "tokens.sha256")
	limit := func(limits string) {
		c.setNodeFile("tokens.sha256", tokens, fmt.Sprintf("read %s %x alice", limits, sha256.Sum256([]byte(alice))))
	}
	limit("queries=1")
	hangUp(c.nodes, reloaded)
	g := c.startGateway(visitor, "--credentials", filepath.Join(c.secrets, "node"))
	logIn := func(token string) func(string) error {
		db, err := pgx.Connect(t.Context(), fmt.Sprintf("postgresql://any:%s@%s/meterline?sslmode=require", token, g.addr))
		check(t, err)
		return func(statements string) error {
			_, err := db.Exec(t.Context(), statements)
			return err
		}
	}
	first, second, other := logIn(alice), logIn(alice), logIn(secret(t, c.secrets, "read", "token"))

	check(t, first("begin; declare c cursor for select * from generate_series(1, 9); fetch c"))
	refused := make(chan error, 1)
	go func() { refused <- failsWith(second("select 1"), "53000") }()
	check(t, g.get("/v1/points?meter=1&p="+alice).is(http.StatusServiceUnavailable, "limit of 1 queries"))
	check(t, <-refused)
	check(t, other("select 1"))
	check(t, first("commit"))
	check(t, second("select 1"))
	eventually(t, "a direct query to be refused", func() error {
		return meterline(t, "query", "--addr", c.nodes[0].addr, "--credentials", filepath.Join(c.secrets, "read"), "--token", alice, "--feeder", "1").is(1, "this token has limits")
	})

	limit("time=20ms")
	hangUp([]*node{g}, reloaded)
	check(t, failsWith(first(endless), "time limit of 20ms (SQLSTATE 57014)"))
	posted, _ := g.send(http.MethodPost, "/v1/sql", endless, "Authorization", "Token "+alice)
	check(t, posted.is(http.StatusConflict, "time limit of 20ms"))

	limit("querys=1")
	hangUp([]*node{g}, notReloaded)
}

func TestOneTokensSessionsLeaveRoomForOthers(t *testing.T) {
	c, visitor := startSecured(t)
	const alice, connections = "mtl_alices", 2048
	c.setNodeFile("tokens.sha256", secret(t, c.secrets, "node", "tokens.sha256"), fmt.Sprintf("read %x alice", sha256.Sum256([]byte(alice))))
	g := c.startGateway(visitor, "--credentials", filepath.Join(c.secrets, "node"), "--memory", "512MiB")
	logIn := func(token string) (*pgx.Conn, error) {
		db, err := pgx.Connect(t.Context(), fmt.Sprintf("postgresql://any:%s@%s/meterline?sslmode=require", token, g.addr))
		if err == nil {
			t.Cleanup(func() { db.PgConn().Conn().Close() })
		}
		return db, err
	}
	untilRefused := func(most int, try func(i int) error) (err error) {
		for i := 0; i < most && err == nil; i++ {
			err = try(i)
		}
		return err
	}
	prepare := func(token string, count int) error {
		db, err := logIn(token)
		check(t, err)
		return untilRefused(count, func(i int) error {
			_, err := db.Prepare(t.Context(), fmt.Sprint("s", i), "select '"+strings.Repeat("x", 4000)+"'")
			return err
		})
	}

	check(t, failsWith(prepare(alice, 1000), "53000"))
	check(t, failsWith(untilRefused(connections, func(int) error {
		_, err := logIn(alice)
		return err
	}), "53300"))
	check(t, prepare(secret(t, c.secrets, "read", "token"), 50))
}

func TestAFewRowsAreSortedOutOfVeryManyEqualValues(t *testing.T) {
	c := newCluster(t, setup{}).found()
	const meters, readings = 60, 10_000
	for meter := range meters {
		points := make([]client.Point, readings)
		for i := range points { // a long name makes them 350 MB to hold
			points[i] = client.Point{Feeder: "1", Meter: fmt.Sprint("m", meter), Channel: strings.Repeat("w", 450), Time: (epoch + int64(i-meter)) * 1e9}
		}
		eventually(t, "a write", func() error { return c.db.Write(t.Context(), points) })
	}
	check(t, c.command("sql", "--format", "csv", "select meter from readings order by value, time, meter limit 3").is(0, "meter\nm59\nm58\nm59\n"))
}

func TestLiveStatementsAreAnsweredDuringARestore(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	const later = 100 * 24 * 3600
	// A register that has risen by 1 in 100 days, and then by 7 of its 10 in a minute, is taken to have been replaced.
	leapt := "select sum, estimated from increases('1 hour', '" + atSecond(later) + "') where meter = '30'"
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		check(t, c.nodes[0].post(kw("2", "20", 101, 8)+kw("2", "20", 102, 9)).is(http.StatusNoContent))
		newest := "select value from readings where meter = '20' and time >= '" + atSecond(101) + "' order by time desc limit 1"
		check(t, c.command("sql", "--format", "csv", newest).is(0, "value\n9\n"))

		check(t, c.nodes[0].post(kw("2", "20", later, 100_000)+kw("2", "20", later+60, 100_007)).is(http.StatusNoContent))
		grown := "select sum(sum) from increases('1 hour', '" + atSecond(later) + "') where meter = '20'"
		check(t, c.command("sql", "--format", "csv", grown).is(0, "sum\n7\n"))

		check(t, c.nodes[0].post(kw("3", "30", 101, 8)+kw("3", "30", 102, 9)+kw("3", "30", later, 10)+kw("3", "30", later+60, 17)).is(http.StatusNoContent))
		check(t, c.command("sql", "--format", "csv", leapt).is(0, "sum,estimated\n0,1\n"))
	}))
	check(t, c.command("sql", "--format", "csv", leapt).is(0, "sum,estimated\n0,1\n"))
}
