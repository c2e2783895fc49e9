package httpapi

import (
	"context"
	"net/http"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/dataio/params"
	"meterline/internal/points/declared"
	"meterline/internal/wire/auth"
)

func (a *API) routeDeclarations() {
	const path = "/v1/declarations"
	a.route(path, "GET", auth.Read, a.getDeclarations)
	a.route(path+"/ids", "PUT", auth.Admin, a.declare(idsChange, "ids"))
	a.route(path+"/channel", "PUT, DELETE", auth.Admin,
		a.declare(channelChange, "channel", "meter", "kind", "top", "reset", "reset_offset", "tz", "interval", "max_rate", "valid"))
	a.route("DELETE "+path+"/channel", "DELETE", auth.Admin, a.declare(channelWithdrawal, "channel", "meter"))
	a.routeQuery(path+"/exchanges", "GET, POST", a.read(a.exchanges))
	a.route("POST "+path+"/exchanges", "POST", auth.Admin, a.whileSenderWaits(exchangesBody, a.postExchanges))
	a.route(path+"/ignored-tags", "PUT", auth.Admin, a.declare(func(f form) (declared.Change, error) {
		return declared.Ignoring(strings.FieldsFunc(f.Get("tags"), func(r rune) bool { return r == ',' })), nil
	}, "tags"))
	a.route(path+"/confirm", "POST", auth.Admin, a.declare(func(form) (declared.Change, error) { return declared.Change{Unsure: new(false)}, nil }))
}

func (a *API) getDeclarations(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), a.limits.patience)
	defer cancel()
	if all, err := a.config.Client.Declarations(ctx); err != nil {
		failRead(w, err)
	} else {
		sendJSON(w, http.StatusOK, params.DeclarationsText(all))
	}
}

// declare serves the change that some parameters describe. It takes a consent, so that a late request undoes no later one.
func (a *API) declare(read func(form) (declared.Change, error), parameters ...string) http.HandlerFunc {
	parameters = append(parameters, "yes")
	return a.whileSenderWaits(smallBody, func(w http.ResponseWriter, r *http.Request) {
		f, err := parseForm(r.URL.RawQuery, nil, parameters...)
		if err != nil {
			refuse(w, http.StatusBadRequest, err.Error())
			return
		}
		// A change may look at every meter, so only its preparation has the patience. Each later step has its own limit, as a delete's has.
		preparing, cancel := context.WithTimeout(r.Context(), a.limits.patience)
		defer cancel()
		actOnConsent(w, r, f.Get("yes"), func(time.Time) (act, error) {
			change, err := read(f)
			declaration := act{prepare: func(context.Context) (client.Prepared, error) {
				return a.config.Client.PrepareDeclaration(preparing, change)
			}}
			if change.IDs != nil { // no other can cost a reading, and the console's reads should not void those
				declaration.offer = func(context.Context) error { return a.config.Client.OfferIDs(preparing) }
			}
			return declaration, err
		})
	})
}

func idsChange(f form) (declared.Change, error) {
	ids := new(client.IDs)
	return declared.Change{IDs: ids}, ids.UnmarshalText([]byte(f.Get("ids")))
}

func (f form) channel() params.Channel {
	return params.Channel{
		Name: f.Get("channel"), Meters: f.Get("meter"), Kind: f.Get("kind"), Top: f.Get("top"), MaxRate: f.Get("max_rate"),
		Reset: f.Get("reset"), ResetOffset: f.Get("reset_offset"), Zone: f.Get("tz"), Interval: f.Get("interval"), Valid: f.Get("valid"),
	}
}

func channelChange(f form) (declared.Change, error) {
	channel, err := f.channel().Declaration()
	return declared.Change{Channel: &channel}, err
}

func channelWithdrawal(f form) (declared.Change, error) {
	channel, err := f.channel().Subject()
	return channel.Withdrawal(), err
}
