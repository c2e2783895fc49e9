package tests

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"meterline/internal/caller/admin"
	"meterline/internal/points/attribute"
	"meterline/internal/points/declared"
)

// state is what a cluster has of a kind.
type state string

const (
	seeded  state = "the first value"
	changed state = "the second value"
	erased  state = "nothing"
)

// kind is a row of the matrix: something that users give a cluster, and expect back.
type kind struct {
	name string
	// stores are the key spaces, settings and fields of a declaration that hold it.
	stores []string
	// meter is the one that it belongs to. A setting has none.
	meter string
	// give has the act that leads to each state, and tooMuch one that passes a limit.
	give    map[state]act
	tooMuch act
	// sendChange is the change by a client that can be held up. Only its last write has the text lastWrite.
	sendChange func(context.Context, *admin.Client) error
	lastWrite  string
	readers    []reader
	// deletion matches the row of a pull that ends the kind's value in a copy.
	deletion string
	// lacks says why it has no reader at some doors.
	lacks map[door]string
}

type act func(*cluster) outcome

type door string

const byCommand, byHTTP, bySQL, byPull door = "command", "HTTP", "SQL", "pull"

var doors = []door{byCommand, byHTTP, bySQL, byPull}

// reader is one way to see a kind.
type reader struct {
	door     door
	question string
	signs
}

// signs are patterns in an answer. One with neither value shows nothing, and mark is how one that succeeds owns up to a doubt.
type signs struct {
	seeded, changed, mark string
}

func (r reader) ask(c trial) (text string, succeeded bool) {
	answer, success := outcome{}, 0
	switch r.door {
	case byCommand:
		answer = c.say(r.question)
	case byHTTP:
		answer, success = c.nodes[0].get(r.question), http.StatusOK
	case bySQL:
		answer, _ = c.gateway().send(http.MethodPost, "/v1/sql?format=csv", r.question)
		success = http.StatusOK
	case byPull:
		answer = c.pullInto(filepath.Join(c.t.TempDir(), "cursor"), r.question)
	}
	return answer.text, answer.code == success
}

func (c *cluster) pullInto(cursor, selection string) outcome {
	return c.say("changes --format csv --cursor " + cursor + " " + selection)
}

func matches(pattern, text string) bool {
	return pattern != "" && regexp.MustCompile("(?m)"+pattern).MatchString(text)
}

func (s signs) stateIn(text string) state {
	switch first, second := matches(s.seeded, text), matches(s.changed, text); {
	case first && second:
		return "both values"
	case first:
		return seeded
	case second:
		return changed
	}
	return erased
}

func saying(line string) act { return func(c *cluster) outcome { return c.say(line) } }

func sayings(seed, change, erase string) map[state]act {
	return map[state]act{seeded: saying(seed), changed: saying(change), erased: saying(erase)}
}

// fromFile gives a command the name of a file with some text.
func fromFile(line, text string) act {
	return func(c *cluster) outcome {
		path := filepath.Join(c.t.TempDir(), "file")
		check(c.t, os.WriteFile(path, []byte(text), 0o600))
		return c.say(line + " " + path)
	}
}

func writing(lines string) act { return fromFile("write --precision s", lines) }

// background is what the kinds' readers need beside them: the readings of the meters with an exchange and a tariff, and a tariff that stays.
var background = []act{
	writing(hourlyLines("2", func(h int64) int64 { return 5000 + h + h/13*8 }) + hourlyLines("3", func(h int64) int64 { return h })),
	fromFile("meters load", "meter,tariff\n4,flat\n"),
}

const (
	daysUse       = " --every 1d --increase --from 2026-01-01 --to 2026-01-02 --format csv"
	daysUseByHTTP = "&every=1d&increase=true&from=2026-01-01&to=2026-01-02&format=csv"
	daysUseBySQL  = "increases('1 day', '2026-01-01', '2026-01-02', "
)

var kinds = []kind{readingsKind(), exchangesKind(), attributesKind(), idsKind(), channelsKind(), tagsKind(), retentionKind(), bucketsKind()}

