package tickets

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A first write needs a wave, a registration and a sequel. In an overload its time runs out before the sequel, and so would each repeat's.
// So a gatherer remembers the meters that it has registered until it has saved them, and names them in later pieces. A repeat then needs one wave.
//
// That does only what a sequel could: the piece's tickets are all later than the registration, and its range judges by the stamp at which it asked.
// See journal/cold-start.md.

const (
	// A listing is kept for listingLife or more, if there is room.
	listingLife = time.Minute
	// listingBytes is what one takes, besides its pair.
	listingBytes = 64
	// Listings may have one part in listingShare of what a gatherer may hold.
	listingShare = 4
)

// listings has some pairs of feeder and meter. Any goroutine may use it.
type listings struct {
	mu sync.Mutex
	// Those of old are forgotten when fresh takes its place: at turnAt, or when it is full.
	fresh, old map[string]*listing
	turnAt     time.Duration
	bytes      int
}

// listing is for some pairs of one piece. A stamp means something only to the range that gave it and to its parts, one of which has any key of the span.
type listing struct {
	voucher
	// date is that of the latest ticket which may have been given before they were registered.
	date int64
}

// NoteListed implements Registrar. It does not wait for the registration's end, which one slow range of the directory may put off for good.
func (w *Wave) NoteListed(registration *write.Registration, entries []string) {
	byPiece := make([][]string, len(registration.Pieces))
	for _, entry := range entries {
		pair := write.PairOfEntry(entry)
		first := w.merged.Search(keys.First(pair))
		if at := slices.IndexFunc(registration.Pieces, func(p *write.Piece) bool { return p.From <= first && first < p.To }); at >= 0 {
			byPiece[at] = append(byPiece[at], pair)
		}
	}
	g := w.gatherer
	g.mu.Lock()
	date := g.last.Date
	g.mu.Unlock()
	_, maxBytes := g.host.Held()
	for at, p := range registration.Pieces {
		if pairs := byPiece[at]; len(pairs) > 0 {
			g.listings.add(w.Now, pairs, &listing{voucher{w.rounds.SpanOf(p.From, p.To), p.AskedAt}, date}, maxBytes/listingShare)
		}
	}
}

func (l *listings) add(now time.Duration, pairs []string, made *listing, maxBytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.age(now); l.fresh == nil || l.bytes > maxBytes/2 {
		l.turn(now)
	}
	for _, pair := range pairs {
		if _, known := l.fresh[pair]; !known {
			l.bytes += listingBytes + len(pair)
		}
		l.fresh[pair] = made
	}
}

// age needs mu.
func (l *listings) age(now time.Duration) {
	if now >= l.turnAt+listingLife {
		l.fresh = nil
	}
	if now >= l.turnAt {
		l.turn(now)
	}
}

// turn needs mu.
func (l *listings) turn(now time.Duration) {
	l.old, l.fresh, l.bytes, l.turnAt = l.fresh, map[string]*listing{}, 0, now+listingLife
}

// among returns the series of a piece, whose keys span covers, that were registered before a ticket's date.
func (l *listings) among(now time.Duration, points batch.Batch, span keys.Span, date int64) (listed protocol.Vouched) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.age(now)
	l.eachPair(points, func(position uint32, pair []byte) {
		if made := cmp.Or(l.fresh[string(pair)], l.old[string(pair)]); made != nil && made.date < date && made.span.Overlaps(span) {
			listed.Positions = append(listed.Positions, position)
			listed.AskedAt = min(cmp.Or(listed.AskedAt, made.registered), made.registered)
		}
	})
	return listed
}

// drop forgets the pairs of a piece that has been saved, since its range now knows them.
func (l *listings) drop(points batch.Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.eachPair(points, func(_ uint32, pair []byte) {
		if _, found := l.fresh[string(pair)]; found {
			l.bytes -= listingBytes + len(pair)
			delete(l.fresh, string(pair))
		}
		delete(l.old, string(pair))
	})
}

// eachPair calls visit for each series, unless there are no listings, as there seldom are. It needs mu.
func (l *listings) eachPair(points batch.Batch, visit func(position uint32, pair []byte)) {
	if len(l.fresh)+len(l.old) == 0 || len(points) == 0 {
		return
	}
	reader := points.Reader()
	for position := uint32(0); reader.Next(); position++ {
		if series := reader.Series(); series[0] == keys.SpacePoints {
			visit(position, turns.PairOf(series))
		}
	}
}
