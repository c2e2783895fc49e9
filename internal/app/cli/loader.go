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

// loader saves one batch while the next is filled. Only one write is in flight,
// so of two values for one key, the later in the file wins.
type loader struct {
	ctx    context.Context
	client *client.Client
	// batch is the caller's to fill; the other one may be in flight.
	batch, other *client.Batch
	outcome      chan error
	// inFlight, saved and expired count points. expiry names one of the last kind.
	inFlight, saved, expired int
	expiry                   *client.ExpiredError
	lastSent                 time.Time
	failure                  error
}

func newLoader(ctx context.Context, c *client.Client) *loader {
	return &loader{ctx: ctx, client: c, batch: &client.Batch{TrustTimes: true}, other: &client.Batch{TrustTimes: true}, outcome: make(chan error, 1), lastSent: time.Now()}
}

// send starts to save the batch, once the one before it is saved.
func (l *loader) send() error {
	if err := l.wait(); err != nil || l.batch.Len() == 0 {
		return err
	}
	l.batch, l.other, l.inFlight = l.other, l.batch, l.batch.Len()
	l.batch.Reset()
	l.lastSent = time.Now()
	go func(batch *client.Batch) { l.outcome <- l.client.WriteBatch(l.ctx, batch) }(l.other)
	return nil
}

// wait returns once no write is in flight. It keeps a failure, as an interrupted caller may drop it.
func (l *loader) wait() error {
	if l.inFlight > 0 {
		err := <-l.outcome
		if expired, ok := errors.AsType[*client.ExpiredError](err); ok {
			l.saved, l.expired, l.expiry, err = l.saved+expired.Saved, l.expired+len(expired.Points), expired, nil
			expired.Points = expired.Points[:1]
		} else if err == nil {
			l.saved += l.other.Saved()
		}
		l.inFlight, l.failure = 0, err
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
