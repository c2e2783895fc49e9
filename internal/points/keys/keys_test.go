package keys

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var (
	ids = rapid.OneOf(
		rapid.StringMatching(`[019]{0,3}`), rapid.StringMatching(`[0-9]{1,22}`), rapid.StringMatching(`9{1,128}`),
		rapid.StringMatching(`[01a\x01é\x{10FFFF}]{1,4}`), rapid.StringMatching(`[^\x00]{1,32}`),
	)
	channels  = rapid.StringMatching(`[ab\x01\x{10FFFF}]{0,3}`)
	anySeries = rapid.Custom(func(t *rapid.T) Series {
		return Series{ids.Draw(t, "feeder"), ids.Draw(t, "meter"), channels.Draw(t, "channel")}
	})
	anyKey = rapid.Custom(func(t *rapid.T) Key {
		return Key{rapid.StringMatching(`[ab\x00]{0,2}`).Draw(t, "series"), rapid.SampledFrom([]int64{MinTime, -1, 0, 1, MaxTime - 1, MaxTime}).Draw(t, "time")}
	})
	anySpan = rapid.Custom(func(t *rapid.T) Span { return Span{anyKey.Draw(t, "start"), anyKey.Draw(t, "end")} })
)

// plainOrder is the order of ids as users are told it.
func plainOrder(a, b string) int {
	rank := func(id string) int {
		if strings.Trim(id, "0123456789") == "" {
			return len(id)
		}
		return MaxIDLength + 1
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), strings.Compare(a, b))
}

// near draws a series that often shares names with s.
func near(t *rapid.T, s Series) Series {
	other := anySeries.Draw(t, "other")
	if rapid.Bool().Draw(t, "same feeder") {
		other.Feeder = s.Feeder
	}
	if rapid.Bool().Draw(t, "same meter") {
		other.Meter = s.Meter
	}
	return other
}

func TestKeysSortByFeederMeterChannel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := anySeries.Draw(t, "a")
		b := near(t, a)
		want := cmp.Or(plainOrder(a.Feeder, b.Feeder), plainOrder(a.Meter, b.Meter), strings.Compare(a.Channel, b.Channel))
		if got := strings.Compare(a.Key(), b.Key()); got != want || CompareIDs(a.Meter, b.Meter) != plainOrder(a.Meter, b.Meter) {
			t.Fatalf("keys compare as %d, want %d", got, want)
		}
	})
}

func TestSeriesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := anySeries.Draw(t, "series")
		entry := AppendDirectoryEntry(nil, s.Key())
		if err := errors.Join(CheckSeries([]byte(s.Key())), CheckSeries(entry)); err != nil {
			t.Fatal(err)
		}
		if got, err := ParseSeries(s.Key()); got != s || err != nil {
			t.Fatalf("got %q, %v", got, err)
		}
		if got, err := ParseSeries(entry); got != (Series{Feeder: s.Feeder, Meter: s.Meter}) || err != nil {
			t.Fatalf("its directory entry gave %q, %v", got, err)
		}
	})
}

func TestEveryNumberWidthRoundTrips(t *testing.T) {
	for digits := range MaxIDLength + 1 {
		s := Series{Feeder: strings.Repeat("0", digits), Meter: strings.Repeat("9", digits)}
		if got, err := ParseSeries(s.Key()); got != s || err != nil {
			t.Errorf("%d digits: got %q, %v", digits, got, err)
		}
	}
}

func TestLongestKeyIsMaxSeriesLength(t *testing.T) {
	id := strings.Repeat("x", MaxIDLength)
	if key := (Series{id, id, strings.Repeat("x", MaxChannelLength)}).Key(); len(key) != MaxSeriesLength || CheckSeries([]byte(key)) != nil {
		t.Fatalf("it has %d bytes", len(key))
	}
}

