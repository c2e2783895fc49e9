package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/caller/backup"
	"meterline/internal/wire/auth"
)

// maxTaskBytes has room for thousands of spans that are marked as lost.
const maxTaskBytes = 4 << 20

// AddReadingBack lets backups have their files read back here, before the API serves. It is for gateways, which spare the nodes that work.
func (a *API) AddReadingBack() { a.route(backup.CheckPath, "PUT", auth.Admin, a.readBack) }

func (a *API) readBack(w http.ResponseWriter, r *http.Request) {
	var moved atomic.Bool
	task := backup.Task{Moving: func() { moved.Store(true) }}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTaskBytes)).Decode(&task); err != nil || task.Action != backup.Check {
		refuse(w, http.StatusBadRequest, "only `meterline backup` uses this path; to check a backup, use /v1/backup/verify")
		return
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Time{}) // it was for the body, and would end the task
	outcome := make(chan []byte, 1)
	go func() {
		turn := a.config.Gate.Enter(flow.Bulk)
		defer turn.Leave()
		outcome <- backup.EncodeOutcome(new(backup.Worker).Do(admission.WithTurn(r.Context(), turn), task))
	}()
	// If a write fails, the request's context ends, and the task with it.
	for {
		select {
		case frame := <-outcome:
			fmt.Fprintf(w, "%s\n", frame)
			return
		case <-time.After(backup.Beat):
			frame := backup.Waiting
			if moved.Swap(false) {
				frame = backup.Moving
			}
			fmt.Fprintln(w, frame)
			_ = control.Flush()
		}
	}
}
