package params

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"meterline/client"
	"meterline/internal/dataio/csvimport"
	"meterline/internal/points/attribute"
)

// attributeColumns has the position of each, or -1.
type attributeColumns struct {
	meter, feeder, from int
	names               []string
	values              []int
}

// AttributeFile reads the head of CSV whose header has meter, perhaps feeder and valid_from, and a name for each attribute.
// The errors of its rows name their lines.
func AttributeFile(file *io.SectionReader, o csvimport.Options) (client.AttributeTable, error) {
	records, err := csvimport.OpenRecords(file, "meter,feeder,valid_from,", o)
	if errors.Is(err, csvimport.ErrNoHeader) {
		return client.AttributeTable{}, fmt.Errorf("line 1: %w", errAttributeHeader)
	} else if err != nil {
		return client.AttributeTable{}, err
	}
	c, err := columnsOf(records.Names)
	if err != nil {
		return client.AttributeTable{}, fmt.Errorf("line %d: %w", records.HeaderLine, err)
	}
	if c.from >= 0 {
		err = records.SetTimes(c.from)
	}
	return client.AttributeTable{Names: c.names, Rows: func(yield func(client.AttributeRow, error) bool) {
		row := client.AttributeRow{Values: make([]string, len(c.names))}
		for record, err := range records.All() {
			if err == nil {
				if err = c.fill(&row, record); err != nil {
					err = fmt.Errorf("line %d: %w", record.Line, err)
				}
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
	}}, err
}

var (
	errAttributeHeader = errors.New("it must name the columns: meter, perhaps feeder and valid_from, and one for each attribute")
	wordGap            = regexp.MustCompile(`[ -]+`)
)

// columnsOf lets a header such as "Meter ID" stand for meter. But beside a column called just meter, meter_id and feeder_id are attributes.
func columnsOf(header []string) (c attributeColumns, err error) {
	c.meter, c.feeder, c.from = -1, -1, -1
	has := func(name string) bool {
		return slices.ContainsFunc(header, func(other string) bool { return strings.EqualFold(other, name) })
	}
	for i, given := range header {
		name := wordGap.ReplaceAllString(strings.ToLower(given), "_")
		var fixed *int
		switch {
		case name == "":
			continue
		case csvimport.IsCalled(name, "valid_to"):
			return c, errors.New("a row holds until its meter's next, so leave out valid_to; to end attributes, add a row whose cells are empty")
		case csvimport.IsCalled(name, "valid_from"):
			fixed = &c.from
		case name == "meter", csvimport.IsMeterName(name) && !has("meter"):
			fixed = &c.meter
		case name == "feeder", csvimport.IsFeederName(name) && !has("feeder") && (!has("meter") || name != strings.ToLower(given)):
			fixed = &c.feeder
		default:
			c.names, c.values = append(c.names, name), append(c.values, i)
			continue
		}
		if *fixed >= 0 {
			return c, fmt.Errorf("the columns %.64q and %.64q stand for the same; rename or remove one", header[*fixed], given)
		}
		*fixed = i
	}
	if c.meter < 0 || len(c.names) == 0 {
		return c, errAttributeHeader
	}
	return c, attribute.CheckNames(c.names)
}

func (c *attributeColumns) fill(row *client.AttributeRow, record *csvimport.Record) error {
	var meterErr, feederErr, timeErr error
	row.Meter, meterErr = record.ID(c.meter)
	row.Feeder, feederErr = record.ID(c.feeder)
	row.From, timeErr = record.Time()
	for i, at := range c.values {
		row.Values[i] = strings.TrimSpace(record.Text(at))
	}
	if err := cmp.Or(meterErr, feederErr, timeErr); err != nil {
		return err
	}
	return row.Check(c.names)
}