// bookkeeping is what a cluster stores for itself, with the reason why it is no kind.
var bookkeeping = map[string]string{
	"balance":          "A pause is of one cluster's machines, and changes no answer.",
	"backed-up":        "It is only the time of the last backup, which the next one sets again.",
	"partial restores": "It lists marks of one cluster, and goes with them.",
	"exchanges":        "It says that none is left where version 5 kept them, which any node finds out again.",
	"Change.Unsure":    "It is the mark that a loss leaves on the kinds.",
	"Change.Backup":    "It only names the backup that such a mark came from.",
}

func readingsKind() kind {
	reading := func(meter string, value int) act {
		return writing(fmt.Sprintf("p,feeder=15,meter=%s kw=%d %d\n", meter, value, epoch))
	}
	values := signs{seeded: `\b1111\b`, changed: `\b2222\b`}
	return kind{
		name: "readings", stores: []string{"SpacePoints", "SpaceDirectory"}, meter: "1",
		give:     map[state]act{seeded: reading("1", 1111), changed: reading("1", 2222), erased: saying("delete --meter 1 --yes")},
		tooMuch:  reading(strings.Repeat("m", 300), 2222),
		deletion: `^15,1,.*,,15,`,
		readers: []reader{
			{byCommand, "query --meter 1 --format csv", values},
			{byCommand, "query --feeder 15 --latest --format csv", values},
			{byHTTP, "/v1/points?meter=1", values},
			{byHTTP, "/v1/summary?feeder=15&every=1d", values},
			{bySQL, "select value from readings where meter = '1'", values},
			{byPull, "--feeder 15", values},
		},
	}
}

func exchangesKind() kind {
	const exchange = "declare exchange --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z "
	finals := signs{seeded: `,5012\.5\b`, changed: `,5012\.75\b`}
	// Without the exchange, the day's use is a plausible 32.
	use := signs{seeded: `\b24,`, changed: `\b24\.25,`, mark: `,[1-9]\d*,[\d.]+$`}
	return kind{
		name: "exchanges", stores: []string{"SpaceExchanges"}, meter: "2",
		give:     sayings(exchange+"--final 5012.5 --initial 5020.5", exchange+"--final 5012.75 --initial 5020.5", exchange+"--withdraw"),
		tooMuch:  fromFile("declare exchange --file", exchangesHeader+"14,2,e.kwh,2026-01-01T12:30:00Z,5012.75,5020.5\n14,"+strings.Repeat("m", 300)+",e.kwh,2026-01-01T12:30:00Z,1,2\n"),
		deletion: `^14,2,.*,,14,`,
		readers: []reader{
			{byCommand, "declare exchanges", finals},
			{byCommand, "query --meter 2" + daysUse, use},
			{byHTTP, "/v1/declarations/exchanges", finals},
			{byHTTP, "/v1/summary?meter=2" + daysUseByHTTP, use},
			{bySQL, "select sum, estimated, covered from " + daysUseBySQL + "meters => '{2}')", use},
			{byPull, "--feeder 14 --exchanges", finals},
		},
	}
}

func attributesKind() kind {
	load := func(tariff string) act { return fromFile("meters load", "meter,tariff\n3,"+tariff+"\n") }
	tariffs := signs{seeded: "dayrate", changed: "nightrate"}
	return kind{
		name: "attributes", stores: []string{"SpaceAttributes", "SpaceAttributeIndex"}, meter: "3",
		give:    map[state]act{seeded: load("dayrate"), changed: load("nightrate"), erased: saying("delete --meter 3 --yes")},
		tooMuch: load("nightrate\n5," + strings.Repeat("x", attribute.MaxValueLength+1)),
		sendChange: func(ctx context.Context, db *admin.Client) error {
			_, err := db.LoadAttributes(ctx, admin.AttributeTable{Names: []string{"tariff"}, Rows: func(yield func(attribute.Row, error) bool) {
				yield(attribute.Row{Meter: "3", Values: []string{"nightrate"}}, nil)
			}})
			return err
		},
		lastWrite: "nightrate", deletion: `^3,.*,true$`,
		readers: []reader{
			{byCommand, "meters --format csv", tariffs},
			{byCommand, "meters --where tariff=dayrate --where tariff=nightrate --format csv", tariffs},
			{byCommand, "query --where tariff=dayrate --where tariff=nightrate --by tariff" + daysUse, tariffs},
			{byHTTP, "/v1/attributes?meter=3", tariffs},
			{byHTTP, "/v1/summary?feeder=14&by=tariff" + daysUseByHTTP, tariffs},
			{bySQL, "select * from meters", tariffs},
			{bySQL, "select tariff from " + daysUseBySQL + "by => '{tariff}')", tariffs},
			{byPull, "--attributes", tariffs},
		},
	}
}

