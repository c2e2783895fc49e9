package httpapi

import (
	"bytes"
	"mime"
	"net/http"
	"time"

	"meterline/internal/params"
)

// listedMeterBytes is what a query keeps for each meter that it is given, beside the id's text.
const listedMeterBytes = 128

// withMeters reads the meters that a POST lists in its body, and lends them memory until the answer has ended.
func (a *API) withMeters(serve func(http.ResponseWriter, *http.Request, []string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			if r.ContentLength != 0 {
				refuse(w, http.StatusBadRequest, "a list of meters in the body needs POST")
			} else {
				serve(w, r, nil)
			}
			return
		}
		// curl's -d sends a form by default, and drops a file's line ends.
		if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "text/plain" && kind != "text/csv" {
			refuse(w, http.StatusUnsupportedMediaType, "the body must be one meter a line, as from curl -H 'Content-Type: text/plain' --data-binary @FILE; other parameters go in the address")
			return
		}
		lease, err := a.queries.admit(0)
		if err != nil {
			unavailable(w, err)
			return
		}
		defer lease.release()
		body, err := a.readBody(r, lease)
		if err == nil {
			err = lease.grow(2*len(body) + listedMeterBytes*bytes.Count(body, []byte("\n")))
		}
		if err != nil {
			a.refuseBody(w, r, err)
			return
		}
		// The body's deadline would cancel a long answer.
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
		meters, err := params.MeterLines(bytes.NewReader(body))
		if err != nil {
			refuse(w, http.StatusBadRequest, "the body: "+err.Error())
			return
		}
		serve(w, r, meters)
	}
}
