package csvimport

import (
	"strings"
	"testing"
)

func TestFoldersThatPartitionATable(t *testing.T) {
	const lone, named, long = "meter,time,value\n1,1767225600,5\n", "meter,time,kwh\n1,1767225600,5\n", "meter,channel,time,value\n1,kw,1767225600,5\n"
	const at, noMeter = " 2026-01-01T00:00:00 5", "time,kwh\n1767225600,5\n"
	for _, c := range []struct {
		folders, text string
		options       Options
		want          string
	}{
		{"channel=voltage.v", lone, Options{}, "/1/voltage.v" + at},
		{"channel=a%2Fb/2026/month=1", lone, Options{}, "/1/a/b" + at},
		{"feeder=14/meter_id=7", noMeter, Options{}, "14/7/kwh" + at},
		{"feeder=__HIVE_DEFAULT_PARTITION__", named, Options{}, "/1/kwh" + at},
		{"channel=other/meter=2/region=north/date=2026-01-01/hour=0", long, Options{}, "/1/kw" + at},
		{"region=north", named, Options{}, "/1/kwh" + at},
		{"what=volts", lone, Options{ChannelColumns: []string{"what"}}, "/1/volts" + at},
		{"channel=kwh/register=2", lone, Options{ChannelColumns: []string{"register"}}, "/1/kwh.2" + at},
		{"site=a", noMeter, Options{MeterColumn: "site"}, "/a/kwh" + at},
		{"what=volts", lone, Options{IgnoreColumns: []string{"what"}}, "/1/value" + at},

		{"what=volts", lone, Options{}, "!--channel-column what"},
		{"register=2", named, Options{}, "!--channel-column register"},
		{"side=export", long, Options{}, "!--channel-column side"},
		{"site=a", noMeter, Options{Meter: "1"}, "!--meter-column site"},
		{"channel=volts", lone, Options{Channel: "kwh"}, "!also given"},
		{"channel=NULL", lone, Options{}, "!no channel"},
		{"meter=8812.0", noMeter, Options{}, "!reformatted"},
		{"multiplier=40", named, Options{}, "!would scale"},
		{"hour=3", "meter,date,kwh\n1,2026-01-01,5\n", Options{}, "!time of day"},
	} {
		c.options.Folders = FoldersOf("/lake/" + c.folders + "/a=part.csv")
		got, err := readText(t, strings.NewReader(c.text), c.options)
		if part, refused := strings.CutPrefix(c.want, "!"); refused && (err == nil || !strings.Contains(err.Error(), part)) || !refused && (err != nil || got != c.want) {
			t.Errorf("%s:\n got %s, %v\nwant %s", c.folders, got, err, c.want)
		}
	}
}
