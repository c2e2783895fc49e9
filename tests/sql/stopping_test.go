package sql

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"meterline/internal/app/httpapi"
)

func call(t *testing.T, method, path, body string, reply any) (status int) {
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+gateway+path, strings.NewReader(body))
	check(t, err)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	if reply != nil {
		check(t, json.NewDecoder(response.Body).Decode(reply))
	}
	return response.StatusCode
}

// awaitListed waits until a query with some word is listed, or until none is.
func awaitListed(t *testing.T, word string, want bool) (id string) {
	t.Helper()
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(10 * time.Millisecond) {
		var list httpapi.Queries
		call(t, "GET", "/v1/queries", "", &list)
		id = ""
		for _, q := range list.Queries {
			if strings.Contains(q.Text, word) {
				id = q.ID
			}
		}
		if (id != "") == want {
			return id
		}
	}
	t.Fatalf("%s is listed: %v", word, !want)
	return ""
}

func cancelAsAdmin(t *testing.T, word string) {
	t.Helper()
	call(t, "DELETE", "/v1/queries?id="+awaitListed(t, word, true), "", nil)
	awaitListed(t, word, false)
}

func TestACancelledCursorEndsWhileItsClientIsIdle(t *testing.T) {
	us := connect(t, ours)
	ask(t, us, "begin; declare idler cursor for select * from generate_series(1, 100) order by 1; fetch 1 idler", false)
	cancelAsAdmin(t, "idler")
	if got := ask(t, us, "fetch all idler", false); got.head != "57014 E" {
		t.Errorf("the next fetch gave %s", got.head)
	}
}

func TestACancelledAnswerEndsWhileItsClientDoesNotRead(t *testing.T) {
	for _, ending := range []string{"order by 1", "group by 1, 2"} {
		us := connect(t, ours)
		result := us.ExecParams(t.Context(), "select unread, lpad('', 20000) from generate_series(1, 2000) unread "+ending, nil, nil, nil, nil)
		result.NextRow()
		cancelAsAdmin(t, "unread")
		if _, err := result.Close(); err == nil || !strings.Contains(err.Error(), "57014") {
			t.Errorf("%s: it ended with %v", ending, err)
		}
		if got := ask(t, us, "select 1", false); len(got.rows) != 1 {
			t.Errorf("%s: the session then gave %v", ending, got)
		}
	}
}

// Each of these takes minutes, in few calls.
var slowStatements = []string{
	"select count(*) from generate_series(1, 999999) slow where lpad(slow::text, 1000000, 'x') like '%a%b%c%'",
	"select lpad('', 1000000, 'x') ~ '.{1000}.{1000}.{1000}.{1000}.{1000}.{1000}.{1000}.{1000}y' as slow",
	"select count(ltrim(lpad(slow::text, 500000, 'é'), lpad('é', 500000, 'è'))) from generate_series(1, 999999) slow",
}

func TestCostlyExpressionsKeepToATimeLimit(t *testing.T) {
	us := connect(t, ours)
	ask(t, us, "set statement_timeout = '200ms'", false)
	for _, text := range slowStatements {
		began := time.Now()
		if got := ask(t, us, text, false); got.head != "57014 I" || time.Since(began) > 10*time.Second {
			t.Fatalf("%s: %s after %v", text, got.head, time.Since(began))
		}
	}
}

func TestATimedOutStatementIsNotToBeRepeated(t *testing.T) {
	if status := call(t, "POST", "/v1/sql", "set statement_timeout = 20; select sum(n * 1e900 / 7e-900) from generate_series(1, 9000000) n", nil); status != http.StatusBadRequest {
		t.Errorf("got %d", status)
	}
}

func TestAStatementEndsWithItsClient(t *testing.T) {
	us := connect(t, ours)
	us.Exec(t.Context(), slowStatements[0]+" -- forsaken")
	awaitListed(t, "forsaken", true)
	check(t, us.Conn().Close())
	awaitListed(t, "forsaken", false)
}
