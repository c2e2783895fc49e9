package overload

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// A request is one thing that a user does, with any retries.
type request func(context.Context) error

// users make requests through one interface.
type users struct {
	*site
	reader target.Reader
	writer target.Writer
	// retries is how often a failed request is repeated at once, whatever the node said.
	retries int
	batches sync.Pool
}

func (u *users) try(ctx context.Context, once request) (err error) {
	for range 1 + u.retries {
		began := time.Now()
		err = once(ctx)
		if errors.Is(err, target.ErrTryAgain) && strings.Contains(err.Error(), "this node is busy") {
			u.refusals.add(time.Since(began))
		}
		if err == nil || errors.Is(err, errWrong) || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (u *users) query(ctx context.Context, q workload.Query) error {
	return u.try(ctx, func(ctx context.Context) error { return ask(ctx, u.reader, q, always) })
}

// readFeeder asks for five minutes of a feeder once in five times, and otherwise for a quarter hour of one of its meters.
func (u *users) readFeeder(ctx context.Context, feeder uint32) error {
	q, length := workload.Query{ID: feeder*feederSize + rand.Uint32N(feederSize)}, meters.Slot(90)
	if rand.N(5) == 0 {
		q, length = workload.Query{ID: feeder, ByFeeder: true}, 30
	}
	q.To = epoch - rand.N(meters.SlotsPerHour-length)
	q.From = q.To - length
	return u.query(ctx, q)
}

func (u *users) read(ctx context.Context) error {
	return u.readFeeder(ctx, 1+rand.Uint32N(uint32(u.Feeders)))
}

// write sends the next reading of all meters of the next feeder, or of the next group in every feeder.
func (u *users) write(ctx context.Context) error {
	batch, ok := u.batches.Get().(target.Batch)
	if !ok {
		batch = u.writer.NewBatch()
	}
	defer u.batches.Put(batch)
	batch.Reset()
	number := u.ledger.open()
	slot := epoch + meters.Slot(number/u.Feeders)
	if !u.Scattered {
		fill(batch, uint32(1+number%u.Feeders)*feederSize, feederSize, slot, slot+1)
	}
	for meter := number % u.Feeders; u.Scattered && meter < feederSize; meter += u.Feeders {
		for feeder := 1; feeder <= u.Feeders; feeder++ {
			fill(batch, uint32(feeder*feederSize+meter), 1, slot, slot+1)
		}
	}
	err := u.try(ctx, batch.Send)
	if err == nil {
		u.ledger.settle(number, workload.Required)
	} else if errors.Is(err, target.ErrRefused) {
		u.ledger.settle(number, workload.Forbidden)
	}
	return err
}

// ledger says what the read-back is owed of each batch.
type ledger struct {
	mu     sync.Mutex
	duties []workload.Duty
}

func (l *ledger) open() (number int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.duties = append(l.duties, workload.Optional)
	return len(l.duties) - 1
}

func (l *ledger) settle(number int, duty workload.Duty) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.duties[number] = duty
}
