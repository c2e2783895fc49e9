package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
)

// batchPoints is large enough to hide a write's round trip, and takes some tens of MB.
const batchPoints = 1 << 18

// maxWritesAtOnce keeps several cores busy at both ends.
const maxWritesAtOnce = 4

// loader saves batches while the next is filled.
type loader struct {
	ctx    context.Context
	client *client.Client
	// batch is the caller's to fill.
	batch *client.Batch
	spare []*client.Batch
	// unordered lets it go beside the writes in flight. Otherwise it goes alone, so of two values for one key, the later in the file wins.
	unordered, lastUnordered bool
	// keysDecideAll reports whether the order of points with different keys does not matter, if they have feeders.
	keysDecideAll func() bool
	outcomes      chan outcome
	inFlight      int
	// saved and expired count points. expiry names one of the last kind.
	saved, expired int
	expiry         *client.ExpiredError
	lastSent       time.Time
	failure        error
}

type outcome struct {
	batch *client.Batch
	err   error
}

func newLoader(ctx context.Context, c *client.Client) *loader {
	return &loader{ctx: ctx, client: c, batch: &client.Batch{TrustTimes: true}, outcomes: make(chan outcome, maxWritesAtOnce), lastSent: time.Now()}
}

// send starts to save the batch, once there is room for it.
func (l *loader) send() error {
	beside := 0
	if l.unordered && l.lastUnordered {
		beside = maxWritesAtOnce - 1
	}
	if err := l.waitUntil(beside); err != nil || l.batch.Len() == 0 {
		return err
	}
	go func(batch *client.Batch) { l.outcomes <- outcome{batch, l.client.WriteBatch(l.ctx, batch)} }(l.batch)
	l.inFlight, l.lastUnordered, l.lastSent, l.batch = l.inFlight+1, l.unordered, time.Now(), &client.Batch{TrustTimes: true}
	if last := len(l.spare) - 1; last >= 0 {
		l.batch, l.spare = l.spare[last], l.spare[:last]
		l.batch.Reset()
	}
	return nil
}

// wait returns once no write is in flight.
func (l *loader) wait() error { return l.waitUntil(0) }

// waitUntil keeps a failure, as an interrupted caller may drop it.
func (l *loader) waitUntil(inFlight int) error {
	for ; l.inFlight > inFlight; l.inFlight-- {
		done := <-l.outcomes
		if expired, ok := errors.AsType[*client.ExpiredError](done.err); ok {
			l.saved, l.expired, l.expiry = l.saved+expired.Saved, l.expired+len(expired.Points), expired
			expired.Points = expired.Points[:1]
		} else if done.err == nil {
			l.saved += done.batch.Saved()
		} else if l.failure == nil || errors.Is(done.err, client.ErrUnknown) && !errors.Is(l.failure, client.ErrUnknown) {
			l.failure = done.err
		}
		l.spare = append(l.spare, done.batch)
	}
	return l.failure
}

// end waits for any write, and adds the failure of one to the cause that has ended the load.
func (l *loader) end(cause error) error {
	if failure := l.wait(); failure != nil && !errors.Is(cause, failure) {
		return errors.Join(cause, failure)
	}
	return cause
}

// tooOld is the error of a load that has saved all but the points that are older than the retention.
func (l *loader) tooOld() error {
	return fmt.Errorf("refused %s for their age, and saved %s; for one, %w", count(l.expired, "point"), count(l.saved, "point"), l.expiry)
}

// flush saves everything.
func (l *loader) flush() error {
	if err := l.send(); err != nil {
		return err
	}
	return l.wait()
}

// openInput opens the file that args name, or standard input for none or "-".
func openInput(cmd *cobra.Command, args []string) (in io.Reader, name string, done func(), err error) {
	if len(args) == 0 || args[0] == "-" {
		return cmd.InOrStdin(), "standard input", func() {}, nil
	}
	file, err := os.Open(args[0])
	return file, args[0], func() { _ = file.Close() }, err
}
