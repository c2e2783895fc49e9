package csvimport

import (
	"strings"
	"testing"
	"time"
)

func TestFoldersThatPartitionATable(t *testing.T) {
	const lone, named, long = "meter,time,value\n1,1767225600,5\n", "meter,time,kwh\n1,1767225600,5\n", "meter,channel,time,value\n1,kw,1767225600,5\n"
	const at, noMeter = " 2026-01-01T00:00:00 5", "time,kwh\n1767225600,5\n"
	const loaded, local = "meter,loaded_at,kwh\n1,2026-01-01T00:00:00Z,5\n", "meter,time,kwh\n1,2026-01-01 00:00:00,5\n"
	london, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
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
		{"ingest_date=2026-02-01", named, Options{}, "/1/kwh" + at},
		{"dt=2026-02-01", named, Options{}, "/1/kwh" + at},
		{"read_date=2025-12-31", named, Options{}, "/1/kwh" + at},
		{"read_date=2025-12-13", loaded, Options{TimeColumns: []string{"loaded_at"}}, "/1/kwh" + at},
		{"timezone=America%2FChicago", named, Options{}, "/1/kwh" + at},
		{"tz=UTC", local, Options{}, "/1/kwh" + at},
		{"year=2026/month=1/day=1", named, Options{}, "/1/kwh" + at},
		{"week=2025-12-29", named, Options{}, "/1/kwh" + at},
		{"month=2025-12-01", named, Options{}, "/1/kwh" + at},
		{"tz=Europe%2FLondon", local, Options{Zone: london}, "/1/kwh" + at},

		{"read_date=2025-12-13", loaded, Options{}, "!--time-column"},
		{"read_date=2025-12-31", loaded, Options{}, "!--time-column"},
		{"year=2025/month=12/day=31", loaded, Options{}, "!--time-column"},
		{"read_date=2025-12-13", named, Options{}, "!--time-column"},
		{"year=2026/month=1/day=15", named, Options{}, "!--time-column"},
		{"date=15.01.2026", named, Options{}, "!--time-column"},
		{"region=north", "meter,date,outage_duration,kwh\n1,2026-01-01,00:07:00,5\n", Options{}, "!length of time"},
		{"month=2025-11", named, Options{}, "!--time-column"},
		{"timezone=America%2FChicago", local, Options{}, "!--tz"},
		{"timezone=America%2FChicago", local, Options{Zone: london}, "!--tz"},
		{"tz=UTC", local, Options{Zone: london}, "!--tz"},
		{"zone=EST", local, Options{}, "!--tz"},
		{"is_dst=true", local, Options{}, "!--tz"},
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
