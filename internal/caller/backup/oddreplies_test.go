package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
	"meterline/internal/storage/objects"
)

var everyOddity = flag.Bool("every-oddity", false, "spoil each request to S3 in every way, and not in a few that the seed picks")

func failWith(status int, code string) oddity { return func(c *call) { c.fail(status, code) } }

func pageWith(status int) oddity {
	return func(c *call) { c.status, c.body = status, []byte("<html><body>Back in a moment</body></html>") }
}

// oddities are by the verb that they suit, or by none for all.
var oddities = map[string]map[string]oddity{
	"": {
		"a page":         pageWith(200),
		"a page of 403":  pageWith(403),
		"a page of 404":  pageWith(404),
		"nothing":        func(*call) {},
		"an error's 200": failWith(200, "InternalError"),
		"NoSuchKey":      failWith(404, "NoSuchKey"),
		"SlowDown":       failWith(503, "SlowDown"),
		"done, then 504": func(c *call) { c.serve(); c.fail(504, "GatewayTimeout") },
		"done, no reply": func(c *call) { c.serve(); c.status, c.hangUp = 0, true },
		"an empty bucket": func(c *call) {
			c.mockS3 = &mockS3{objects: map[string][]byte{}}
			c.serve()
		},
	},
	"LIST": {
		"another bucket's": func(c *call) { c.list("another", c.key, nil) },
		"another prefix's": func(c *call) { c.list("bucket", "other/", nil) },
		"another's names":  func(c *call) { c.list("bucket", "", []string{"other/99999999-00000000.finished"}) },
		"cut":              func(c *call) { c.serve(); c.body = c.body[:len(c.body)/2] },
		"the first page":   func(c *call) { c.token = ""; c.serve() },
		"in a circle": func(c *call) {
			c.body = []byte("<ListBucketResult><Name>bucket</Name><IsTruncated>true</IsTruncated><NextContinuationToken>0</NextContinuationToken></ListBucketResult>")
		},
		withoutFirst: func(c *call) { names := c.names(); c.list("bucket", c.key, names[min(1, len(names)):]) },
		withoutLast:  func(c *call) { names := c.names(); c.list("bucket", c.key, names[:max(len(names)-1, 0)]) },
	},
	http.MethodGet: {
		"cut":          func(c *call) { c.serve(); c.body, c.hangUp = c.body[:len(c.body)/2], true },
		"a part":       func(c *call) { c.serve(); c.status, c.body = 206, c.body[:len(c.body)/2] },
		"a byte wrong": func(c *call) { c.serve(); c.body[len(c.body)/2] ^= 1 },
		"too long":     func(c *call) { c.header.Set("Content-Length", "9999999999"); c.hangUp = true },
		"cold":         failWith(403, "InvalidObjectState"),
		"another's":    func(c *call) { c.key = slices.Min(slices.Collect(maps.Keys(c.objects))); c.serve() },
	},
	http.MethodPut:    {"full": failWith(507, "InsufficientStorage")},
	http.MethodDelete: {"not done": func(c *call) { c.status = 204 }},
}

// Nothing tells these from the truth if they last, so they come only once.
const withoutFirst, withoutLast = "without its first name", "without its last name"

// s3History is a place with three backups, of which only the first has an erased meter, and an attempt that is unfinished.
type s3History struct {
	stored map[string][]byte
	// points are by the number of the backup. The fifth is yet to be made.
	points map[int]model
}

var twoParts = []keys.Key{allPoints.Start, keys.First(seriesOf(4))}

func pointsOfDay(day int) model {
	live := model{}
	if live.report(6, 0, int64(10*day)); day == 1 {
		live.put(seriesOf(9), start, 1)
	}
	return live
}

func newS3History(t *testing.T) s3History {
	s, h := newMockS3(t, nil), s3History{points: map[int]model{5: pointsOfDay(5)}}
	a := s.open(t, time.Minute)
	for day := 1; day <= 3; day++ {
		h.points[day] = pointsOfDay(day)
		backUp(t, a, h.points[day], twoParts...)
	}
	_, _, err := attempt(t.Context(), a, &Worker{Points: pointsOfDay(4)}, twoParts...)
	check(t, err)
	h.stored = s.stored()
	return h
}

