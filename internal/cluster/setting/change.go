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
// version, whatever the clocks say. The log then refuses the earlier one's value, however late that arrives.

// ErrOvertaken means that a setting was not changed, since another change has begun.
var ErrOvertaken = errors.New("another change of the setting has begun")

const (
	// retryWithin bounds the random pause between changes that have overtaken each other.
	retryWithin = 100 * time.Millisecond
	// settleAfter is how long a reader lets a change run.
	settleAfter = time.Second
	// noChange is the value of a claim that only shuts out the earlier ones.
	noChange = "none"
)

func (e Entry) isClaim() bool { return e.Version < 0 }

// rank is the version that an entry has, or claims.
func (e Entry) rank() int64 { return max(e.Version, -e.Version) }

// Set replaces the value.
func Set(ctx context.Context, log Log, value string) error {
	return Change(ctx, log, func(read State) error { return Replace(ctx, log, read, value) })
}

// Change gives the state to an attempt, and does so again for as long as that is overtaken.
func Change(ctx context.Context, log Log, attempt func(State) error) error {
	return Retry(ctx, func() error {
		state, err := Get(ctx, log)
		if err != nil {
			return err
		}
		return attempt(state)
	})
}

// Retry is Change for an attempt that reads the state itself.
func Retry(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if !errors.Is(err, ErrOvertaken) {
			return err
		}
		if ended := pause(ctx); ended != nil {
			return errors.Join(err, ended)
		}
	}
}

func pause(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(mathrand.N(retryWithin)):
		return nil
	}
}

// Replace sets the value unless a change has begun since a state was read.
func Replace(ctx context.Context, log Log, read State, value string) error {
	version, err := Claim(ctx, log, read)
	if err != nil {
		return err
	}
	return log.Add(ctx, Entry{version, value})
}

// Claim is the first half of Replace, and returns the version to add the value with.
func Claim(ctx context.Context, log Log, read State) (version int64, err error) {
	// The time of day keeps versions rising where a loss has taken entries. Retention also counts the time from it.
	version = max(read.Claimed+1, time.Now().UnixNano())
	claim := Entry{-version, rand.Text()}
	if err := log.Add(ctx, claim); err != nil {
		return 0, err
	}
	entries, err := log.Read(ctx)
	if err == nil && slices.ContainsFunc(entries, func(e Entry) bool { return e != claim && e.rank() > read.Claimed }) {
		err = ErrOvertaken
	}
	return version, err
}

// Offer leaves a claim open, unless there is one, so that the next Settle changes Claimed.
// It takes no time of day, since no change may follow, and a wrong clock would raise every later version.
func Offer(ctx context.Context, log Log) error {
	state, err := Get(ctx, log)
	if err != nil || state.Changing {
		return err
	}
	return log.Add(ctx, Entry{-(state.Claimed + 1), "offer"})
}

// Settle returns a state that no earlier claim can alter. It shuts out a change that does not end in a moment.
func Settle(ctx context.Context, log Log) (State, error) {
	state, err := Get(ctx, log)
	for began := time.Now(); err == nil && state.Changing && time.Since(began) < settleAfter; {
		if err = pause(ctx); err == nil {
			state, err = Get(ctx, log)
		}
	}
	if err != nil || !state.Changing {
		return state, err
	}
	if err := Pass(ctx, log, state.Claimed+1); err != nil {
		return state, err
	}
	return Get(ctx, log)
}

// Overtake is Settle, and also shuts out each change that has only read the state so far.
func Overtake(ctx context.Context, log Log) (State, error) {
	state, err := Get(ctx, log)
	if err == nil {
		err = Pass(ctx, log, state.Claimed+1)
	}
	if err != nil {
		return state, err
	}
	return Settle(ctx, log)
}

// Pass claims a version for no change. That shuts out the earlier claims, and later ones are greater.
func Pass(ctx context.Context, log Log, version int64) error {
	return log.Add(ctx, Entry{-version, noChange})
}
