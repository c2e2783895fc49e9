package cli

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
)

// say runs a command line that has no quoted words, and returns all that it printed.
func (u user) say(wantCode int, line string) string {
	u.t.Helper()
	out, errs := u.run(wantCode, "", strings.Fields(line)...)
	return out + errs
}

// consent returns the path with the yes that its first request was asked for.
func (u user) consent(method, path string) string {
	u.t.Helper()
	var asked struct{ Yes string }
	if err := json.Unmarshal([]byte(u.request(http.StatusConflict, method, path, "")), &asked); err != nil {
		u.t.Fatal(err)
	}
	return path + "&yes=" + asked.Yes
}

func TestIDsAndChannelsAreDeclaredListedAndWithdrawn(t *testing.T) {
	_, u := startCluster(t)
	u.equal(u.say(0, "declare"), "ids are undeclared\nno channel is declared\n")
	u.say(0, "declare ids unique")
	u.say(0, "declare channel e.kwh register --top 1000")
	u.say(0, "declare channel e.kwh register --top 1e6 --interval 15m")
	u.say(0, "declare channel e.kwh net --meter 700..799 --max-rate 25")
	u.request(http.StatusNoContent, "PUT", u.consent("PUT", "/v1/declarations/channel?channel=e.day&kind=counter&reset=1mo&reset_offset=6h&tz=Europe/Berlin"), "")
	u.equal(u.say(0, "declare"), `ids are unique
CHANNEL  METERS    KIND      TOP      RESET  OFFSET  ZONE           INTERVAL  MAX RATE  VALID
e.day    all       counter   -        1mo    6h      Europe/Berlin  -         -         -
e.kwh    all       register  1000000  -      -       -              15m       -         -
e.kwh    700..799  net       -        -      -       -              -         25        -
`)

	for line, complaint := range map[string]string{
		"ids same":                                       "unique, per-feeder or undeclared",
		"channel c":                                      "load, register, counter or net",
		"channel c gauge":                                "load, register, counter or net",
		"channel c load --top 5":                         "has no top",
		"channel c load --interval 2d":                   "at most a day",
		"channel c register --top NaN":                   "positive",
		"channel c register --top Inf":                   "positive",
		"channel c register --reset 1d":                  "only a counter",
		"channel c counter":                              "period of its resets",
		"channel c counter --reset 1d --reset-offset 1d": "less than its period",
		"channel c counter --reset 1d --tz Mars":         "not a time zone",
		"channel c counter --reset 1d --tz Local":        "on each machine",
		"channel c net --meter 9..1":                     "sorts after",
		"channel c net --meter 1,2":                      "one span",
		"channel c net --withdraw":                       "takes only",
		"channel " + strings.Repeat("c", 257) + " load":  "the limit is 256",
	} {
		u.contains(u.say(exitUsage, "declare "+line), complaint)
	}
	u.contains(u.say(exitFailed, "declare channel e.kwh load --meter 799..800"), "withdraw that first")
	u.contains(u.say(exitFailed, "declare channel e.kwh --withdraw --meter 700"), "is not declared")
	u.contains(u.request(http.StatusBadRequest, "DELETE", "/v1/declarations/channel?channel=other", ""), "is not declared")
	u.contains(u.request(http.StatusBadRequest, "PUT", "/v1/declarations/ids", ""), "per-feeder")

	late := u.consent("PUT", "/v1/declarations/ids?ids=undeclared")
	u.say(0, "declare ids per-feeder")
	u.contains(u.request(http.StatusConflict, "PUT", late, ""), "no longer holds")

	u.say(0, "declare channel e.kwh --withdraw")
	u.request(http.StatusNoContent, "DELETE", u.consent("DELETE", "/v1/declarations/channel?channel=e.day"), "")
	u.equal(u.request(http.StatusOK, "GET", "/v1/declarations", ""),
		`{"ids":"per-feeder","channels":[{"channel":"e.kwh","meter":"700..799","kind":"net","max_rate":"25"}]}`+"\n")
}
