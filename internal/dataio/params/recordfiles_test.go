package params

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"meterline/internal/dataio/csvimport"
)

// attributesIn lists a file's rows, or gives its error after "!".
func attributesIn(text string, o csvimport.Options) string {
	table, err := AttributeFile(io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))), o)
	if err != nil {
		return "!" + err.Error()
	}
	all := fmt.Sprint(table.Names)
	for row, err := range table.Rows {
		if err != nil {
			return "!" + err.Error()
		}
		all += fmt.Sprintf(" %s/%s %s %q", row.Feeder, row.Meter, strings.TrimPrefix(row.From.Format(time.DateTime), "0001-01-01 00:00:00"), row.Values)
	}
	return all
}

func fits(got, want string) bool {
	part, refused := strings.CutPrefix(want, "!")
	return got == want || refused && strings.HasPrefix(got, "!") && strings.Contains(got, part)
}

func TestOneTableOfAttributesSavedManyWays(t *testing.T) {
	const want = `[tariff] /7 2026-03-14 00:00:00 ["night"] /8  ["day"]`
	for _, text := range []string{
		"meter,valid_from,tariff\n7,2026-03-14,night\n8,,day\n",
		"meter,valid_from,tariff\n7,2026-03-14 01:00:00+01,night\n8,NULL,day\n",
		"meter,valid_from,tariff\n7,2026-03-14T00:00:00.000000+0000,night\n8,,day\n",
		"\ufeffsep=;\r\nMeter ID;Valid From;Tariff;\r\n7;14.03.2026;night;\r\n;;;\r\n8;;day;\r\n",
		"Tariffs, as of March\n\nmeter\tValidFrom\ttariff\r7\t3/14/2026\tnight\r8\t\tday\r",
		"\"meter\",\"valid_from\",\"tariff\"\n\" 7  \",\"14 Mar 2026\",\"  night \"\n=\"8\",\"\",\"day\"",
		",meter,valid_from,tariff\n0,7,20260314,night\n,meter,valid_from,tariff\n0,8,,day\n",
		"meter,valid_from,tariff\n7,2026-03-14,night,\n8,,day,\n",
		"\xff\xfe" + strings.Join(strings.Split("meter|valid_from|tariff\n7|2026-03-14|night\n8||day\n", ""), "\x00") + "\x00",
	} {
		if got := attributesIn(text, csvimport.Options{}); got != want {
			t.Errorf("%q gives %s", text, got)
		}
	}
}

func TestFilesOfAttributesThatAreInDoubt(t *testing.T) {
	berlin, _ := Zone("Europe/Berlin")
	havana, _ := Zone("America/Havana")
	const plain, dated = "meter,feeder,tariff\n", "meter,valid_from,tariff\n"
	for _, c := range []struct {
		text    string
		options csvimport.Options
		want    string
	}{
		{text: plain + "8812.0,,a\n", want: "!line 2: column \"meter\": \"8812.0\" looks like a reformatted number"},
		{text: plain + "\"8,813\",,a\n", want: "!--ids-as-written"},
		{text: plain + "5.41449E+17,,a\n", want: "!--ids-as-written"},
		{text: plain + "7,14.0,a\n", want: "!--ids-as-written"},
		{text: plain + "7,NULL,a\n", want: "!no id"},
		{plain + "7.0,NULL,a\n", csvimport.Options{IDsAsWritten: true}, `[tariff] NULL/7.0  ["a"]`},
		{text: dated + "7,01/02/2026,a\n", want: "!--time-format"},
		{dated + "7,01/02/2026,a\n", csvimport.Options{TimeFormat: "dmy", Zone: berlin}, `[tariff] /7 2026-01-31 23:00:00 ["a"]`},
		{dated + "7,2026-10-25 02:30,a\n", csvimport.Options{Zone: berlin}, "!came twice"},
		{dated + "7,2026-03-29 02:30,a\n", csvimport.Options{Zone: berlin}, "!never happened"},
		{dated + "7,2026-03-08,a\n", csvimport.Options{Zone: havana}, `[tariff] /7 2026-03-08 05:00:00 ["a"]`},
		{text: "Times are in CET\n" + dated + "7,2026-03-14,a\n", want: "!--tz"},
		{text: "meter,owner,phase\n6,Lee,A\n7,Smith, John,\n", want: "!line 3: the table has 3 columns"},
		{text: "meter,owner,phase\n7,Lee\n", want: "!line 2: the table has 3 columns"},
		{text: "meter,owner,\n7,Smith, John\n", want: "!has no name"},
		{text: "meter,meter_id,feeder_id,Tariff Code\n7,a,b,c\n", want: `[meter_id feeder_id tariff_code] /7  ["a" "b" "c"]`},
		{text: "meter_id,feeder_id,tariff\n7,14,a\n", want: `[tariff] 14/7  ["a"]`},
		{text: "meter_id,meter_no,tariff\n7,8,a\n", want: "!stand for the same"},
		{text: "id,kind\nA1,meter\nA2,relay\n", want: "!line 1: it must name the columns"},
		{text: "meter,Valid To,tariff\n7,,a\n", want: "!leave out valid_to"},
		{text: "meter,feeder,valid_from,tariff\n\" 7\",,,\" a\"\n", want: `[tariff] / 7  ["a"]`},
		{text: "meter,tariff\n6,day\n7,night\n8,day", want: `[tariff] /6  ["day"] /7  ["night"] /8  ["day"]`},
		{text: "meter,tariff\n6,day\n7,night\n8,nig", want: "!cut short"},
		{text: "meter,tariff\n6,T5\n7,T51\n8,T5", want: "!cut short"},
		{text: "meter,tariff\n6,a\n# PARTIAL ANSWER,b\n", want: "!marked as partial"},
	} {
		if got := attributesIn(c.text, c.options); !fits(got, c.want) {
			t.Errorf("%q:\n got %s\nwant %s", c.text, got, c.want)
		}
	}
}

func TestExchangesAreReadAsReadingsAre(t *testing.T) {
	const want = "/7 e 2026-03-14T10:15:00Z 48211.6 0.4"
	for text, want := range map[string]string{
		"meter,channel,time,final,initial\n7,e,2026-03-14 10:15:00+00,48211.6,0.4\n":          want,
		"Meter ID;Channel;Time;Final;Initial;\r\n7;e;14.03.2026 10:15;48.211,6;0,4;\r\n;;;;;": want,
		"meter,channel,time,final,initial\n7,e,1773483300,\"48,211.6\",0.4":                   want,
		"meter;channel;time;final;initial\n7;e;2026-03-14;48.211;0\n":                         "!--decimal",
		"meter,channel,time,final,initial\n7.0,e,2026-03-14,5,0\n":                            "!--ids-as-written",
		"meter,channel,time,final,initial\n7,e,,5,0\n":                                        "!line 2: time",
		"meter,channel,time,final,initial\n7,e,2026-03-14,5,\n":                               "!line 2: initial",
	} {
		all, err := ExchangeReader{}.File(strings.NewReader(text))
		got := fmt.Sprint("!", err)
		if err == nil && len(all) == 1 {
			e := all[0]
			got = fmt.Sprintf("%s/%s %s %s %v %v", e.Feeder, e.Meter, e.Channel, e.Time.Format(time.RFC3339), e.Final, e.Initial)
		}
		if !fits(got, want) {
			t.Errorf("%q:\n got %s\nwant %s", text, got, want)
		}
	}
}
