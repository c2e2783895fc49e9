package ordering

// Entries are too coarse to order writes that contend within one commit, and each would wait for several.
// So a leader ranks writes as it first turns them back. One that has come again had begun by then, and was wanted
// after. Of two such, the higher was therefore wanted after the lower began, and may win whichever comes first.

const maxRanks = 1024

// WriteID is the same for all attempts of a piece.
type WriteID struct{ Writer, Sequence uint64 }

// debut is a write's rank, and the BeganBy of the answer that gave it.
type debut struct{ rank, beganBy uint64 }

type ranks struct {
	of   map[WriteID]debut
	last uint64
	// An answer with a BeganBy up to forgotten may be older than its write's rank.
	forgotten uint64
}

// TurnBack must be told of each answer whose BeganBy may come back.
func (t *Trail) TurnBack(id WriteID, beganBy uint64) {
	r := &t.ranks
	if r.of[id].rank != 0 {
		return
	}
	if len(r.of) == maxRanks {
		r.of, r.forgotten = nil, beganBy
	}
	if r.of == nil {
		r.of = map[WriteID]debut{}
	}
	r.last++
	r.of[id] = debut{r.last, beganBy}
}

// answers reports whether a piece was sent after this leader had turned it back. No earlier one can have named an entry from the first on.
func (t *Trail) answers(p *Piece) bool { return p.BeganBy != 0 && p.Seen >= t.first }

// rankOf returns zero if the piece has none.
func (t *Trail) rankOf(p *Piece) uint64 {
	if p.Firm || !t.answers(p) || p.BeganBy <= t.ranks.forgotten {
		return 0
	}
	return t.ranks.of[p.ID].rank
}

// mayPrecede reports whether a later step was wanted after the piece began.
func (t *Trail) mayPrecede(p *Piece, later *Step) bool {
	if rank := t.rankOf(p); rank != 0 {
		return later.rank > rank || later.wantedAfter > t.ranks.of[p.ID].beganBy
	}
	// An earlier leader may not have known what was committed.
	return p.BeganBy >= t.first && later.wantedAfter > p.BeganBy
}

// outlived returns a mark up to which all steps were placed before the piece was last wanted. Those need not have committed.
func (t *Trail) outlived(p *Piece) uint64 {
	if t.answers(p) {
		return max(p.Seen, p.BeganBy)
	}
	return p.Seen
}
