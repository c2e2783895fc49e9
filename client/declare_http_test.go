package client_test

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meterline/internal/app/httpapi"
	"meterline/internal/wire/protocol"
)

// Slow ranges stand for many moved meters. The model cluster is here, and not with the gateway's tests.
func TestADeclarationOverHTTPTakesAsLongAsItsSteps(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.handle(func(call call) ([][]byte, error) {
			if call.method == protocol.MethodJoin {
				time.Sleep(time.Second)
			}
			return f.honest(call)
		})
		api := httpapi.New(httpapi.Config{Client: c, Ready: func() bool { return true }, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
		put := func(yes string) *httptest.ResponseRecorder {
			answer := httptest.NewRecorder()
			api.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "http://localhost/v1/declarations/ids?ids=unique"+yes, nil))
			return answer
		}
		var question struct{ Yes string }
		if err := json.Unmarshal(put("").Body.Bytes(), &question); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if answer := put("&yes=" + question.Yes); answer.Code != http.StatusNoContent || time.Since(began) < 4*time.Second {
			t.Errorf("after %v: %d %s", time.Since(began), answer.Code, answer.Body)
		}
	})
}
