package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"meterline/client"
)

// act is a delete or a change of a setting, with its times fixed.
type act struct {
	// count is nil if it removes no points.
	count   func(context.Context) (int64, error)
	prepare func(context.Context) (client.Prepared, error)
	// offer, if set, comes before the preparation of a question.
	offer func(context.Context) error
	// question, if set, takes the place of that preparation.
	question func(context.Context) (client.Prepared, error)
}

// consent is the value of yes. It has the time of the question, since a bound such as now-1h must mean the same in the answer.
type consent struct {
	askedAt time.Time
	fence   string
}

func (c consent) String() string { return strconv.FormatInt(c.askedAt.UnixNano(), 36) + "-" + c.fence }

func parseConsent(text string) (consent, error) {
	at, fence, _ := strings.Cut(text, "-")
	nanoseconds, err := strconv.ParseInt(at, 36, 64)
	if err != nil || fence == "" {
		return consent{}, errNoConsent(text)
	}
	return consent{time.Unix(0, nanoseconds), fence}, nil
}

func errNoConsent(text string) error {
	return fmt.Errorf(`yes: %.32q is no consent, and nothing has changed; send the request without yes, and then again with yes=VALUE, where VALUE is the "yes" in its 409 answer`, text)
}

// actOnConsent acts only on a consent that still holds, however long its request has been held up. Otherwise it asks for one.
func actOnConsent(w http.ResponseWriter, r *http.Request, yes string, actAt func(now time.Time) (act, error)) {
	now := time.Now()
	asked, err := actAt(now)
	var given consent
	var agreed act
	if err == nil && yes != "" {
		if given, err = parseConsent(yes); err == nil {
			agreed, err = actAt(given.askedAt)
		}
	}
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	if yes == "" {
		asked.ask(r.Context(), w, now, "nothing has changed")
		return
	}
	switch err := agreed.do(r.Context(), given.fence); {
	case err == nil:
		w.WriteHeader(http.StatusNoContent)
	case errors.Is(err, client.ErrOvertaken) && !errors.Is(err, client.ErrUnknown):
		asked.ask(r.Context(), w, now, "nothing has changed, as that yes has been used, or no longer holds")
	default:
		failRead(w, err)
	}
}

func (a act) do(ctx context.Context, fence string) error {
	prepared, err := a.prepare(ctx)
	if err != nil {
		return err
	}
	if prepared.Fence != fence || prepared.Settled {
		return client.ErrOvertaken
	}
	return prepared.Do(ctx)
}

func (a act) ask(ctx context.Context, w http.ResponseWriter, now time.Time, outcome string) {
	var points int64
	var prepared client.Prepared
	var err error
	if a.count != nil {
		points, err = a.count(ctx)
	}
	if err == nil && a.offer != nil {
		err = a.offer(ctx)
	}
	if a.question != nil {
		a.prepare = a.question
	}
	if err == nil {
		// This comes last, as the writes that would void it wait only briefly.
		prepared, err = a.prepare(ctx)
	}
	if err != nil {
		failRead(w, err)
		return
	}
	yes := consent{now, prepared.Fence}.String()
	effect, counted := "replace the setting", (*int64)(nil)
	if a.count != nil {
		effect, counted = fmt.Sprintf("remove %d points for good", points), &points
	}
	reply := newErrorBody(http.StatusConflict, fmt.Sprintf("%s; this would %s, so send it again with yes=%s", outcome, effect, yes))
	reply.Points, reply.Yes = counted, yes
	sendJSON(w, http.StatusConflict, reply)
}
