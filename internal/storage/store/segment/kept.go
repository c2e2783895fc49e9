package segment

import (
	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// keptBlock is a run.Source that finds its block by the key of its last point, with a cursor of its own.
type keptBlock struct {
	index  *Index
	file   Mapping
	series []byte
	time   int64
	count  int
	sequel *sequel
	// lastOnly has it give a block of just that point.
	lastOnly bool
}

func (k *keptBlock) Count() int { return k.count }

func (k *keptBlock) Keep() run.Source { return new(*k) }

func (k *keptBlock) Block() (_ block.Block, err error) {
	key := keys.Key{Series: string(k.series), Time: k.time}
	sel, file := keys.Selection{Span: keys.Span{Start: key, End: key.Next()}, From: key.Time, To: key.Time + 1}, k.file
	file.Ahead = 0
	var cursor interface {
		run.Cursor
		Fault() *DamageError
	}
	if k.index.SliceWidth > 0 {
		tiles := new(TileCursor)
		tiles.Reset(k.index, file, sel)
		cursor = tiles
	} else {
		pages := new(Cursor)
		pages.Reset(k.index, file, sel)
		pages.sequel, pages.isKept = k.sequel, k.sequel != nil
		cursor = pages
	}
	// No reader knows of this cursor, to ask it about a memory fault.
	defer func() {
		if cause := recover(); cause != nil {
			if _, fault := cause.(interface{ Addr() uintptr }); !fault || cursor.Fault() == nil {
				panic(cause)
			}
			err = cursor.Fault()
		}
	}()
	found := cursor.Next()
	if err := cursor.Err(); err != nil {
		return nil, err
	} else if found == nil || found.Last != k.time {
		return nil, &DamageError{k.index.Outline, sel.Span}
	} else if !k.lastOnly {
		return found.Block, nil
	}
	times, values, err := found.Block.Decode(nil, nil)
	if err != nil {
		return nil, err
	}
	return block.Append(nil, times[len(times)-1:], values[len(values)-1:]), nil
}