// command is what a user runs on an s3History.
type command struct {
	run func(context.Context, *Archive) error
	// spares are the backups that must restore however it ends, and leaves those that are all there is if it succeeds.
	spares, leaves []int
}

// runTasks is a crew that does not try again.
func runTasks(ctx context.Context, points Points, task Task, parts []Part) error {
	for i := range parts {
		task.Part = parts[i]
		result, err := (&Worker{Points: points}).Do(ctx, task)
		if err != nil {
			return err
		} else if task.Action == Copy {
			parts[i] = result.Part
		}
	}
	return nil
}

func backUpAndPrune(ctx context.Context, a *Archive, cluster string, points model, keep int) error {
	m := &Manifest{Cluster: cluster}
	base, err := a.Begin(ctx, m, twoParts)
	if err == nil {
		err = runTasks(ctx, points, Task{Action: Copy, Place: a.Place, Backup: m.ID, Base: base, Resumes: m.Resumes}, m.Parts)
	}
	if err == nil {
		err = a.Finish(ctx, m)
	}
	if err == nil {
		err = a.Prune(ctx, m.ID, keep)
	}
	return err
}

// errWrong is a command's claim that is false.
var errWrong = errors.New("wrong")

var commands = map[string]command{
	"backup": {spares: []int{3}, leaves: []int{3, 5}, run: func(ctx context.Context, a *Archive) error {
		return backUpAndPrune(ctx, a, "c", pointsOfDay(5), 2)
	}},
	"stranger": {spares: []int{1, 2, 3}, run: func(ctx context.Context, a *Archive) error {
		switch err := backUpAndPrune(ctx, a, "another", model{}, 1); {
		case err == nil:
			return fmt.Errorf("%w: it was let in", errWrong)
		case !strings.Contains(err.Error(), "holds backups of another cluster"):
			return err
		}
		return nil
	}},
	"prune": {spares: []int{2, 3}, leaves: []int{2, 3}, run: func(ctx context.Context, a *Archive) error {
		entries, err := a.List(ctx)
		if err != nil || len(entries) == 0 {
			return errors.Join(err, errors.New("it holds no backup"))
		}
		return a.PruneWithoutAdding(ctx, LastFinished(entries), 2)
	}},
	"restore": {spares: []int{1, 2, 3}, run: func(ctx context.Context, a *Archive) error {
		m, err := a.Choose(ctx, 3)
		if err != nil {
			return err
		}
		into := model{}
		if err = runTasks(ctx, into, Task{Action: Load, Place: a.Place, Backup: m.ID}, m.Parts); err == nil && !into.equal(pointsOfDay(3)) {
			return fmt.Errorf("%w: it restored other points", errWrong)
		}
		return err
	}},
}

// spell is an oddity that begins at a request, and lasts for so many of those that it suits.
type spell struct {
	from, verb, oddity string
	length             int
}

func (s spell) spoil() func(string, *call) oddity {
	left := -1
	return func(request string, c *call) oddity {
		if request == s.from {
			left = s.length
		}
		if left <= 0 || s.verb != "" && s.verb != c.verb {
			return nil
		}
		left--
		return oddities[s.verb][s.oddity]
	}
}

// spellsFrom returns some of one reply, one that passes, and one that does not.
func spellsFrom(request string, chance *rand.Rand) (spells []spell) {
	var once, lasting []spell
	for _, verb := range []string{"", strings.Fields(request)[0]} {
		for _, name := range slices.Sorted(maps.Keys(oddities[verb])) {
			if once = append(once, spell{request, verb, name, 1}); name != withoutFirst && name != withoutLast {
				lasting = append(lasting, spell{request, verb, name, 2 + chance.IntN(12)}, spell{request, verb, name, math.MaxInt})
			}
		}
	}
	for _, all := range [][]spell{once, lasting} {
		if chance.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] }); !*everyOddity {
			all = all[:1]
		}
		spells = append(spells, all...)
	}
	return spells
}

