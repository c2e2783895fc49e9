package record

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/lab/check/history"
)

// web calls a node's HTTP gateway, as any ordinary HTTP client would.
type web struct {
	client        *http.Client
	scheme, token string
}

// seatless calls by HTTP, through Config.Gateway.
type seatless struct{ *web }

func newWeb(credentials string) (*web, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 32}
	w := &web{client: &http.Client{Transport: transport}, scheme: "http"}
	if credentials == "" {
		return w, nil
	}
	authority, err := os.ReadFile(filepath.Join(credentials, "ca.crt"))
	if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(filepath.Join(credentials, "token"))
	if err != nil {
		return nil, err
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "node.meterline.internal"}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	w.scheme, w.token = "https", strings.TrimSpace(string(token))
	return w, nil
}

// do returns a status and a whole body. A body that was cut off is an error.
func (h *web) do(ctx context.Context, method, node, path string, body []byte) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, h.scheme+"://"+node+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if h.token != "" {
		request.Header.Set("Authorization", "Token "+h.token)
	}
	response, err := h.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reply))
	}
	return response.StatusCode, reply, err
}

func (h *web) write(ctx context.Context, w *history.Write) error {
	var lines []byte
	for _, run := range w.Runs {
		measurement, field, _ := strings.Cut(run.Channel, ".")
		if run.Feeder != "" {
			measurement += ",feeder=" + run.Feeder
		}
		for i, t := range run.Times {
			lines = fmt.Appendf(lines, "%s,meter=%s %s=%v %d\n", measurement, run.Meter, field, run.Values[i], t)
		}
	}
	// HTTP never says that nothing was saved.
	w.Outcome = history.Unknown
	status, reply, err := h.do(ctx, http.MethodPost, w.Gateway, "/api/v2/write?precision=ns", lines)
	if w.TooOld = status == http.StatusBadRequest && bytes.Contains(reply, []byte("older than the retention")); status/100 == 2 {
		w.Outcome = history.Acknowledged
	}
	return err
}

// read asks for summaries in JSON, and for points too where the answer may be partial, since that names the gaps. Other points come in CSV.
func (h *web) read(ctx context.Context, r *history.Read) error {
	path, parse := "/v1/points?", parseCSV
	if r.Query.Every > 0 {
		path, parse = "/v1/summary?", parseSummaries
	} else if r.Query.AllowPartial {
		parse = parseJSON
	}
	status, body, err := h.do(ctx, http.MethodGet, r.Gateway, path+parameters(r.Query).Encode(), nil)
	if err != nil {
		return err
	}
	gaps, err := parse(body, r)
	if err != nil {
		r.Garbled = true
		return fmt.Errorf("unreadable answer: %w", err)
	}
	// The status alone decides, so a 200 must be whole whatever its body admits.
	if status == http.StatusOK {
		r.Outcome = history.Complete
		return nil
	}
	markPartial(r, gaps)
	return &client.PartialError{Missing: gaps}
}

func parameters(q history.Query) url.Values {
	values := url.Values{}
	set := func(name, value string, wanted bool) {
		if wanted {
			values.Set(name, value)
		}
	}
	bounds := clientQuery(q)
	set("all", "true", q.All)
	set("meter", strings.Join(q.Meters, ","), len(q.Meters) > 0)
	set("feeder", q.FirstFeeder, q.FirstFeeder != "")
	set("feeder", q.FirstFeeder+".."+q.LastFeeder, q.FirstFeeder != q.LastFeeder)
	set("channel", q.Channel, q.Channel != "")
	set("from", bounds.From.UTC().Format(time.RFC3339Nano), !bounds.From.IsZero())
	set("to", bounds.To.UTC().Format(time.RFC3339Nano), !bounds.To.IsZero())
	set("partial", "true", q.AllowPartial)
	set("format", "json", q.AllowPartial || q.Every > 0)
	set("every", fmt.Sprintf("%ds", q.Every/time.Second), q.Every > 0)
	set("total", "true", q.Total)
	set("by_feeder", "true", q.ByFeeder)
	set("increase", "true", q.Increase)
	set("latest", "true", q.Latest)
	return values
}

func parseCSV(body []byte, r *history.Read) ([]client.Gap, error) {
	reader := csv.NewReader(bytes.NewReader(body))
	reader.FieldsPerRecord = 5
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 || strings.Join(rows[0], ",") != "feeder,meter,channel,time,value" {
		return nil, fmt.Errorf("no header in %.80q", body)
	}
	for _, row := range rows[1:] {
		t, err := time.Parse(time.RFC3339Nano, row[3])
		if err != nil {
			return nil, err
		}
		value, err := strconv.ParseFloat(row[4], 64)
		if err != nil {
			return nil, err
		}
		addPoint(r, history.Series{Feeder: row[0], Meter: row[1], Channel: row[2]}, t, value)
	}
	return nil, nil
}

func parseJSON(body []byte, r *history.Read) ([]client.Gap, error) {
	var answer struct {
		Points []struct {
			history.Series
			Time  time.Time
			Value float64
		}
		Missing []client.Gap
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return nil, err
	}
	for _, p := range answer.Points {
		addPoint(r, p.Series, p.Time, p.Value)
	}
	return answer.Missing, nil
}

func parseSummaries(body []byte, r *history.Read) ([]client.Gap, error) {
	var answer struct {
		Summaries []struct {
			history.Summary
			Time time.Time
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return nil, err
	}
	for _, row := range answer.Summaries {
		row.Summary.Time = row.Time.UnixNano()
		r.Summaries = append(r.Summaries, row.Summary)
	}
	return nil, nil
}

func addPoint(r *history.Read, s history.Series, t time.Time, value float64) {
	if len(r.Runs) == 0 || r.Runs[len(r.Runs)-1].Series != s {
		r.Runs = append(r.Runs, history.Run{Series: s})
	}
	run := &r.Runs[len(r.Runs)-1]
	run.Times, run.Values = append(run.Times, t.UnixNano()), append(run.Values, value)
}
