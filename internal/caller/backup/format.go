// Package backup copies a cluster's points to an object store, checks them there, and writes them back.
//
// A backup cuts the keys into parts, which nodes copy side by side, and each part into bands of time.
// A later backup reads again the bands that the cluster's record of changes names, or all if that cannot tell,
// and stores only those whose points differ. docs/internals/formats/backup.md gives every byte.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/exchange"
	"meterline/internal/points/keys"
)

// Errors that another try will not mend.
var (
	ErrDamaged    = errors.New("the backup is damaged")
	ErrUnfinished = errors.New("the backup is unfinished")
	ErrInvalid    = errors.New("refused")
)

func invalidf(text string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(text, args...))
}

func damaged(name string, cause error) error {
	if errors.Is(cause, format.ErrNewer) {
		return invalidf("%s: %w", name, cause)
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, cause)
}

// ID names one attempt at a backup: its number, and chance in case two take the same. Later ones sort after.
// Every object's name begins with the ID of the attempt that stored it.
type ID string

const idLength = len("00000001-0a1b2c3d")

var (
	idPattern     = regexp.MustCompile(`^\d{8}-[0-9a-f]{8}\.`)
	objectPattern = regexp.MustCompile(idPattern.String() + `[0-9a-f]{64}\.(points|index)$`)
	folderPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)
)

// idOf is empty for a name that no backup made.
func idOf(name string) ID { return ID(strings.TrimSuffix(idPattern.FindString(name), ".")) }

// Number counts a place's backups from 1.
func (id ID) Number() int {
	text, _, _ := strings.Cut(string(id), "-")
	number, _ := strconv.Atoi(text) // 0 for no ID
	return number
}

// Manifest describes a backup. It is stored when the backup begins, and again with its parts filled in.
type Manifest struct {
	ID      ID        `json:"id"`
	Cluster string    `json:"cluster"`
	Began   time.Time `json:"began"`
	// Lineage tells the cluster from its copies, which have the same id.
	Lineage string `json:"lineage,omitzero"`
	// Nodes are the addresses that answered. They tell it from a copy that was taken later.
	Nodes []string `json:"nodes,omitempty"`
	// Starts name those nodes' processes. No copy has one of them.
	Starts []string `json:"starts,omitempty"`
	// Follows lists the earlier backups that were finished when it began. It is nil only if that was not recorded.
	Follows []ID `json:"follows,omitzero"`
	// Resumes is set by Begin, for Task.Resumes.
	Resumes ID `json:"-"`
	// FeederTag and MeterTag are those of `meterline init`.
	FeederTag string            `json:"feeder_tag"`
	MeterTag  string            `json:"meter_tag"`
	Settings  map[string]string `json:"settings,omitempty"`
	// Parts tile the keys of points, in order.
	Parts []Part `json:"parts"`
	// ByMeter has a part for the exchanges, and then one for the attributes. Without it, exchanges are among the points.
	ByMeter format.Field[format.V6, []Part] `json:"by_meter,omitzero"`
	// Compared says that the cluster hid no correction on the empty feeder, outside the keys that are Lost.
	Compared format.Field[format.V5, bool] `json:"compared,omitzero"`
	// Lenders was recorded at version 5, with unique ids. It has, for each feeder, the named ones that stored an exchange of its meters of which it had no copy.
	Lenders format.Field[format.V5, map[string][]string] `json:"lenders,omitzero"`
	// Sample is set if not all its objects were read back.
	Sample format.Field[format.V6, Sample] `json:"sample,omitzero"`
	// beforeTurns says that it has format 1, whose releases hid none either.
	beforeTurns bool
}

// Part is the points of a span.
type Part struct {
	Span Span `json:"span"`
	// Index is the name of an object in the part's folder.
	Index  string `json:"index,omitzero"`
	Points int64  `json:"points,omitzero"`
	Bytes  int64  `json:"bytes,omitzero"`
	// Lost lists the keys that were marked as possibly lost.
	Lost []Span `json:"lost,omitempty"`
	// Holds covers its points.
	Holds []Extent `json:"holds,omitempty"`
	// Slice is set only in a task that loads some of it.
	Slice format.Field[format.V6, Slice] `json:"slice,omitzero"`
}

// index lists a part's bands, which tile all times in order.
type index struct {
	Bands []band `json:"bands"`
	// Cursor, unless it is empty, says that the bands are as the cluster has them but for the changes since.
	Cursor string `json:"cursor,omitzero"`
}

// band is a part's points from From up to the next band's From. Its pieces are in key order.
type band struct {
	From   int64   `json:"from"`
	Pieces []piece `json:"pieces,omitempty"`
}

// piece is an object that holds points.
type piece struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
	// FirstFeeder and LastFeeder let a restore by feeder pass it over.
	FirstFeeder string `json:"first_feeder"`
	LastFeeder  string `json:"last_feeder"`
	fingerprint
}

