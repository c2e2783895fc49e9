package backup

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"meterline/internal/points/keys"
)

// copier brings a part's objects up to date with the cluster. Unless the task is Unread or has a Sample, it reads each that the part is to have, new or not, as a restore would.
type copier struct {
	*job
	// spare names, by their contents, the objects that unfinished backups have left.
	spare map[string]string
	lost  []Span
	// held sums up the pieces that the part has so far.
	held tally
}

func (j *job) copy() error {
	c := &copier{job: j, spare: map[string]string{}}
	old, err := c.takeStock()
	if err != nil {
		return err
	}
	if c.held.extents, err = c.startSample(); err != nil {
		return err
	}
	// The cursor is taken before any point is read, so the next backup hears of all that these reads may miss.
	changed, cursor, err := c.Points.Changes(c.ctx, keys.Span(c.Part.Span), cmp.Or(old, new(index)).Cursor)
	if err != nil {
		return err
	}
	fresh, err := c.refresh(old, changed)
	if err != nil {
		return err
	}
	// Only a read tells what is marked as lost, so the next backup must read all again.
	if len(c.lost) == 0 {
		fresh.Cursor = cursor
	}
	part := Part{Span: j.Part.Span, Lost: c.lost, Holds: Join(c.held.extents)}
	if err = c.putIndex(&part, fresh); part.Points == 0 {
		part.Holds = nil
	}
	j.result.Part, j.result.Points, j.result.Unread = part, part.Points, j.Unread
	return err
}

func (c *copier) putIndex(part *Part, x *index) error {
	data := encode(x)
	name, err := c.put(data, indexSuffix)
	if err != nil {
		return err
	}
	part.Index, part.Points, part.Bytes = name, 0, int64(len(data))
	for p := range x.pieces {
		part.Points, part.Bytes = part.Points+p.Points, part.Bytes+p.Bytes
	}
	return nil
}

// takeStock returns the newest sound index that may be built on, or nil.
func (c *copier) takeStock() (newest *index, err error) {
	var stored map[string]int64
	if c.turn.Aside(func() { stored, err = c.store.List(c.ctx, c.folder) }); err != nil {
		return nil, err
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(stored))) {
		id := idOf(name)
		switch {
		case !objectPattern.MatchString(name) || name != c.Part.Index && (id <= c.Base || id < c.Resumes) || id > c.Backup:
		case strings.HasSuffix(name, indexSuffix) && newest == nil:
			if newest, err = c.index(name); err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
		case strings.HasSuffix(name, pieceSuffix):
			c.spare[name[idLength:]] = name
		}
	}
	return newest, nil
}

// refresh keeps the bands that are as the cluster has them. Each stretch of the others is cut and stored anew.
func (c *copier) refresh(old *index, changed []keys.Selection) (*index, error) {
	if old == nil {
		bands, err := c.rewrite(keys.MinTime, keys.MaxTime, 0)
		return &index{Bands: bands}, err
	}
	now, lost, err := c.fingerprints(old, changed...)
	if err := c.noteLost(lost, err); err != nil {
		return nil, err
	}
	var total int64
	for _, f := range now {
		total += f.Points
	}
	keeps := make([]bool, len(old.Bands))
	for i, b := range old.Bands {
		if len(b.Pieces) > 0 && b.fingerprint() == now[i] {
			err := c.adopt(b.From, old.end(i), b.Pieces...)
			if keeps[i] = err == nil; err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
		}
	}
	fresh := new(index)
	for i := 0; i < len(old.Bands); i++ {
		if keeps[i] {
			fresh.Bands = append(fresh.Bands, old.Bands[i])
			continue
		}
		from, points := old.Bands[i].From, now[i].Points
		for ; i+1 < len(old.Bands) && !keeps[i+1]; i++ {
			points += now[i+1].Points
		}
		bands := []band{{From: from}}
		if points > 0 {
			if bands, err = c.rewrite(from, old.end(i), total-points); err != nil {
				return nil, err
			}
		}
		fresh.Bands = append(fresh.Bands, bands...)
	}
	return fresh, nil
}

