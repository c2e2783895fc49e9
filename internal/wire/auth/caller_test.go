package auth

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/wire/protocol"
)

func TestEveryAdminCallIsLogged(t *testing.T) {
	for i := range 256 {
		method := uint8(i)
		onlyAdmin := Admin.MayCall(method) == nil && Read.MayCall(method) != nil && Write.MayCall(method) != nil
		if _, logged := adminActs[method]; logged != onlyAdmin {
			t.Errorf("method %d: it needs the admin right: %v; it is in adminActs: %v", method, onlyAdmin, logged)
		}
	}
}

func TestAnAdminActLogsNoToken(t *testing.T) {
	var log strings.Builder
	guard := &Guard{Logger: slog.New(slog.NewTextHandler(&log, nil))}
	guard.Require(Admin, http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/v1/purge?u=mtl_a&p=mtl_b&feeder=7", nil))
	if strings.Contains(log.String(), "mtl_") || !strings.Contains(log.String(), "feeder=7") {
		t.Error(log.String())
	}
}

func TestOnlyARepeatedRequestGoesUnlogged(t *testing.T) {
	guard := new(Guard)
	for i, step := range []struct {
		protocol.LeaveRequest
		repeats bool
	}{{}, {protocol.LeaveRequest{Cancels: new(0)}, true}, {protocol.LeaveRequest{Cancel: true}, false}, {}} {
		if request, _ := step.MarshalMsg(nil); guard.continuesPoll(caller{}, protocol.MethodLeave, request) != step.repeats {
			t.Errorf("call %d is logged: %v", i, step.repeats)
		}
	}
}

func TestAnActWithALaterVersionsFieldIsLoggedAsText(t *testing.T) {
	act := protocol.EraseRequest{Note: "feeder 7"}
	if err := act.Blind.Set(format.V5{}, true); err != nil {
		t.Fatal(err)
	}
	request, _ := act.MarshalMsg(nil)
	if detail := detailOf(append(request, "\xa6secret"...)); !strings.Contains(detail, act.Note) || strings.Contains(detail, "secret") {
		t.Error(detail)
	}
}