func (x *index) end(i int) int64 {
	if i+1 < len(x.Bands) {
		return x.Bands[i+1].From
	}
	return keys.MaxTime
}

func (x *index) bandAt(t int64) int {
	return sort.Search(len(x.Bands), func(i int) bool { return x.end(i) > t })
}

func (x *index) pieces(yield func(piece) bool) {
	for _, b := range x.Bands {
		for _, p := range b.Pieces {
			if !yield(p) {
				return
			}
		}
	}
}

func (b *band) fingerprint() (sum fingerprint) {
	for _, p := range b.Pieces {
		sum.merge(p.fingerprint)
	}
	return sum
}

// Span is a keys.Span that JSON can hold.
type Span keys.Span

// MarshalText gives each bound as its series in hexadecimal and its time.
func (s Span) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%x %d %x %d", s.Start.Series, s.Start.Time, s.End.Series, s.End.Time), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Span) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%x %d %x %d", &s.Start.Series, &s.Start.Time, &s.End.Series, &s.End.Time)
	return err
}

func (s Span) folder() string {
	text, _ := s.MarshalText() // cannot fail
	return partsFolder + "/" + checksum(text)[:32]
}

const (
	manifestsFolder, partsFolder = "backups", "parts"
	begunSuffix, finishedSuffix  = ".begun", ".finished"
	finishingSuffix              = ".finishing"
	indexSuffix, pieceSuffix     = ".index", ".points"

	magic   = "meterline backup"
	version = 2
	// versionByMeter is that of a manifest with ByMeter, which an earlier program would restore without its exchanges. Since version 6.
	versionByMeter = 3
	// maxDocumentBytes has room for a million parts.
	maxDocumentBytes = 512 << 20
)

func checksum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

type document interface {
	*Manifest | *index
	check() error
}

func encode[D document](d D) []byte {
	body, _ := json.Marshal(d) // cannot fail: all fields are plain
	stored := version
	if m, ok := any(d).(*Manifest); ok && !m.ByMeter.IsZero() {
		stored = versionByMeter
	}
	data := fmt.Appendf(nil, "%s %d\n%s\n", magic, stored, body)
	return append(data, checksum(data)+"\n"...)
}

func decode[D document](data []byte, into D) error {
	end := len(data) - 2*sha256.Size - 1
	if end < 0 || string(data[end:]) != checksum(data[:end])+"\n" {
		return errors.New("its checksum is wrong")
	}
	head, body, _ := bytes.Cut(data[:end], []byte("\n"))
	var stored int
	if _, err := fmt.Sscanf(string(head), magic+" %d", &stored); err != nil {
		return errors.New("it is not of a backup")
	}
	if err := format.CheckUpTo("it", stored, versionByMeter); err != nil {
		return err
	}
	if err := json.Unmarshal(body, into); err != nil {
		return err
	}
	if m, ok := any(into).(*Manifest); ok {
		m.beforeTurns = stored == 1
	}
	return into.check()
}

var allPoints = keys.Space(keys.SpacePoints)

func (m *Manifest) check() error {
	next := allPoints.Start
	for _, part := range m.Parts {
		if part.Span.Start != next || keys.Span(part.Span).Empty() || part.Index != "" && !objectPattern.MatchString(part.Index) {
			return fmt.Errorf("its part from %s is wrong", next)
		}
		next = part.Span.End
	}
	if next != allPoints.End {
		return fmt.Errorf("it has no part from %s", next)
	}
	parts, has := m.ByMeter.Get()
	if all := NewMeterParts(); has && (len(parts) == 0 || !slices.EqualFunc(parts, all[:min(len(parts), len(all))], func(own, due Part) bool {
		return own.Span == due.Span && (own.Index == "" || objectPattern.MatchString(own.Index))
	})) {
		return errors.New("its part of exchanges or of attributes is wrong")
	}
	return nil
}

// NewMeterParts returns an empty ByMeter.
func NewMeterParts() []Part {
	return []Part{{Span: Span(exchange.Space)}, {Span: Span(attributes.Space)}}
}

func (m *Manifest) partsOf(space keys.Span) []Part {
	return slices.DeleteFunc(slices.Clone(m.MeterParts()), func(p Part) bool { return p.Span != Span(space) })
}

// MeterParts returns those of ByMeter, which may be changed in place.
func (m *Manifest) MeterParts() []Part {
	parts, _ := m.ByMeter.Get()
	return parts
}

// AllParts returns a copy of those and of Parts.
func (m *Manifest) AllParts() []Part { return slices.Concat(m.MeterParts(), m.Parts) }

func (x *index) check() error {
	if len(x.Bands) == 0 || x.Bands[0].From != keys.MinTime {
		return errors.New("it lacks the first band")
	}
	for i, b := range x.Bands {
		if b.From >= x.end(i) {
			return errors.New("its bands are out of order")
		}
		for _, p := range b.Pieces {
			if !objectPattern.MatchString(p.Name) {
				return fmt.Errorf("%q is no object's name", p.Name)
			}
		}
	}
	return nil
}
