package objects

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"meterline/internal/base/flow"
)

const firstPause = 20 * time.Millisecond

// verdict is a failure that another try should not mend.
type verdict struct{ error }

// repeats goes by the status of a reply, whose text may have the time or a request's id.
func (v verdict) repeats(last error) bool {
	before, is := errors.AsType[verdict](last)
	status := minio.ToErrorResponse(v.error).StatusCode
	return is && (v.Error() == before.Error() || status != 0 && status == minio.ToErrorResponse(before.error).StatusCode)
}

// retry is the one place where requests are repeated. It ends with a verdict that two tries in a row have reached,
// or once tries have been failing for the patience. No other error can be taken for a verdict.
func (b *bucket) retry(ctx context.Context, try func(context.Context) error) error {
	var last error
	var giveUp time.Time
	for failures := 0; ; failures++ {
		limited, cancel := context.WithTimeout(ctx, requestPatience)
		err := judge(try(limited))
		cancel()
		if failures == 0 {
			giveUp = time.Now().Add(b.patience)
		}
		found, isVerdict := errors.AsType[verdict](err)
		switch {
		case err == nil:
			return nil
		case isVerdict && found.repeats(last):
			return found.error
		case failures > 0 && time.Now().After(giveUp):
			return fmt.Errorf("%d tries have failed: %s", failures+1, err.Error())
		case last == nil || ctx.Err() == nil:
			last = err
		}
		select {
		case <-time.After(flow.Backoff(firstPause, failures, rand.Float64())):
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", ctx.Err(), last.Error())
		}
	}
}

// judge tells the failures that are verdicts.
func judge(err error) error {
	reply := minio.ToErrorResponse(err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	name, _ := errors.AsType[*net.DNSError](err)
	switch {
	case reply.Code == "InvalidObjectState":
		return verdict{ErrCold}
	case refused(reply), Full(err), untrusted, errors.Is(err, http.ErrSchemeMismatch), name != nil && name.IsNotFound:
		return verdict{err}
	}
	return err
}

// passingCodes come with the status of a refusal, but say nothing against the request.
var passingCodes = []string{"RequestTimeout", "IncompleteBody", "BadDigest", "OperationAborted", "ConditionalRequestConflict"}

// statusClientClosed is nginx's, for a request that was broken off.
const statusClientClosed = 499

func refused(reply minio.ErrorResponse) bool {
	status := reply.StatusCode
	return 300 <= status && status < statusClientClosed && status != http.StatusRequestTimeout && !throttled(reply) && !slices.Contains(passingCodes, reply.Code)
}

func throttled(reply minio.ErrorResponse) bool {
	return reply.StatusCode == http.StatusTooManyRequests || strings.HasPrefix(reply.Code, "SlowDown") || strings.Contains(reply.Code, "Throttl") || reply.Code == "RequestLimitExceeded"
}

// turnedAway reports whether a request is known to have had no effect.
func turnedAway(err error) bool {
	reply := minio.ToErrorResponse(err)
	return refused(reply) || throttled(reply) || Full(err)
}

func notFound(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }
