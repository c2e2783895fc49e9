package lineproto

import (
	"encoding/json"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// corpusBytes is a JSON string, or {"binary": base64}.
type corpusBytes string

func (c *corpusBytes) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, (*string)(c))
	}
	var wrapped struct{ Binary []byte }
	err := json.Unmarshal(data, &wrapped)
	*c = corpusBytes(wrapped.Binary)
	return err
}

type corpusPoint struct {
	Time   int64
	Name   corpusBytes
	Tags   []struct{ Key, Value corpusBytes }
	Fields []struct {
		Key   corpusBytes
		Value struct {
			Float     *float64
			Int, Uint *big.Int
			Bool      *bool
		}
	}
}

// expected returns false for a point that has a string or an inexact integer.
func (p corpusPoint) expected() (line, bool) {
	l := line{measurement: []byte(p.Name)}
	for _, t := range p.Tags {
		l.tags = append(l.tags, tag{[]byte(t.Key), []byte(t.Value)})
	}
	for _, f := range p.Fields {
		value, accuracy := 0.0, big.Exact
		switch v := f.Value; {
		case v.Float != nil:
			value = *v.Float
		case v.Int != nil:
			value, accuracy = v.Int.Float64()
		case v.Uint != nil:
			value, accuracy = v.Uint.Float64()
		case v.Bool == nil:
			return l, false
		case *v.Bool:
			value = 1
		}
		if accuracy != big.Exact {
			return l, false
		}
		l.fields = append(l.fields, field{[]byte(f.Key), value})
	}
	return l, true
}

// TestCorpus runs InfluxData's decoding cases. None has a meter, so each line is given one.
func TestCorpus(t *testing.T) {
	folder := os.Getenv("METERLINE_TEST_DATA")
	if folder == "" {
		t.Skip("METERLINE_TEST_DATA is not set")
	}
	data, err := os.ReadFile(filepath.Join(folder, "lineprotocol", "corpus-nofuzz.json"))
	if err != nil {
		t.Fatal(err)
	}
	var corpus struct {
		Decode map[string]struct {
			Input struct {
				Text        corpusBytes
				DefaultTime int64
				Precision   string
			}
			Output struct{ Result []corpusPoint }
		}
	}
	if err := json.Unmarshal(data, &corpus); err != nil {
		t.Fatal(err)
	}
	outcomes := map[string]int{}
	for _, c := range corpus.Decode {
		p := newParser(strings.Replace(c.Input.Precision[1:], "µ", "u", 1))
		p.Now = time.Unix(0, c.Input.DefaultTime)
		var got, want recorder
		p.Parse([]byte(withMeter(string(c.Input.Text))), true, &got, MaxLineBytes)
		refused, outcome := p.Refused.Describe(1, ""), "the same points"
		for _, point := range c.Output.Result {
			l, storable := point.expected()
			if !storable {
				outcome = "a string or an inexact integer"
			}
			slices.SortFunc(l.tags, func(a, b tag) int { return slices.Compare(a.key, b.key) })
			for _, f := range l.fields {
				_ = want.AddBytes(nil, []byte("1"), l.appendChannel(nil, f.key), point.Time, f.value)
			}
		}
		switch {
		case c.Output.Result == nil:
			outcome = "refused, as expected"
		case strings.Contains(refused, "falls in 1970"):
			outcome = "a time in 1970 that looks like another unit"
		case slices.ContainsFunc(c.Output.Result, func(p corpusPoint) bool { year := time.Unix(0, p.Time).UTC().Year(); return year < 1678 || year > 2261 }):
			outcome = "a time outside the years that are documented"
		case strings.Contains(refused, "channel is"):
			outcome = "a channel over the length limit"
		case strings.Contains(string(c.Input.Text), "=x\x01y"):
			outcome = "a control character in a tag"
		}
		if outcomes[outcome]++; outcome != "the same points" {
			if refused == "" || strings.Contains(refused, "no meter") {
				t.Errorf("%.80q (%s): refused with %q", c.Input.Text, outcome, refused)
			}
		} else if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) || refused != "" {
			t.Errorf("%.80q: got %q, %s; want %q", c.Input.Text, got, refused, want)
		}
	}
	t.Log(outcomes)
}

func withMeter(text string) string {
	for i := 0; i < len(text); i++ {
		if (text[i] == ',' || text[i] == ' ') && i > 0 && text[i-1] != '\\' {
			return text[:i] + ",meter=1" + strings.ReplaceAll(text[i:], "\ncpu ", "\ncpu,meter=1 ")
		}
	}
	return text
}
