package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestTheNodeReadsAViewsTimes(t *testing.T) {
	node := httptest.NewServer(pageAlone(t))
	defer node.Close()
	for _, c := range []struct {
		query  string
		status int
		want   string
	}{
		{"from=2025-10-26&to=2025-10-27&tz=Europe/Berlin", http.StatusOK, `{"from":"2025-10-25T22:00:00Z","to":"2025-10-26T23:00:00Z"`},
		{"from=2025-10-26&to=2025-10-27&tz=Europe/Berlin", http.StatusOK, `"offset":7200},{"at":1761440400,"offset":3600}]`},
		{"last=2h&to=2025-01-01T02:00:00.000000001+01:00", http.StatusOK, `{"from":"2024-12-31T23:00:00.000000001Z"`},
		{"to=2025-01-01&tz=America/New_York", http.StatusOK, `{"to":"2025-01-01T05:00:00Z"`},
		{"from=0001-01-01&to=9999-01-01&tz=Europe/London", http.StatusOK, `"to":"2262-04-11T`},
		{"from=now+1h", http.StatusBadRequest, "is after to"},
		{"from=2026-11-31", http.StatusBadRequest, `from: \"2026-11-31\" is not a time`},
		{"from=2025-10-26&to=2025-10-26T02:30&tz=Europe/Berlin", http.StatusBadRequest,
			`"bound":"to","choices":["2025-10-26T02:30:00+02:00","2025-10-26T02:30:00+01:00"]`},
	} {
		if status, _, body := fetch(t, node.URL+"/console/window?"+c.query); status != c.status || !strings.Contains(string(body), c.want) {
			t.Errorf("%s: want %d with %s, got %d %.300s", c.query, c.status, c.want, status, body)
		}
	}
}
