package httpapi

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

var (
	listParameters = []string{"meter", "feeder", "channel"}
	// loginParameters carry a token, as in InfluxDB 1.
	loginParameters = []string{"u", "p"}
)

// form is the parameters of a read.
type form struct{ url.Values }

// parseForm refuses unknown names and empty values, since either would silently widen the answer.
func parseForm(rawQuery string, lists []string, singles ...string) (form, error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return form{}, fmt.Errorf("the query string is malformed: %w", err)
	}
	return checkForm(values, lists, singles...)
}

func checkForm(values url.Values, lists []string, singles ...string) (form, error) {
	for name, given := range values {
		switch {
		case slices.Contains(loginParameters, name):
		case !slices.Contains(singles, name) && !slices.Contains(lists, name):
			return form{}, fmt.Errorf("unknown parameter %.32q; the parameters are %s", name, slices.Concat(lists, singles))
		case slices.Contains(given, ""):
			return form{}, fmt.Errorf("%s is empty; give it a value, or leave it out", name)
		case len(given) > 1 && !slices.Contains(lists, name):
			return form{}, fmt.Errorf("%s is given twice", name)
		}
	}
	return form{values}, nil
}

func (f form) format(allowed ...export.Format) (export.Format, error) {
	return export.ParseFormat(cmp.Or(f.Get("format"), "csv"), allowed...)
}

func (f form) flag(name string) (set bool, err error) {
	err = f.flags(map[string]*bool{name: &set})
	return set, err
}

// flags sets each target from the parameter of its name.
func (f form) flags(targets map[string]*bool) (err error) {
	for name, target := range targets {
		if *target, err = strconv.ParseBool(cmp.Or(f.Get(name), "false")); err != nil {
			return fmt.Errorf("%s: %.32q is neither true nor false", name, f.Get(name))
		}
	}
	return nil
}

func (f form) selection() params.Selection {
	return params.Selection{
		Meters: f.Values["meter"], Feeders: f.Values["feeder"], Channels: f.Values["channel"], Where: f.Values["where"],
		From: f.Get("from"), To: f.Get("to"), Last: f.Get("last"), Zone: f.Get("tz"),
	}
}

// query adds the meters of the request's body to those of the form.
func (f form) query(meters []string) (client.Query, error) {
	selection := f.selection()
	selection.Meters = append(meters, selection.Meters...)
	var partial bool
	flagErr := f.flags(map[string]*bool{"partial": &partial, "all": &selection.All, "latest": &selection.Latest})
	q, err := selection.Query(time.Now())
	q.Partial = partial
	return q, cmp.Or(flagErr, err)
}
