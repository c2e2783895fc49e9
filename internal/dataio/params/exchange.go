package params

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/csvimport"
	"meterline/internal/dataio/export"
)

// maxExchangeBytes bounds a file of exchanges.
const maxExchangeBytes = 128 << 20

// ExchangeColumns are those of a file of exchanges.
var ExchangeColumns = []string{"feeder", "meter", "channel", "time", "final", "initial"}

// Exchange is one as users type it.
type Exchange struct{ Feeder, Meter, Channel, Time, Final, Initial string }

// ExchangeReader reads exchanges to declare, or to withdraw, which needs no readings.
type ExchangeReader struct {
	// Zone is that of dates and local times.
	Zone     *time.Location
	Withdraw bool
	// Whole says that a file was not cut, as a request's framing shows.
	Whole bool
}

// One reads and checks an exchange.
func (r ExchangeReader) One(text Exchange) (e client.Exchange, err error) {
	e = client.Exchange{Feeder: text.Feeder, Meter: text.Meter, Channel: text.Channel}
	if e.Feeder == `""` { // as a selection names the empty one
		e.Feeder = ""
	}
	if e.Time, err = absolute(text.Time, r.Zone); err != nil {
		return e, fmt.Errorf("time: %w", err)
	}
	if !r.Withdraw {
		if e.Final, err = strconv.ParseFloat(text.Final, 64); err != nil {
			return e, fmt.Errorf("final: %.32q is not a number", text.Final)
		}
		if e.Initial, err = strconv.ParseFloat(text.Initial, 64); err != nil {
			return e, fmt.Errorf("initial: %.32q is not a number", text.Initial)
		}
	}
	return e, e.Check()
}

// File reads CSV whose header names ExchangeColumns, in any order. The feeder may be left out.
func (r ExchangeReader) File(file io.Reader) (all []client.Exchange, err error) {
	data, err := io.ReadAll(io.LimitReader(file, maxExchangeBytes+1))
	if err != nil {
		return nil, err
	}
	rows := csv.NewReader(bytes.NewReader(data))
	rows.ReuseRecord, rows.TrimLeadingSpace = true, true
	var text Exchange
	var last csvimport.LastColumn
	cells, err := text.cellsOf(rows)
	for err == nil {
		var row []string
		start := rows.InputOffset()
		if row, err = rows.Read(); len(data) > maxExchangeBytes || err == nil && len(all) == client.MaxExchanges {
			return nil, fmt.Errorf("the limit is %d exchanges, and %d MiB, at a time", client.MaxExchanges, maxExchangeBytes>>20)
		} else if err != nil {
			break
		}
		raw := string(data[start:rows.InputOffset()])
		for i, cell := range row {
			if strings.HasSuffix(cell, " ") && !strings.Contains(raw, `"`+strings.ReplaceAll(cell, `"`, `""`)+`"`) {
				cell = strings.TrimSpace(cell)
			}
			*cells[i] = safetext.FromCell(cell)
		}
		e, err := r.One(text)
		if cell := row[len(row)-1]; last.Add(cell) && !r.Whole && !strings.ContainsAny(raw[len(raw)-1:], "\r\n\"") {
			err = fmt.Errorf("the file ends in %.40q with no line end, so it may be cut short; if it is whole, add a line end", cell)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		all = append(all, e)
	}
	if errors.Is(err, io.EOF) {
		return all, nil
	}
	return nil, err
}

// cellsOf reads the header, and returns where each column goes.
func (e *Exchange) cellsOf(rows *csv.Reader) (cells []*string, err error) {
	wanted := "the first line names the columns, each once, from " + strings.Join(ExchangeColumns, ",")
	header, err := rows.Read()
	if err != nil {
		return nil, errors.New(wanted)
	}
	targets := []*string{&e.Feeder, &e.Meter, &e.Channel, &e.Time, &e.Final, &e.Initial}
	for _, name := range header {
		at := slices.Index(ExchangeColumns, strings.ToLower(strings.Trim(name, " \ufeff")))
		if at < 0 || slices.Contains(cells, targets[at]) {
			return nil, fmt.Errorf("%s, and it has %.32q", wanted, name)
		}
		cells = append(cells, targets[at])
	}
	return cells, nil
}

// WriteExchanges writes what File reads.
func WriteExchanges(file io.Writer, exchanges []client.Exchange) error {
	_, err := export.CopyExchanges(file, func(take func(client.Exchange) error) error {
		for _, e := range exchanges {
			if err := take(e); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