// One odd reply changes nothing. More may fail a command, which then has removed no backup that it was to keep, and claims nothing false.
func TestNoOddReplyFromS3SpoilsABackup(t *testing.T) {
	h, chance := newS3History(t), rand.New(rand.NewPCG(1, 2))
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		calm := newMockS3(t, h.stored)
		check(t, commands[name].run(t.Context(), calm.open(t, time.Minute)))
		// Most of a run is pauses, so many go side by side.
		room := make(chan struct{}, 32)
		var runs sync.WaitGroup
		for _, request := range slices.Sorted(slices.Values(calm.requests)) {
			for _, s := range spellsFrom(request, chance) {
				room <- struct{}{}
				runs.Go(func() {
					defer func() { <-room }()
					t.Run(fmt.Sprintf("%s: %d of %s from %s", name, min(s.length, 99), s.oddity, strings.ReplaceAll(s.from, "/", ":")), func(t *testing.T) { h.try(t, commands[name], s) })
				})
			}
		}
		runs.Wait()
	}
}

func TestKnownBugAPruningIsMisledByListingsThatKeepLeavingOutABackup(t *testing.T) {
	mock := newMockS3(t, newS3History(t).stored)
	mock.setSpoil(func(_ string, c *call) oddity {
		if c.verb != "LIST" {
			return nil
		}
		return func(c *call) {
			c.list("bucket", c.key, slices.DeleteFunc(c.names(), func(name string) bool { return strings.Contains(name, "backups/00000001") }))
		}
	})
	var symptom error
	if commands["prune"].run(t.Context(), mock.open(t, time.Minute)) == nil {
		entries, err := inMemory(mock.stored()).List(t.Context())
		if check(t, err); slices.ContainsFunc(entries, func(e Entry) bool { return e.Finished && e.ID.Number() == 1 }) {
			symptom = errors.New("it has succeeded, and the first backup still passes for a finished one")
		}
	}
	knownbug.Shows(t, symptom)
}

func (h s3History) try(t *testing.T, c command, s spell) {
	mock, patience := newMockS3(t, h.stored), time.Minute
	if s.length == math.MaxInt {
		patience = time.Millisecond
	}
	mock.setSpoil(s.spoil())
	err := c.run(t.Context(), mock.open(t, patience))
	if errors.Is(err, errWrong) || err != nil && s.length == 1 {
		t.Fatal(err)
	}
	a := inMemory(mock.stored())
	entries, listErr := a.List(t.Context())
	check(t, listErr)
	var finished []int
	for _, e := range slices.Backward(entries) {
		if e.Finished {
			finished = append(finished, e.ID.Number())
			h.mustHold(t, a, e)
		}
	}
	if lost := slices.DeleteFunc(slices.Clone(c.spares), func(n int) bool { return slices.Contains(finished, n) }); len(lost) > 0 {
		t.Fatalf("it ended with %v, and numbers %v are gone", err, lost)
	}
	if err == nil && c.leaves != nil {
		if left := unneeded(t, a, entries); len(finished) != len(c.leaves) || s.length == 1 && !slices.Equal(finished, c.leaves) || len(left) > 0 {
			t.Errorf("it succeeded, and left numbers %v and the files %q", finished, left)
		}
	}
}

// mustHold reads a backup. A new one may have taken the number of the unfinished attempt, if it did not see that.
func (h s3History) mustHold(t *testing.T, a *Archive, e Entry) {
	m, err := a.Manifest(t.Context(), e)
	check(t, err)
	into, want := model{}, h.points[e.ID.Number()]
	for _, part := range m.Parts {
		task := &Task{Action: Load, Backup: m.ID, Part: part}
		check(t, (&job{Worker: &Worker{Points: into}, Task: task, ctx: t.Context(), store: a.store, folder: part.Span.folder()}).read())
	}
	if e.ID.Number() == 4 {
		want = h.points[5]
	}
	if !into.equal(want) {
		t.Errorf("number %d restores other points", e.ID.Number())
	}
}

