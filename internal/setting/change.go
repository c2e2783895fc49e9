package setting

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"time"
)

// A change first claims its version, by an entry with that version negated, and goes on only if it then finds
// no other claim or change that it did not know of. So every change that begins later takes a greater
// version, whatever the clocks say, and one that was given up can arrive when it likes.

// ErrOvertaken means that a setting was not changed, since another change has begun.
var ErrOvertaken = errors.New("another change of the setting has begun")

// retryWithin bounds the random pause between changes that have overtaken each other.
const retryWithin = 100 * time.Millisecond

func (e Entry) isClaim() bool { return e.Version < 0 }

// rank is the version that an entry has, or claims.
func (e Entry) rank() int64 { return max(e.Version, -e.Version) }

// Set replaces the value.
func Set(ctx context.Context, log Log, value string) error {
	for {
		state, err := Get(ctx, log)
		if err == nil {
			err = Replace(ctx, log, state, value)
		}
		if !errors.Is(err, ErrOvertaken) {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		case <-time.After(mathrand.N(retryWithin)):
		}
	}
}

// Replace sets the value unless a change has begun since a state was read.
func Replace(ctx context.Context, log Log, read State, value string) error {
	// The time of day keeps versions rising where a loss has taken entries. Retention also counts the time from it.
	version := max(read.Claimed+1, time.Now().UnixNano())
	claim := Entry{-version, rand.Text()}
	if err := log.Add(ctx, claim); err != nil {
		return err
	}
	entries, err := log.Read(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(entries, func(e Entry) bool { return e != claim && e.rank() > read.Claimed }) {
		return ErrOvertaken
	}
	return log.Add(ctx, Entry{version, value})
}
