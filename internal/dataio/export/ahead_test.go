package export

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"

	"meterline/client"
)

type noRows struct{ ahead bool }

func (noRows) Next() bool               { return false }
func (noRows) Columns() *client.Columns { return nil }
func (noRows) Err() error               { return nil }
func (noRows) Close()                   {}
func (r noRows) Ahead() bool            { return r.ahead }

func TestParquetSaysThatLaterReadingsAreLeftOut(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		var out bytes.Buffer
		if _, err := Copy(&out, Parquet, noRows{ahead}, false); err != nil {
			t.Fatal(err)
		}
		file, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len()))
		if err != nil {
			t.Fatal(err)
		}
		if _, marked := file.Lookup("meterline.ahead"); marked != ahead {
			t.Errorf("ahead is %v, and the mark %v", ahead, marked)
		}
	}
}
