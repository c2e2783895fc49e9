package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var (
	corrected  = keys.Meter("14", "1")
	errNoReply = errors.New("the reply is lost")
)

// onCorrection has h answer the first call that brings points to feeder 14. Any other waits for that.
func (f *fake) onCorrection(h handler) {
	var once sync.Once
	f.on(protocol.MethodWrite, func(c call) (frames [][]byte, err error) {
		for _, piece := range routetest.Decode[protocol.WriteRequest](c.request).Pieces {
			if piece.Kind == whereabouts.Points && !piece.Asks && batch.Batch(piece.Batch).Within(keys.Feeders("14", "14")) {
				once.Do(func() { frames, err = h(c) })
			}
		}
		if frames != nil || err != nil {
			return frames, err
		}
		return f.honest(c)
	})
}

func (f *fake) wantStored(t *testing.T, want string) {
	t.Helper()
	var got []string
	for _, row := range f.Rows() {
		got = append(got, fmt.Sprintf("%s/%s=%v", row.Feeder, row.Meter, row.Value))
	}
	if strings.Join(got, " ") != want {
		t.Errorf("%q are stored, want %s", got, want)
	}
}

// startCorrections returns a batch that corrects meters 1 and 2, and has points with feeders in their range and in another.
func startCorrections(t *testing.T) (*fake, *client.Client, *client.Batch) {
	f, c := start(t, 5)
	f.Split(keys.Feeders("14", "14").Start)
	f.put("14", "1", "kw", 0, 1)
	f.put("14", "2", "kw", 0, 1)
	f.put("14", "3", "kw", 0, 1)
	var b client.Batch
	for i, feeder := range []string{"", "", "14", "9"} {
		must(t, b.Add(client.Point{Feeder: feeder, Meter: fmt.Sprint(i + 1), Channel: "kw", Time: newYear.UnixNano(), Value: float64(i + 11)}))
	}
	return f, c, &b
}

func TestACorrectionThatADeleteOvertakesIsPlacedAgain(t *testing.T) {
	const onNoFeeder = "/1=11 9/4=14 14/2=12 14/3=13"
	for name, test := range map[string]struct {
		meanwhile func(*fake, call)
		reply     error
		want      string
	}{
		"deleted":         {func(f *fake, _ call) { f.Delete(corrected) }, nil, onNoFeeder},
		"after no answer": {func(f *fake, _ call) { f.Delete(corrected) }, errNoReply, onNoFeeder},
		"filed anew":      {func(f *fake, _ call) { f.Delete(corrected); f.put("15", "1", "kw", 0, 3) }, nil, "9/4=14 14/2=12 14/3=13 15/1=11"},
		"with its feeder": {func(f *fake, _ call) { f.Delete(keys.Feeders("14", "14")) }, nil, "/1=11 /2=12 9/4=14 14/3=13"},
		"another meter":   {func(f *fake, _ call) { f.Delete(keys.Meter("14", "7")) }, nil, "9/4=14 14/1=11 14/2=12 14/3=13"},
		"saved before":    {func(f *fake, c call) { _, _ = f.honest(c); f.Delete(corrected) }, errNoReply, "9/4=14 14/2=12 14/3=13"},
	} {
		t.Run(name, func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f, c, b := startCorrections(t)
				f.onCorrection(func(c call) ([][]byte, error) {
					c.node = 0 // the leader
					test.meanwhile(f, c)
					return nil, test.reply
				})
				must(t, c.WriteBatch(t.Context(), b))
				f.wantStored(t, test.want)
				for value := 11.0; value <= 14; value++ {
					if f.Saves(value) != 1 || b.Saved() != 4 {
						t.Errorf("%v was saved %d times, and %d points are counted", value, f.Saves(value), b.Saved())
					}
				}
			})
		})
	}
}

// Its caller must not have to send the saved ones again, over whatever has come since.
func TestAWriteThatTurnsAmbiguousHalfWaySavesAllItsOtherPointsOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c, b := startCorrections(t)
		f.onCorrection(func(call) ([][]byte, error) {
			f.Delete(corrected)
			f.put("15", "1", "kw", 0, 3)
			f.put("16", "1", "kw", 0, 4)
			return nil, nil
		})
		err := c.WriteBatch(t.Context(), b)
		wantError(t, err, client.ErrUnknown, client.ErrInvalid)
		if ambiguous, ok := errors.AsType[*client.AmbiguousError](err); !ok || len(ambiguous.Feeders) != 1 || f.Saves(14) != 1 {
			t.Errorf("a point was saved %d times, and the write ended with %v", f.Saves(14), err)
		}
		f.wantStored(t, "9/4=14 14/2=12 14/3=13 15/1=3 16/1=4")
	})
}

// The client has heard of the delete by the time that it sends the point, so the range would take it.
func TestACorrectionIsPlacedAgainIfADeleteFollowsItsLookUp(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.put("14", "1", "kw", 0, 1)
		remove := sync.OnceFunc(func() { f.Delete(corrected) })
		f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
			remove() // as a new client asks for the range's index
			return f.honest(c)
		})
		must(t, c.Write(t.Context(), correction))
		f.wantStored(t, "/1=2")
	})
}

func TestAWriteThatIsSavedInPartIsNotRefusedWhenPlacedAgain(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c, b := startCorrections(t)
		f.onCorrection(func(call) ([][]byte, error) {
			f.Delete(corrected)
			f.put("15", "1", "kw", 0, 3)
			f.put("16", "1", "kw", 0, 4)
			return nil, nil
		})
		if err := c.WriteBatch(t.Context(), b); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) {
			t.Errorf("the write ended with %v", err)
		}
	})
}