// adopt counts pieces of the band between two times as the part's, if all are sound.
func (c *copier) adopt(from, to int64, pieces ...piece) error {
	if c.Unread {
		return nil
	}
	var all tally
	for _, p := range pieces {
		if c.trusts(p) {
			continue
		}
		found, err := c.readPiece(p, from, to)
		if err != nil {
			return err
		}
		all.merge(found)
	}
	c.held.merge(all)
	return nil
}

// fingerprints returns what the cluster holds in each of an index's bands. It reads only those that may have changed.
func (j *job) fingerprints(x *index, changed ...keys.Selection) (sums []fingerprint, lost []keys.Span, err error) {
	sums = make([]fingerprint, len(x.Bands))
	doubted := make([]bool, len(x.Bands))
	for _, c := range changed {
		for i := x.bandAt(c.From); i < len(x.Bands) && x.Bands[i].From < c.To; i++ {
			doubted[i] = true
		}
	}
	add := func(series []byte, times []int64, values []float64) error {
		for len(times) > 0 {
			i := x.bandAt(times[0])
			n, _ := slices.BinarySearch(times, x.end(i))
			sums[i].add(series, times[:n], values[:n])
			times, values = times[n:], values[n:]
		}
		return nil
	}
	for i := 0; i < len(x.Bands); i++ {
		if !doubted[i] {
			sums[i] = x.Bands[i].fingerprint()
			continue
		}
		from := x.Bands[i].From
		for i+1 < len(x.Bands) && doubted[i+1] {
			i++
		}
		marked, err := j.scan(from, x.end(i), add)
		if err != nil {
			return nil, nil, err
		}
		lost = append(lost, marked...)
	}
	return sums, lost, nil
}

func (c *copier) rewrite(from, to, others int64) ([]band, error) {
	var o outline
	if err := c.noteLost(c.scan(from, to, o.add)); err != nil {
		return nil, err
	}
	cuts := append(o.cuts(from, to == keys.MaxTime, others), to)
	bands := make([]band, len(cuts)-1)
	var w pieceWriter
	for i := range bands {
		bands[i].From = cuts[i]
		w.store = func(p piece, data []byte) (err error) {
			p.Name, err = c.putPiece(p, data, cuts[i], cuts[i+1])
			bands[i].Pieces = append(bands[i].Pieces, p)
			return err
		}
		if err := c.noteLost(c.scan(cuts[i], cuts[i+1], w.add)); err != nil {
			return nil, err
		}
		if err := w.flush(); err != nil {
			return nil, err
		}
	}
	return bands, nil
}

// noteLost takes the outcome of a scan.
func (c *copier) noteLost(lost []keys.Span, err error) error {
	if err == nil && len(lost) > 0 && !c.Partial {
		return invalidf("%s may lack acknowledged points, since a loss was accepted or a restore is incomplete; finish the restore, or send the data again and run `meterline loss resent`, or ask for a partial backup; "+
			"if `meterline status` names readings with two values, write those again", lost[0])
	}
	for _, span := range lost {
		if !slices.ContainsFunc(c.lost, func(known Span) bool { return keys.Span(known).Covers(span) }) {
			c.lost = append(c.lost, Span(span))
		}
	}
	return err
}

// putPiece takes a spare object if that is sound, and otherwise stores one.
func (c *copier) putPiece(p piece, data []byte, from, to int64) (name string, err error) {
	if p.Name = c.spare["."+checksum(data)+pieceSuffix]; p.Name != "" {
		if err := c.adopt(from, to, p); !errors.Is(err, ErrDamaged) {
			return p.Name, err
		}
	}
	if p.Name, err = c.put(data, pieceSuffix); err != nil {
		return "", err
	}
	return p.Name, c.adopt(from, to, p)
}

// put looks first, so that a task leaves nothing under a bare mount point, or in a place that has since been pruned.
func (c *copier) put(data []byte, suffix string) (name string, err error) {
	if err := c.see(); err != nil {
		return "", err
	}
	name = string(c.Backup) + "." + checksum(data) + suffix
	c.turn.Aside(func() { err = c.store.Put(c.ctx, c.folder+"/"+name, data) })
	c.result.Moved += int64(len(data))
	return name, err
}
