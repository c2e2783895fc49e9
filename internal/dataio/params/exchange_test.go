package params

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

func TestAFileOfExchangesReadsBackAsItWasWritten(t *testing.T) {
	want := []client.Exchange{
		{Feeder: "=1+1", Meter: "007", Channel: `e.kwh,phase="a"`, Time: time.UnixMilli(1767225600123).UTC(), Final: 48211.6, Initial: -0.4},
		{Meter: " 8 ", Channel: "e", Time: time.Unix(1767225600, 0).UTC()},
	}
	var file strings.Builder
	if err := WriteExchanges(&file, want); err != nil || strings.Contains(file.String(), "\n=") {
		t.Fatalf("wrote %q, %v", file.String(), err)
	}
	for _, text := range []string{file.String(), strings.TrimSpace(file.String()) + ".0", "\ufeff" + strings.ReplaceAll(file.String(), "\n", "\r\n")} {
		if got, err := (ExchangeReader{}).File(strings.NewReader(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
}

func TestABadFileOfExchangesIsRefused(t *testing.T) {
	const header = "meter,channel,time,final,initial\n"
	for text, complaint := range map[string]string{
		"":                            "names the columns",
		"1,e,2026-01-01,5,0\n":        "names the columns",
		"meter,meter\n":               "each once",
		header + "1,e,2026-01-01,5\n": "line 2",
		header + "1,e,now,5,0\n":      "line 2: time",
		header + "1,e,46023,5,0\n":    "line 2: time",
		header + "1,e,2026-01-01T00:00:00.0001Z,5,0\n": "whole milliseconds",
		header + "1,e,2026-01-01,NaN,0\n":              "finite",
		header + ",e,2026-01-01,5,0\n":                 "needs a meter",
		"meter,channel,time,final\n1,e,2026-01-01,5\n": "initial",

		header + "1,e,2026-01-01,5,20.5\n2,e,2026-01-01,5,2": "cut short",
	} {
		if got, err := (ExchangeReader{}).File(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
}

func TestAnExchangeNamesTheEmptyFeederAsASelectionDoes(t *testing.T) {
	e, err := ExchangeReader{Withdraw: true}.One(Exchange{Feeder: `""`, Meter: "1", Channel: "kwh", Time: "2026-01-01"})
	if err != nil || e.Feeder != "" {
		t.Errorf("its feeder is %q: %v", e.Feeder, err)
	}
}

func TestSpacesAroundAnExchangesCellsAreDropped(t *testing.T) {
	got, err := ExchangeReader{}.File(strings.NewReader("feeder,meter,channel,time,final,initial\n\"1 \", 101 ,kw ,2026-01-01 ,5 ,0 \n"))
	if err != nil || got[0].Feeder != "1 " || got[0].Meter != "101" || got[0].Channel != "kw" {
		t.Errorf("got %+v, %v", got, err)
	}
}