// Time is counted in points read, and a delete of other keys comes twice in the time that the whole batch takes to look up.
func TestFrequentDeletesStarveNoLargeBatchOfCorrections(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		const many = 60_000
		var points []client.Point
		times, values := make([]int64, many), make([]float64, many)
		for i := range many {
			times[i], values[i] = minute(i).UnixNano(), 1
			points = append(points, client.Point{Meter: "1", Channel: "kw", Time: times[i], Value: 2})
		}
		f.Load(keys.Series{Feeder: "14", Meter: "1", Channel: "kw"}, times, values)
		ctx, giveUp := context.WithTimeout(t.Context(), 10*time.Minute)
		defer giveUp()
		var mu sync.Mutex
		var last keys.Span
		read, deletes := 0, 0
		f.handle(func(c call) ([][]byte, error) {
			mu.Lock()
			defer mu.Unlock()
			switch c.method {
			case protocol.MethodWrite:
				last = keys.Span{}
			case protocol.MethodScan:
				// A hedged scan counts once.
				if span := routetest.Decode[protocol.ScanRequest](c.request).Selection.Span; corrected.Covers(span) && span != last {
					last, read = span, read+int((span.End.Time-span.Start.Time)/int64(time.Minute))
				}
			}
			if read >= many/2 {
				f.Delete(keys.Meter("14", "7"))
				if read, deletes = 0, deletes+1; deletes == 50 {
					giveUp()
				}
			}
			return f.honest(c)
		})
		if must(t, c.Write(ctx, points)); f.Saves(2) != many {
			t.Errorf("%d points were saved", f.Saves(2))
		}
	})
}

// manyCorrections stores an hour of 500 meters on feeder 14, and returns corrections of it all.
func (f *fake) manyCorrections() (points []client.Point) {
	for meter := range 500 {
		name := keys.Series{Feeder: "14", Meter: fmt.Sprint(meter), Channel: "kw"}
		times := make([]int64, 60)
		for i := range times {
			times[i] = minute(i).UnixNano()
			points = append(points, client.Point{Meter: name.Meter, Channel: "kw", Time: times[i], Value: 2})
		}
		f.Load(name, times, make([]float64, len(times)))
	}
	return points
}

func TestCorrectionsGoInWholePiecesUntilDeletesKeepTurningThemBack(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for deletes, want := range []int{1, 1, 5, 5} {
			f, c := start(t, 5)
			points := f.manyCorrections()
			var mu sync.Mutex
			rounds, checked := map[[2]uint64]bool{}, map[whereabouts.Stamp]bool{}
			f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
				mu.Lock()
				defer mu.Unlock()
				request := routetest.Decode[protocol.WriteRequest](c.request)
				for _, piece := range request.Pieces {
					if piece.Kind != whereabouts.Points || piece.Asks {
						continue
					}
					if !checked[piece.Since] && len(checked) < deletes {
						f.Delete(keys.Meter("14", "other"))
					}
					rounds[[2]uint64{request.Writer, request.Sequence}], checked[piece.Since] = true, true
				}
				return f.honest(c)
			})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			must(t, c.Write(ctx, points))
			cancel()
			mu.Lock()
			if len(rounds) != want || f.Saves(2) != len(points) {
				t.Errorf("with %d deletes, %d points were saved in %d rounds, want %d in %d", deletes, f.Saves(2), len(rounds), len(points), want)
			}
			mu.Unlock()
		}
	})
}

// Otherwise each piece of a large write would read the whole feeder.
func TestALookUpScansAFeederOnlyFromItsFirstMeterToItsLast(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		var readings []client.Reading
		for meter := 100; meter < 300; meter++ {
			f.put("14", fmt.Sprint(meter), "kw", 0, 1)
			readings = append(readings, client.Reading{Meter: fmt.Sprint(meter), Channel: "kw", Time: newYear.UnixNano()})
		}
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if span := scan.Selection.Span; span.Overlaps(keys.Meter("14", "149")) || span.Overlaps(keys.Meter("14", "250")) {
				t.Errorf("%v was scanned", span)
			}
		})
		holders, err := c.FeedersOf(t.Context(), readings[50:150])
		if must(t, err); len(holders) != 100 {
			t.Errorf("%d readings were found", len(holders))
		}
	})
}

func TestCorrectionsGoOnInSmallPiecesOnceADeleteHasTakenOne(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		points := f.manyCorrections()
		var mu sync.Mutex
		rounds := map[[2]uint64]bool{}
		f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
			mu.Lock()
			defer mu.Unlock()
			request := routetest.Decode[protocol.WriteRequest](c.request)
			if piece := request.Pieces[0]; piece.Kind == whereabouts.Points && !piece.Asks {
				if len(rounds) == 0 {
					f.Delete(keys.Meter("14", "7"))
				}
				rounds[[2]uint64{request.Writer, request.Sequence}] = true
			}
			return f.honest(c)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		must(t, c.Write(ctx, points))
		mu.Lock()
		defer mu.Unlock()
		// Each such delete would otherwise withdraw them all again.
		if len(rounds) < 5 || f.Saves(2) != len(points) {
			t.Errorf("%d of %d points were saved in %d rounds", f.Saves(2), len(points), len(rounds))
		}
	})
}
