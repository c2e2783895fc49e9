package export

import (
	"io"
	"strconv"
	"time"

	"meterline/client"
)

// CopyExchanges is Copy for the exchanges that each gives, as the CSV that declares them.
func CopyExchanges(out io.Writer, each func(take func(client.Exchange) error) error) (rows int64, err error) {
	s := newSheet(out, CSV, "exchanges", withNames(column{name: "time"}, column{name: "final"}, column{name: "initial"}))
	err = each(func(e client.Exchange) error {
		row := e.Time.AppendFormat(append(s.appendNames(s.beginRow(), e.Feeder, e.Meter, e.Channel), ','), time.RFC3339Nano)
		for _, reading := range [...]float64{e.Final, e.Initial} {
			row = strconv.AppendFloat(append(row, ','), reading, 'f', -1, 64)
		}
		return s.endRow(row)
	})
	return s.rows, conclude(s, err)
}
