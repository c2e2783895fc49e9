package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

func (r *rig) delete(d Deletion) {
	r.store.Delete(r.next(), d)
	r.model.delete([]Deletion{d})
}

func (r *rig) filesHold(series string) bool {
	return slices.ContainsFunc(r.segments(), func(name string) bool {
		content, err := vfs.ReadFile(r.disk, name)
		must(r, err)
		return bytes.Contains(content, []byte(series))
	})
}

func wholeMeter(meter string) Deletion { return Deletion{Selection: keys.All(keys.Meter("1", meter))} }

func TestADeletedMeterLeavesAnswersAtOnceAndThenEveryFile(t *testing.T) {
	r, _ := twins(t, Options{ShareAfter: 1})
	gone := seriesKey(1, 49, "kw")
	r.write(at(gone, epoch+hour, 1))
	expectAll(t, r.store, r.model) // which makes an excerpt
	r.store.Split(r.next(), keys.First(gone), 2)
	settle(t, r.engine)
	left := r.store
	r.store = r.engine.Store(2)
	r.write(at(gone, epoch+2*hour, 2))
	r.delete(wholeMeter("49"))
	expectAll(t, r.store, r.model)
	if r.store.Status().Purging != r.index || r.engine.TaintedFiles() == 0 {
		t.Errorf("nothing is said to be left: %+v", r.store.Status())
	}
	if unknown := r.store.Unregistered(encode([]point{at(gone, epoch, 3)})); len(unknown) != 1 {
		t.Error("the meter still counts as registered")
	}
	settle(t, r.engine)
	if r.store.Status().Purging != 0 || r.engine.TaintedFiles() > 0 || r.filesHold(gone) {
		t.Errorf("its bytes are left: %+v", r.store.Status())
	}
	r.write(at(gone, epoch, 3))
	expectAll(t, r.store, r.model)
	expectAll(t, left, r.model)
}

func TestDeletedPointsLeaveStoredHoursAndListings(t *testing.T) {
	r := newRig(t, Options{})
	for meter := range 3 {
		points := readings(seriesKey(1, meter, "kw"), epoch-300*hour, epoch-250*hour, 10*second)
		for i := range points {
			points[i].bits = math.Float64bits(float64(i % 97))
		}
		r.write(append(points, at(points[0].key.Series, epoch, 0))...)
	}
	r.flush()
	r.delete(wholeMeter("2"))
	r.delete(Deletion{Selection: keys.Selection{Span: keys.Everything, From: epoch - 280*hour + 1, To: epoch - 260*hour - minute}})
	for range 2 {
		for _, spec := range []*digest.Spec{utcSpec(digest.Summaries, 3600), utcSpec(4, 0), utcSpec(5, 0)} {
			sel := keys.All(keys.Everything)
			if got, want := digested(t, r.store, sel, spec), modelDigest(r.model.selected(sel), spec); !slices.Equal(got, want) {
				t.Fatalf("%+v:\n got %.40q\nwant %.40q", spec, got, want)
			}
		}
		settle(t, r.engine)
	}
}

func TestRetentionDropsWholeFilesAndSeldomRewritesOne(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 2, epoch-2400*hour, epoch, hour)...)
	r.flush()
	before, written := len(r.segments()), r.engine.files.lastNumber.Load()
	for to := epoch - 2400*hour; to < epoch-1200*hour; to += 6 * hour {
		r.delete(Deletion{Selection: keys.Selection{Span: keys.Everything, From: keys.MinTime, To: to}, Lazy: true})
		settle(t, r.engine)
		expectAll(t, r.store, r.model)
	}
	rewrites := r.engine.files.lastNumber.Load() - written
	if gone := before - len(r.segments()); gone < 3 || rewrites > 40 || len(r.store.view.Load().deletions) > 1 {
		t.Errorf("200 steps dropped %d files and rewrote %d", gone, rewrites)
	}
}

func TestAHoleIsNotFilledFromTheWrongSideOfADeletion(t *testing.T) {
	r, peer := twins(t, Options{})
	r.delete(wholeMeter("7"))
	settle(t, r.engine)
	for _, keeper := range []*rig{r, peer} {
		must(t, keeper.disk.Corrupt(keeper.segments()[0], keeper.engine.DiskBytes()-1))
	}
	_, sound := twins(t, Options{})
	r.crash()
	if err := copyHole(r.store, r.store.Status().Holes[0], sound.engine, math.MaxInt); !errors.Is(err, ErrNotCovered) {
		t.Errorf("a keeper that has not applied a retired deletion gave %v", err)
	}
	sound.delete(wholeMeter("7"))
	r.repairFrom(sound)
	peer.crash()
	if err := copyHole(peer.store, peer.store.Status().Holes[0], sound.engine, math.MaxInt); !errors.Is(err, ErrHole) {
		t.Errorf("a keeper that is a deletion ahead gave %v", err)
	}
}

func TestAFileThatIsTakenBackBringsNoDeletedPointBack(t *testing.T) {
	r, _ := twins(t, Options{})
	r.failOn(vfs.OpOpen, segmentSuffix, syscall.EIO)
	r.crash()
	r.delete(wholeMeter("7"))
	settle(t, r.engine)
	r.disk.SetHook(nil)
	r.expectWhole()
}

func TestDeletedBytesGoThoughTheManifestFoundNoRoomAfterTheirRewrite(t *testing.T) {
	r := newRig(t, Options{})
	gone := seriesKey(1, 1, "kw")
	r.write(at(seriesKey(1, 0, "kw"), epoch, 1), at(gone, epoch, 2), at(seriesKey(1, 2, "kw"), epoch, 3))
	r.store.Checkpoint(r.index)
	settle(t, r.engine)
	r.delete(wholeMeter("1"))
	// As in a node, flushes happen only when they are asked for.
	flushIfWoken := func() {
		for len(r.engine.Wake()) > 0 {
			<-r.engine.Wake()
			for more := true; more; {
				var err error
				more, err = r.engine.Flush()
				must(r, err)
			}
		}
	}
	flushIfWoken()
	r.disk.SetHook(func(op vfs.Op, name string) error {
		if op.Mutates() && strings.Contains(name, "manifest") {
			return syscall.ENOSPC
		}
		return nil
	})
	var err error
	for more := true; more && err == nil; {
		more, err = r.engine.Compact()
	}
	if r.disk.SetHook(nil); !vfs.Shortage(err) {
		t.Fatalf("the rewrite ended with %v", err)
	}
	if flushIfWoken(); r.engine.HasRemnants() {
		t.Error("the old file is still there")
	}
}
