package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
	"meterline/internal/wire/auth"
)

// errorsWhere returns how each kind of query with some conditions ends.
func errorsWhere(t *testing.T, c *client.Client, where ...client.Condition) (all []error) {
	q := client.Query{All: true, Where: where}
	_, points := readRows(t.Context(), c, q)
	total := c.Summarize(t.Context(), client.SummaryQuery{Query: q, Every: time.Hour, Total: true})
	for total.Next() {
	}
	var listing error
	for _, err := range c.Attributes(t.Context(), client.AttributeQuery{Where: where}) {
		listing = err
	}
	return []error{points, total.Err(), listing}
}

func TestAListOrAPatternOfValuesIsRefusedUnlessAMeterHasHadIt(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.put("1", "1", "kw", 0, 1)
		w := &town{t: t, db: c}
		for meter, value := range map[string]string{"1": "T1", "2": "T2", "3": "T1,T3", "4": "5*"} {
			w.rows = append(w.rows, attribute.Row{Meter: meter, Values: []string{value}})
		}
		w.loadRows()
		for value, word := range map[string]string{"T1,T2": "list", "T9, T2": "list", "T*": "pattern", "T1,T3": "", "5*": "", "Hill, North": "", "T9": ""} {
			where := client.Condition{Name: "tariff", Values: []string{"T1", value}}
			for _, err := range errorsWhere(t, c, where) {
				if word == "" {
					must(t, err)
					continue
				}
				wantError(t, err, client.ErrInvalid)
				wantMention(t, err.Error(), word)
			}
			for _, err := range c.SelectAttributes(t.Context(), attribute.Selection{Where: attribute.Where{where}, From: keys.MinTime, To: keys.MaxTime}) {
				must(t, err) // SQL compares text
			}
		}
	})
}

func TestAWrongTokenIsDeniedWhereRecordsAreRead(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "credentials")
	must(t, auth.Create(dir))
	security, _, err := auth.ForNode(dir)
	must(t, err)
	f := newFakeOnSockets(t, 5, security)
	for _, config := range []client.Config{{Credentials: filepath.Join(dir, "write")}, {Credentials: filepath.Join(dir, "read"), Token: "wrong"}} {
		c := f.client(t, config)
		_, exchanges := c.Exchanges(t.Context(), client.Query{All: true})
		_, pull := c.AttributeChanges(t.Context(), "")
		for _, err := range append(errorsWhere(t, c, client.Condition{Name: "tariff", Values: []string{"a"}}), exchanges, pull) {
			wantError(t, err, client.ErrDenied)
		}
	}
}
