package export

import (
	"errors"
	"slices"

	"meterline/client"
	"meterline/internal/points/keys"
)

// A reader in the same process needs no stream of bytes. It lends the memory of Arrow's columns, and they are written once.

// Room is the memory of one batch. All its slices have the same length.
type Room struct {
	// Indexes has the columns of names and then of attributes, and Numbers the others, as their bits.
	Indexes [][]int32
	Numbers [][]uint64
}

// Batch says what a Room has been filled with.
type Batch struct {
	Rows int
	// Names are the dictionaries. The indexes of one that has a single name are all zero, and are not written.
	Names [][]string
}

// A Lender lends one Room at a time.
type Lender interface {
	Lend() (Room, error)
	// Return gives back a full one, which is not the answer's last.
	Return(Batch)
}

// Ending is the end of an answer that has not failed.
type Ending struct {
	Last Batch
	// Missing has the texts of the column of that name, one for each gap.
	Missing []string
}

// Schema returns the message that begins a stream of Arrow. summary is nil for points. Its attributes follow the numbers.
func Schema(summary *client.SummaryQuery, mayBePartial bool) []byte {
	l := layoutOf(summary)
	for i := 0; summary != nil && i < len(summary.By); i++ {
		l.rare = append(l.rare, numberColumn{summary.By[i], textKind})
	}
	return arrowSchema(l, mayBePartial)
}

// Fill is Copy for lent memory.
func Fill(lender Lender, rows Rows) (Ending, error) {
	w := &roomWriter{lender: lender, dictionaries: make([]dictionary, len(nameColumns))}
	_, err := copyTo(rows, func() Writer { return &pointColumns{columnWriter: w} })
	return w.ending, err
}

// FillSummaries is CopySummaries for lent memory.
func FillSummaries(lender Lender, q *client.SummaryQuery, answer Summaries) (Ending, error) {
	defer answer.Close()
	w := &roomWriter{lender: lender, dictionaries: make([]dictionary, len(nameColumns)+len(q.By)), summaries: answer}
	_, err := copySummaryColumns(w, layoutOf(q), answer)
	return w.ending, err
}

type roomWriter struct {
	lender       Lender
	room         Room
	rows         int
	dictionaries []dictionary
	// summaries, if set, has the attributes of the rows that are being written.
	summaries Summaries
	ending    Ending
}

func (w *roomWriter) writeColumns(s keys.Series, columns []numbers) error {
	for from := 0; from < len(columns[0].integers); {
		if w.rows == 0 || w.rows == len(w.room.Indexes[0]) {
			if err := w.nextRoom(); err != nil {
				return err
			}
		}
		n := min(len(columns[0].integers)-from, len(w.room.Indexes[0])-w.rows)
		copyNumbers(columns, from, n, func(i int) []uint64 { return w.room.Numbers[i][w.rows:] })
		for i, name := range [...]string{s.Feeder, s.Meter, s.Channel} {
			w.dictionaries[i].extend(name, n)
		}
		for i := len(nameColumns); i < len(w.dictionaries); i++ {
			w.dictionaries[i].extend(w.summaries.Run().Attributes[i-len(nameColumns)], n)
		}
		from, w.rows = from+n, w.rows+n
	}
	return nil
}

func (w *roomWriter) nextRoom() (err error) {
	if w.rows > 0 {
		w.lender.Return(w.endBatch())
	}
	w.room, err = w.lender.Lend()
	return err
}

func (w *roomWriter) endBatch() Batch {
	batch := Batch{Rows: w.rows, Names: make([][]string, len(w.dictionaries))}
	for i := range w.dictionaries {
		d := &w.dictionaries[i]
		if batch.Names[i] = slices.Clone(d.names); len(d.names) > 1 {
			fillRuns(w.room.Indexes[i], d.runs)
		}
		d.reset()
	}
	w.room, w.rows = Room{}, 0
	return batch
}

func (w *roomWriter) writeRows([][]Cell) error { return errors.ErrUnsupported } // only changes have such rows

func (w *roomWriter) Finish(missing []client.Gap) error {
	w.ending.Last = w.endBatch()
	for _, gap := range missing {
		w.ending.Missing = append(w.ending.Missing, describe(gap))
	}
	return nil
}

func (w *roomWriter) Fail(error) {}
