package write

import (
	"bytes"
	"slices"
	"strings"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A meter with over maxTold feeders has none told of the others, which would cost the square of their number in rows.
const maxTold = 8

// LookUp reads the directory for the meters of some entries. It finds their joined feeders, and makes the rows
// that tell ranges of their other feeders.
type LookUp struct {
	aside *scan.Aside
	// entries ascend, and are those whose meters have yet to be read.
	entries []string
	ids     declared.IDs
	// shared are the ascending entries whose meters have been found with others.
	shared []string
	// joins has, for the pair of each entry, the pairs that are joined to it.
	joins map[string][]string
	// tells says that rows are wanted, and mutual that the other feeders are to be told too.
	tells, mutual bool
	// onlyShares says that nothing but IsAlone is wanted. findsOthers is false if that overlooks the entries of named feeders.
	onlyShares, findsOthers bool
	// meter is being read, as the start of its entries' keys, and feeders are its ids so far.
	meter, feeders []byte
	ends           []int
	rows           *batch.Builder
	row            []byte
}

var emptyID = keys.AppendID(nil, "")

func (l *LookUp) begin(parent *route.Env) *LookUp {
	a := scan.NewAside(parent.Router, parent.Net)
	a.Deadline, a.Owed, a.LooksUp, a.Losses = parent.Deadline, true, true, map[scan.LossID]bool{}
	// A named feeder's entry needs to know only of the empty feeder's, which comes first, and whether there is any other.
	var firstTwo format.Field[format.V7, digest.Understood]
	if l.findsOthers = l.tells || l.ids == declared.IDsUnique; l.onlyShares || !l.findsOthers && !slices.ContainsFunc(l.entries, isOfEmptyFeeder) {
		l.findsOthers = firstTwo.Set(parent.Router, true) == nil || l.findsOthers
	}
	var wanted []string
	for _, entry := range l.entries {
		switch meter := keys.FirstID(entry); {
		case len(wanted) > 0 && strings.HasPrefix(wanted[len(wanted)-1], meter):
		case l.findsOthers || isOfEmptyFeeder(entry):
			wanted = append(wanted, meter)
		default: // an id may be on thousands of other feeders, none of which matters
			wanted = append(wanted, meter+string(emptyID))
		}
	}
	l.aside, a.Scan, l.rows, l.joins = a, a.NewEntriesScanBy(digest.Spec{Meters: wanted, FirstTwo: firstTwo}), new(batch.Builder), map[string][]string{}
	return l
}

func isOfEmptyFeeder(entry string) bool { return entry[len(keys.FirstID(entry)):] == string(emptyID) }

// NewSharingLookUp begins one that only tells which of some ascending entries are shared.
func NewSharingLookUp(parent *route.Env, entries []string, ids declared.IDs, notify bool) *LookUp {
	l := (&LookUp{entries: entries, ids: ids, tells: notify, onlyShares: true}).begin(parent)
	l.aside.Scan.Widen()
	return l
}

// Step reports whether the look-up has ended. It has failed if its scan has an error, or a gap other than a loss.
func (l *LookUp) Step(parent *route.Env) (ended bool) {
	state := l.aside.Read(parent, l.takeEntry)
	if state == scan.Finished {
		l.endMeter()
	}
	return state == scan.Finished || l.aside.Failure != nil || l.aside.Unread() != nil
}

func (l *LookUp) takeEntry() (goOn bool) {
	entry := l.aside.Scan.Records.Series()
	meter := keys.FirstID(entry)
	if !bytes.Equal(meter, l.meter) {
		l.endMeter()
		l.meter = append(l.meter, meter...)
	}
	l.feeders = append(l.feeders, entry[len(meter):]...)
	l.ends = append(l.ends, len(l.feeders))
	return true
}

// IsAlone is for one that has ended, and reports whether an entry's meter surely has no other that matters.
func (l *LookUp) IsAlone(entry string) bool {
	_, shared := slices.BinarySearch(l.shared, entry)
	return !shared && l.aside.Failure == nil && len(l.aside.Gaps) == 0
}

// HasFailed is for one that has ended, and reports whether another might read more.
func (l *LookUp) HasFailed() bool { return l.aside.Failure != nil || l.aside.Unread() != nil }

// Close ends its calls.
func (l *LookUp) Close() { l.aside.Scan.Close() }

func (l *LookUp) endMeter() {
	for ; len(l.entries) > 0 && keys.FirstID(l.entries[0]) <= string(l.meter); l.entries = l.entries[1:] {
		if entry := l.entries[0]; keys.FirstID(entry) == string(l.meter) && string(l.feeders) != entry[len(l.meter):] {
			l.shared = append(l.shared, entry)
			l.addRows([]byte(entry[len(l.meter):]))
		}
	}
	l.meter, l.feeders, l.ends = l.meter[:0], l.feeders[:0], l.ends[:0]
}

func (l *LookUp) addRows(own []byte) {
	meter, start := l.meter[1:], 0
	crowded := len(l.ends) > maxTold
	for _, end := range l.ends {
		other := l.feeders[start:end]
		switch l.join(own, meter, other); {
		case bytes.Equal(other, own):
		case crowded:
			if l.add(own, meter, own); l.mutual {
				l.add(other, meter, other)
			}
		default:
			if l.add(own, meter, other); l.mutual {
				l.add(other, meter, own)
			}
		}
		start = end
	}
}

func (l *LookUp) join(feeder, meter, other []byte) {
	if turns.Joined(l.ids, string(keys.AppendIDText(nil, feeder)), string(keys.AppendIDText(nil, other))) {
		pair := keys.PointSpace.Start.Series + string(feeder) + string(meter)
		l.joins[pair] = append(l.joins[pair], keys.PointSpace.Start.Series+string(other)+string(meter))
	}
}

func (l *LookUp) add(feeder, meter, other []byte) {
	if !l.tells {
		return
	}
	l.row = whereabouts.AppendRow(l.row[:0], feeder, meter, other)
	l.rows.Add(l.row, 0, 0)
}