func TestNamedSpansHoldExactlyTheirSeries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := anySeries.Draw(t, "series")
		other, last := near(t, s), ids.Draw(t, "last feeder")
		key, entry := Key{s.Key(), rapid.Int64().Draw(t, "time")}, Key{Series: string(AppendDirectoryEntry(nil, s.Key()))}
		switch {
		case Meter(other.Feeder, other.Meter).Contains(key) != (other.Feeder == s.Feeder && other.Meter == s.Meter):
			t.Fatal("Meter")
		case Feeders(other.Feeder, last).Contains(key) != (plainOrder(other.Feeder, s.Feeder) <= 0 && plainOrder(s.Feeder, last) <= 0):
			t.Fatal("Feeders")
		case Directory(other.Meter).Contains(entry) != (other.Meter == s.Meter):
			t.Fatal("Directory")
		case !Space(SpacePoints).Contains(key) || Space(SpacePoints).Contains(entry) || !Space(SpaceDirectory).Contains(entry) || !Everything.Contains(key):
			t.Fatal("Space")
		}
	})
}

func TestSpansAgreeWithTheirKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, k, other := anySpan.Draw(t, "a"), anySpan.Draw(t, "b"), anyKey.Draw(t, "k"), anyKey.Draw(t, "other")
		both := a.Contains(k) && b.Contains(k)
		switch {
		case a.Intersect(b).Contains(k) != both || both && !a.Overlaps(b):
			t.Fatal("Intersect or Overlaps")
		case a.Covers(b) && b.Contains(k) && !a.Contains(k):
			t.Fatal("Covers")
		case a.Empty() == a.Contains(a.Start):
			t.Fatal("Empty")
		case !k.Less(k.Next()) || k.Less(other) && other.Less(k.Next()):
			t.Fatal("Next")
		}
	})
}

func TestWindowAgreesWithContains(t *testing.T) {
	names := []Series{{"1", "1", "a"}, {"1", "1", "b"}, {"1", "2", "a"}}
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SampledFrom([]int64{MinTime, 0, 1, 2, MaxTime - 1})
		key := func() Key { return Key{rapid.SampledFrom(names).Draw(t, "series").Key(), times.Draw(t, "time")} }
		s := Selection{Span: Span{key(), key()}, From: times.Draw(t, "from"), To: times.Draw(t, "to") + 1}
		if rapid.Bool().Draw(t, "one channel") {
			s.Channels = []string{"a"}
		}
		for range 20 {
			k := key()
			want := s.Span.Contains(k) && s.From <= k.Time && k.Time < s.To && (s.Channels == nil || strings.HasSuffix(k.Series, "a"))
			if from, to := s.Window([]byte(k.Series)); (from <= k.Time && k.Time < to) != want {
				t.Fatalf("%v: window [%d, %d)", k, from, to)
			}
			if want && s.Empty() {
				t.Fatalf("%v is in an empty selection", k)
			}
		}
	})
}

func TestCheckName(t *testing.T) {
	for name, good := range map[string]bool{"": true, "abcd": true, "éé": true, "abcde": false, "a\x00": false, "\xff": false, "\xc3": false} {
		if err := CheckName("id", name, 4); (err == nil) != good {
			t.Errorf("%q: %v", name, err)
		}
	}
}

// FuzzSeries requires that CheckSeries accepts exactly the one spelling of good names.
func FuzzSeries(f *testing.F) {
	for _, seed := range []string{
		"", "\x20", "\x20\x00\x00", "\x20\x01\x0a\x00", "\x20\xf0\x00\x00", "\x20\xf012\x00\x00", "\x20\xf0a", "\x10\x00\x00a",
		"\x20\x14" + strings.Repeat("x", 20) + "\x00", "\x20\x13" + strings.Repeat("\xff", 8) + "\x00", Series{"14", "a-1", "power.kw"}.Key(),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		_ = Key{Series: string(key)}.String()
		s, err := ParseSeries(key)
		err = errors.Join(err, CheckName("", s.Feeder, MaxIDLength), CheckName("", s.Meter, MaxIDLength), CheckName("", s.Channel, MaxChannelLength))
		want := err == nil && (s.Key() == string(key) || string(AppendDirectoryEntry(nil, s.Key())) == string(key))
		if got := CheckSeries(key); (got == nil) != want {
			t.Fatalf("CheckSeries(%q) = %v", key, got)
		}
	})
}
