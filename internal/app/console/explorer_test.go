package console_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"testing"

	"meterline/client"
)

func fetch(t *testing.T, url string) (status int, header http.Header, body []byte) {
	t.Helper()
	response, err := http.Get(url)
	must(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, response.Header, body
}

func fetchJSON[T client.Survey | client.SearchPath](t *testing.T, url string) (answer T) {
	t.Helper()
	status, _, body := fetch(t, url)
	if status != http.StatusOK {
		t.Fatalf("%s: %d %s", url, status, body)
	}
	must(t, json.Unmarshal(body, &answer))
	return answer
}

const screenful = 60

// survey returns the ranges around range centre, having checked that they are the right ones.
func (m *mock) survey(t *testing.T, centre, level int) map[int]client.RangeReport {
	t.Helper()
	place, err := client.FeederPlace(strconv.Itoa(centre))
	must(t, err)
	around, _ := place.MarshalText()
	got := fetchJSON[client.Survey](t, fmt.Sprintf("%s/console/ranges?around=%s&level=%d&count=%d", m.gateway.URL, around, level, screenful))

	lane := m.lanes[level]
	first := max(min(sort.SearchInts(lane, centre+1)-1-screenful/2, len(lane)-screenful), 0)
	want := lane[first:min(first+screenful, len(lane))]
	if !slices.EqualFunc(got.Ranges, want, func(r client.RangeReport, i int) bool { return r.ID == m.routes[i].ID.String() }) ||
		first+got.Centre != sort.SearchInts(lane, centre+1)-1 || got.Before != (first > 0) || got.After != (first+screenful < len(lane)) {
		t.Fatalf("around %d on level %d: want ranges %v, got %+v", centre, level, want, got)
	}
	reports := map[int]client.RangeReport{}
	for i, r := range got.Ranges {
		reports[want[i]] = r
	}
	return reports
}

// It runs alone, since a survey takes a seat for silent after a second, and all thousand nodes share this process.
//
//stage:deadlines
func TestAtFullSize(t *testing.T) {
	m := newMock(t)

	t.Run("a survey costs about a call a range", func(t *testing.T) {
		for level := range 5 {
			for _, centre := range []int{0, 31_007, mockRanges - 1} {
				before := m.calls.Load()
				reports := m.survey(t, centre, level)
				for i, r := range reports {
					if r.Load == nil || r.Load.Bytes != mockBytes(i) || r.Leader != m.routes[i].Seats[0].Node.Name {
						t.Errorf("range %d: %+v", i, r)
					}
				}
				calls := m.calls.Load() - before
				t.Logf("level %d around %d: %d ranges, %d calls", level, centre, len(reports), calls)
				if calls > 2*screenful {
					t.Errorf("%d calls for %d ranges", calls, len(reports))
				}
			}
		}
	})

	t.Run("a range that splits meanwhile is asked again", func(t *testing.T) {
		m.splitting.Store(505)
		if reports := m.survey(t, 500, 0); m.splitting.Load() != 0 || reports[505].To != reports[506].From {
			t.Errorf("one range ends at %s, and the next begins at %s", reports[505].To, reports[506].From)
		}
	})

	t.Run("a search tells each hop", func(t *testing.T) {
		for range 2 { // the second must not profit from the first
			path := fetchJSON[client.SearchPath](t, m.gateway.URL+"/console/search?feeder=41234&meter=7")
			if path.Found == nil || path.Found.ID != m.routes[41234].ID.String() || len(path.Hops) < 2 || path.Hops[0].Node.Addr != m.nodes[0].Addr {
				t.Fatalf("%+v", path)
			}
			if !slices.ContainsFunc(path.Hops, func(hop client.Hop) bool {
				_, seated := m.routes[41234].SeatOn(hop.Node.Name)
				return hop.Owner && seated && hop.Next.ID == path.Found.ID
			}) {
				t.Errorf("no hop reached the range: %+v", path.Hops)
			}
		}
	})

	t.Run("bad requests are refused", func(t *testing.T) {
		for _, request := range []string{
			"ranges?count=0", "ranges?count=257", "ranges?count=x", "ranges?level=16", "ranges?level=-1", "ranges?around=!", "ranges?around=",
			"ranges?around=AP8", "search", "search?meter=%ff", "search?feeder=" + strings.Repeat("9", 129),
		} {
			if status, _, body := fetch(t, m.gateway.URL+"/console/"+request); status != http.StatusBadRequest {
				t.Errorf("%s: %d %s", request, status, body)
			}
		}
	})

	t.Run("a crowd gets whole answers or refusals", func(t *testing.T) {
		var crowd sync.WaitGroup
		for range 64 {
			crowd.Go(func() {
				response, err := http.Get(m.gateway.URL + "/console/ranges?count=20")
				if err != nil {
					t.Error(err)
					return
				}
				defer response.Body.Close()
				var survey client.Survey
				err = json.NewDecoder(response.Body).Decode(&survey)
				if whole := response.StatusCode == http.StatusOK && len(survey.Ranges) == 20; err != nil || !whole && response.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("status %d, %d ranges, %v", response.StatusCode, len(survey.Ranges), err)
				}
			})
		}
		crowd.Wait()
	})

	t.Run("dead ranges keep their place and get no figures", func(t *testing.T) {
		const leaderless, firstDead, lastDead = 31_000, 31_007, 31_014
		m.stopSeats(leaderless, 1)
		for i := firstDead; i <= lastDead; i++ {
			m.stopSeats(i, 5)
		}
		for _, centre := range []int{leaderless, lastDead, lastDead + 10} {
			reports := m.survey(t, centre, 0)
			if r := reports[leaderless]; r.Load != nil || r.Silent || r.Leader != "" {
				t.Errorf("with its leader down: %+v", r)
			}
			for i := firstDead; i <= lastDead; i++ {
				if r := reports[i]; r.Load != nil || !r.Silent || !r.Unavailable {
					t.Errorf("with all seats down: %+v", r)
				}
			}
		}
	})
}

func FuzzPlace(f *testing.F) {
	f.Add("AA")
	f.Add("ACACMTQ")
	f.Fuzz(func(t *testing.T, text string) {
		var place, again client.Place
		if place.UnmarshalText([]byte(text)) != nil {
			return
		}
		encoded, _ := place.MarshalText()
		if err := again.UnmarshalText(encoded); err != nil || again != place || place.String() == "" {
			t.Errorf("%q came back as %v, not %v: %v", text, again, place, err)
		}
	})
}
