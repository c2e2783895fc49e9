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
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/params"
)

// storageRequest is what the bodies of all requests about backups have.
type storageRequest struct {
	client.Storage
	Rate string `json:"rate"`
}

func (s *storageRequest) check() (rate int64, err error) {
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
	Keep    int  `json:"keep"`
	Partial bool `json:"partial"`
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
}

func (a *API) backup(ctx context.Context, r *backupRequest, rate int64) (client.BackupReport, error) {
	return a.config.Client.Backup(ctx, r.Storage, client.BackupOptions{Rate: rate, Keep: r.Keep, Partial: r.Partial})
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
	return a.config.Client.Restore(ctx, r.Storage, client.RestoreOptions{VerifyOptions: options, Overwrite: r.Overwrite, Partial: r.Partial})
}

// withStorage answers when the act has ended. The act stops if its caller hangs up.
func withStorage[Body any, Request interface {
	*Body
	check() (int64, error)
}, Answer any](act func(context.Context, Request, int64) (Answer, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Another site's page cannot send this type.
		if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/json" {
			refuse(w, http.StatusUnsupportedMediaType, "send application/json")
			return
		}
		request := Request(new(Body))
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 64<<10))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(request)
		if err == nil && decoder.More() {
			err = errors.New("send one JSON object")
		}
		rate, wrong := request.check()
		if err = cmp.Or(err, wrong); err != nil {
			refuse(w, http.StatusBadRequest, err.Error())
			return
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // it was for the body, and would end the act
		answer, err := act(r.Context(), request, rate)
		switch _, partial := errors.AsType[*client.PartialError](err); {
		case err == nil:
			sendJSON(w, http.StatusOK, answer)
		case partial:
			sendJSON(w, http.StatusPartialContent, answer)
		case errors.Is(err, client.ErrDamagedBackup), errors.Is(err, client.ErrUnfinishedBackup):
			refuse(w, http.StatusBadRequest, err.Error())
		default:
			failRead(w, err)
		}
	}
}