// settingKind has the readers that every setting has.
func settingKind(k kind, command, path string, shown signs) kind {
	k.stores = append(k.stores, "SpaceSettings")
	k.readers = []reader{{byCommand, command, shown}, {byHTTP, path, shown}}
	k.lacks = map[door]string{bySQL: "No table has settings.", byPull: "A setting is small, and is read whole."}
	return k
}

func declarationKind(k kind, seeded, changed string) kind {
	k.stores = append(k.stores, "declarations")
	return settingKind(k, "declare", "/v1/declarations", signs{seeded: seeded, changed: changed, mark: `declare confirm|"lost":true`})
}

func idsKind() kind {
	return declarationKind(kind{
		name: "ids", stores: []string{"Change.IDs"},
		give:       sayings("declare ids unique", "declare ids per-feeder", "declare ids undeclared"),
		tooMuch:    saying("declare ids per-zone"),
		sendChange: func(ctx context.Context, db *admin.Client) error { return db.DeclareIDs(ctx, declared.IDsPerFeeder) }, lastWrite: "per-feeder",
	}, `ids are unique|"unique"`, `ids are per-feeder|"per-feeder"`)
}

func channelsKind() kind {
	return declarationKind(kind{
		name: "channels", stores: []string{"Change.Channel"},
		give:    sayings("declare channel e.spare net", "declare channel e.spare load", "declare channel e.spare --withdraw"),
		tooMuch: saying("declare channel e.spare load --interval 2d"),
		sendChange: func(ctx context.Context, db *admin.Client) error {
			return db.DeclareChannel(ctx, declared.Channel{Name: "e.spare", Kind: declared.Load})
		},
		lastWrite: "e.spare",
	}, `\bnet\b`, `\bload\b`)
}

func tagsKind() kind {
	return declarationKind(kind{
		name: "ignored tags", stores: []string{"Change.IgnoredTags"},
		give:       sayings("declare ignored-tags firmware", "declare ignored-tags rack", "declare ignored-tags --none"),
		tooMuch:    saying("declare ignored-tags rack " + strings.Repeat("t", 2000)),
		sendChange: func(ctx context.Context, db *admin.Client) error { return db.DeclareIgnoredTags(ctx, []string{"rack"}) }, lastWrite: `"rack"`,
	}, "firmware", `\brack\b`)
}

func retentionKind() kind {
	const second = 36400 * 24 * time.Hour
	return settingKind(kind{
		name: "retention", stores: []string{"retention"},
		give:       sayings("retention 36500d --yes", "retention 36400d --yes", "retention off"),
		tooMuch:    saying("retention 365000d --yes"),
		sendChange: func(ctx context.Context, db *admin.Client) error { return db.SetRetention(ctx, second) }, lastWrite: second.String(),
	}, "retention", "/v1/retention", signs{seeded: "36500d|876000h", changed: "36400d", mark: "unknown"})
}

func bucketsKind() kind {
	return settingKind(kind{
		name: "buckets", stores: []string{"buckets", "first-bucket", "first-org"},
		give:    sayings("buckets set raw", "buckets set fresh", "buckets set --all"),
		tooMuch: saying("buckets set fresh " + strings.Repeat("b", 100_000)),
		sendChange: func(ctx context.Context, db *admin.Client) error {
			return db.SetBuckets(ctx, admin.Buckets{Names: []string{"fresh"}})
		},
		lastWrite: "fresh",
	}, "buckets", "/v1/buckets", signs{seeded: `"raw"`, changed: `"fresh"`, mark: `buckets set|"lost":true`})
}
