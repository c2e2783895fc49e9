package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/dataio/params"
)

// storageRequest is what the bodies of all requests about backups have.
type storageRequest struct {
	client.Storage
	Rate string `json:"rate"`
}

// check refuses a query string, since a request that seems to be narrowed by one must not act on everything.
func (s *storageRequest) check(query string) (rate int64, err error) {
	if query != "" {
		return 0, errors.New("the fields go in the JSON body, and not in the query string")
	}
	if !filepath.IsAbs(s.Path) && !strings.Contains(s.Path, "://") {
		return 0, errors.New(`"path" must be an absolute folder, or s3://BUCKET/PREFIX`)
	}
	if s.Rate == "" {
		return 0, nil
	}
	return params.Bytes(s.Rate)
}

type backupRequest struct {
	storageRequest
	Keep          int  `json:"keep"`
	ReadBackOneIn int  `json:"read_back_one_in"`
	Partial       bool `json:"partial"`
}

type verifyRequest struct {
	storageRequest
	Number int     `json:"number"`
	Feeder *string `json:"feeder"`
}

func (v *verifyRequest) options(rate int64) (o client.VerifyOptions, err error) {
	o = client.VerifyOptions{Number: v.Number, Rate: rate}
	if v.Feeder != nil {
		if o.Feeders, err = params.Feeders(*v.Feeder); err != nil {
			err = fmt.Errorf("%w: %w", client.ErrInvalid, err)
		}
	}
	return o, err
}

type restoreRequest struct {
	verifyRequest
	Overwrite bool `json:"overwrite"`
	Partial   bool `json:"partial"`
	// claim is what yes stands for, or zero.
	claim uint64
}

// claimLife is how long a restore's first request keeps its keys marked for the second.
const claimLife = 30 * time.Second

func (r *restoreRequest) check(query string) (rate int64, err error) {
	if yes, given := strings.CutPrefix(query, "yes="); given && !strings.Contains(yes, "&") {
		if r.claim, err = strconv.ParseUint(yes, 16, 64); err != nil || r.claim == 0 {
			return 0, errNoConsent(yes)
		}
		query = ""
	}
	return r.storageRequest.check(query)
}

// claimed is the answer to a restore's first request.
type claimed struct{ yes string }

func (c claimed) Error() string {
	return fmt.Sprintf("nothing is restored yet, and the keys are marked; send it again within %s, to /v1/restore?yes=%s", claimLife, c.yes)
}

// backup reads nothing back here, where that would take no turns with requests.
func (a *API) backup(ctx context.Context, r *backupRequest, rate int64) (client.BackupReport, error) {
	return a.config.Client.Backup(ctx, r.Storage, client.BackupOptions{Rate: rate, OnNodes: true, Keep: r.Keep, ReadBackOneIn: r.ReadBackOneIn, Partial: r.Partial})
}

func listBackups(ctx context.Context, r *storageRequest, _ int64) ([]client.Backup, error) {
	return client.ListBackups(ctx, r.Storage)
}

func (a *API) verifyBackup(ctx context.Context, r *verifyRequest, rate int64) (client.BackupReport, error) {
	options, err := r.options(rate)
	if err != nil {
		return client.BackupReport{}, err
	}
	return a.config.Client.VerifyBackup(ctx, r.Storage, options)
}

func (a *API) restore(ctx context.Context, r *restoreRequest, rate int64) (client.BackupReport, error) {
	options, err := r.options(rate)
	if err != nil {
		return client.BackupReport{}, err
	}
	restore := client.RestoreOptions{VerifyOptions: options, Overwrite: r.Overwrite, Partial: r.Partial}
	if r.claim != 0 {
		return a.config.Client.RestoreClaimed(ctx, r.Storage, restore, r.claim)
	}
	claim, err := a.config.Client.ClaimRestore(ctx, r.Storage, restore, claimLife)
	return client.BackupReport{}, cmp.Or[error](err, claimed{strconv.FormatUint(claim, 16)})
}

// withStorage answers when the act has ended. The act stops if its caller hangs up.
func withStorage[Body any, Request interface {
	*Body
	check(query string) (int64, error)
}, Answer any](act func(context.Context, Request, int64) (Answer, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Another site's page cannot send this type.
		if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/json" {
			refuse(w, http.StatusUnsupportedMediaType, "send application/json")
			return
		}
		request := Request(new(Body))
		decoder := json.NewDecoder(r.Body)
		decoder.DisallowUnknownFields()
		err := decoder.Decode(request)
		if err == nil && decoder.More() {
			err = errors.New("send one JSON object")
		}
		rate, wrong := request.check(r.URL.RawQuery)
		if err = cmp.Or(err, wrong); err != nil {
			refuse(w, http.StatusBadRequest, err.Error())
			return
		}
		answer, err := act(r.Context(), request, rate)
		question, asks := errors.AsType[claimed](err)
		switch _, partial := errors.AsType[*client.PartialError](err); {
		case err == nil:
			sendJSON(w, http.StatusOK, answer)
		case asks:
			reply := newErrorBody(http.StatusConflict, question.Error())
			reply.Yes = question.yes
			sendJSON(w, http.StatusConflict, reply)
		case partial:
			sendJSON(w, http.StatusPartialContent, answer)
		case errors.Is(err, client.ErrDamagedBackup), errors.Is(err, client.ErrUnfinishedBackup):
			refuse(w, http.StatusBadRequest, err.Error())
		default:
			failRead(w, err)
		}
	}
}