// unneeded lists the files that no finished backup has.
func unneeded(t *testing.T, a *Archive, entries []Entry) (left []string) {
	needed := map[string]bool{}
	for _, e := range entries {
		m, err := a.Manifest(t.Context(), e)
		if check(t, err); e.Finished {
			needed[manifestName(e.ID)] = true
			for folder, index := range m.indexes() {
				check(t, a.addObjects(t.Context(), needed, folder, index))
			}
		}
	}
	for name := range a.store.(snapshot).files {
		if !needed[path.Base(name)] {
			left = append(left, name)
		}
	}
	return left
}

// snapshot reads what a mockS3 had, with none of the code that is under test.
type snapshot struct {
	objects.Store
	files map[string][]byte
}

func inMemory(files map[string][]byte) *Archive { return &Archive{store: snapshot{files: files}} }

func (s snapshot) Get(_ context.Context, name string, _ int64, check func([]byte) error) ([]byte, error) {
	return s.files["meters/"+name], check(s.files["meters/"+name])
}

func (s snapshot) List(_ context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for name, data := range s.files {
		if path.Dir(name) == "meters/"+folder {
			sizes[path.Base(name)] = int64(len(data))
		}
	}
	return sizes, nil
}

func TestPointsInColdStorageAreStoredAfresh(t *testing.T) {
	for _, suffix := range []string{pieceSuffix, indexSuffix} {
		s := newMockS3(t, nil)
		a := s.open(t, time.Minute)
		backUp(t, a, someReadings())
		cold := s.stored()
		s.setSpoil(func(_ string, c *call) oddity {
			if c.verb == http.MethodGet && cold[c.key] != nil && strings.HasSuffix(c.key, suffix) {
				return oddities[c.verb]["cold"]
			}
			return nil
		})
		if _, err := restore(t.Context(), a, 1); !errors.Is(err, objects.ErrCold) {
			t.Errorf("restoring gave %v", err)
		}
		backUp(t, a, someReadings())
		mustRestore(t, a, 2, someReadings())
	}
}

func TestABucketThatHadNoRoomForAManifestIsPruned(t *testing.T) {
	s := newMockS3(t, newS3History(t).stored)
	a := s.open(t, time.Minute)
	s.setSpoil(func(_ string, c *call) oddity {
		if c.verb == http.MethodPut && strings.HasSuffix(c.key, finishedSuffix) {
			return oddities[c.verb]["full"]
		}
		return nil
	})
	if err := commands["backup"].run(t.Context(), a); !errors.Is(err, errFull) {
		t.Errorf("the backup gave %v", err)
	}
	check(t, commands["prune"].run(t.Context(), a))
}

func TestAStrangersBeginningGivesItNoRightToThePlace(t *testing.T) {
	a := openArchive(t, t.TempDir())
	first, _ := backUp(t, a, someReadings())
	stranger := &Manifest{ID: "00000002-00000000", Cluster: "another", Parts: first.Parts}
	check(t, a.store.Put(t.Context(), Entry{ID: stranger.ID}.name(), encode(stranger)))
	check(t, commands["stranger"].run(t.Context(), a))
	backUp(t, a, someReadings())
}

func TestAPruningRemovesNoBackupOfAnotherCluster(t *testing.T) {
	a := openArchive(t, t.TempDir())
	first, _ := backUp(t, a, someReadings())
	stranger := &Manifest{ID: "00000002-00000000", Cluster: "another", Parts: first.Parts}
	check(t, a.store.Put(t.Context(), Entry{stranger.ID, true}.name(), encode(stranger)))
	if err := a.Prune(t.Context(), stranger.ID, 1); !errors.Is(err, ErrInvalid) {
		t.Errorf("pruning gave %v", err)
	}
	mustRestore(t, a, 1, someReadings())
}

func TestAPruningKeepsABackupThatItsListingLacks(t *testing.T) {
	a := openArchive(t, t.TempDir())
	backUp(t, a, someReadings())
	second, _ := backUp(t, a, model{})
	check(t, a.prune(t.Context(), []Entry{{second.ID, true}}, second.ID, 2))
	mustRestore(t, a, 1, someReadings())
}
