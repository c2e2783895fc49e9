package params

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/client"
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
	// Of the options, One heeds only the zone.
	csvimport.Options
	Withdraw bool
}

// One reads and checks an exchange.
func (r ExchangeReader) One(text Exchange) (e client.Exchange, err error) {
	e = client.Exchange{Feeder: feederAsTyped(text.Feeder), Meter: text.Meter, Channel: text.Channel}
	if e.Time, err = absolute(text.Time, cmp.Or(r.Zone, time.UTC)); err != nil {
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
	tooMany := fmt.Errorf("the limit is %d exchanges, and %d MiB, at a time", client.MaxExchanges, maxExchangeBytes>>20)
	data, err := io.ReadAll(io.LimitReader(file, maxExchangeBytes+1))
	if err != nil || len(data) > maxExchangeBytes {
		return nil, cmp.Or(err, tooMany)
	}
	records, columns, err := r.open(data)
	if err != nil {
		return nil, err
	}
	for record, err := range records.All() {
		if err != nil {
			return nil, err
		} else if len(all) == client.MaxExchanges {
			return nil, tooMany
		}
		e, err := r.fromRecord(record, columns)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", record.Line, err)
		}
		all = append(all, e)
	}
	return all, nil
}

// open also returns the position of each of ExchangeColumns, or -1.
func (r ExchangeReader) open(data []byte) (*csvimport.Records, map[string]int, error) {
	wanted := "the first line names the columns, each once, from " + strings.Join(ExchangeColumns, ",")
	records, err := csvimport.OpenRecords(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), strings.Join(ExchangeColumns, ","), r.Options)
	if errors.Is(err, csvimport.ErrNoHeader) {
		return nil, nil, errors.New(wanted)
	} else if err != nil {
		return nil, nil, err
	}
	columns := map[string]int{}
	for _, name := range ExchangeColumns {
		columns[name] = -1
	}
	for i, given := range records.Names {
		at := slices.IndexFunc(ExchangeColumns, func(name string) bool {
			return csvimport.IsCalled(given, name) || name == "meter" && csvimport.IsMeterName(given) || name == "feeder" && csvimport.IsFeederName(given)
		})
		if at >= 0 && columns[ExchangeColumns[at]] < 0 {
			columns[ExchangeColumns[at]] = i
		} else if given != "" {
			return nil, nil, fmt.Errorf("%s, and it has %.32q", wanted, given)
		}
	}
	needed := []string{"time", "final", "initial"}
	if r.Withdraw {
		needed = needed[:1]
	}
	if at := slices.IndexFunc(needed, func(name string) bool { return columns[name] < 0 }); at >= 0 {
		return nil, nil, fmt.Errorf("%s, and it lacks %s", wanted, needed[at])
	}
	if !r.Withdraw {
		records.SetNumbers(columns["final"], columns["initial"])
	}
	return records, columns, records.SetTimes(columns["time"])
}

func (r ExchangeReader) fromRecord(record *csvimport.Record, columns map[string]int) (e client.Exchange, err error) {
	var feederErr, meterErr error
	e.Feeder, feederErr = record.ID(columns["feeder"])
	e.Meter, meterErr = record.ID(columns["meter"])
	e.Channel, e.Feeder = record.Text(columns["channel"]), feederAsTyped(e.Feeder)
	if e.Time, err = record.Time(); err == nil && e.Time.IsZero() {
		err = errors.New("time: it is empty")
	}
	if err = cmp.Or(feederErr, meterErr, err); err != nil {
		return e, err
	}
	if !r.Withdraw {
		if e.Final, err = record.Number(columns["final"]); err != nil {
			return e, fmt.Errorf("final: %w", err)
		}
		if e.Initial, err = record.Number(columns["initial"]); err != nil {
			return e, fmt.Errorf("initial: %w", err)
		}
	}
	return e, e.Check()
}

// feederAsTyped takes two quotation marks for the empty one, as a selection does.
func feederAsTyped(feeder string) string {
	if feeder == `""` {
		return ""
	}
	return feeder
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

// DecimalMark reads a point or a comma.
func DecimalMark(text string) (byte, error) {
	if text != "." && text != "," {
		return 0, errors.New("give . or ,")
	}
	return text[0], nil
}
