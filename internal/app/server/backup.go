package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/caller/backup"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// taskPatience lets a task ride out a failover, where a query would give up.
const taskPatience = 15 * time.Second

var errSuperseded = errors.New("this node was held up for so long that the task has gone to another")

// doBackupTask does a share of a backup or a restore, through a client of its own so that the gateway never waits behind it.
func (s *server) doBackupTask(ctx context.Context, method protocol.Method, request []byte, reply *transport.Reply) error {
	var task backup.Task
	if _, err := task.UnmarshalMsg(request); err != nil {
		return err
	}
	if task.Action == backup.Load && (method != protocol.MethodRestore || task.Run == 0) {
		return errors.New("only a restore may load points")
	}
	config := s.reach
	config.NoFollow, config.Patience = true, taskPatience
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithCancel(ctx)
	pulse := &pulse{began: time.Now()}
	task.Moving = func() { pulse.moved.Store(true) }
	var beating sync.WaitGroup
	beating.Go(func() {
		defer cancel()
		pulse.beat(ctx, reply)
	})
	turn := s.gate.Enter(flow.Bulk)
	background := admission.Background{Turn: turn}
	worker := backup.Worker{Points: c.BackupPoints(s.Advertise), Pause: func() (time.Duration, error) {
		switch {
		case pulse.lapsed():
			return 0, errSuperseded
		case method == protocol.MethodRestore: // it would give way to its own writes
			return 0, nil
		}
		return background.Rest(), nil
	}}
	result, err := worker.Do(admission.WithTurn(ctx, turn), task)
	turn.Leave()
	result.Lineage = s.member.Line().String()
	cancel()
	beating.Wait()
	return reply.Finish(backup.EncodeOutcome(result, err))
}

// pulse tells a task's caller that it is running.
type pulse struct {
	began time.Time
	// beaten counts from began.
	beaten atomic.Int64
	moved  atomic.Bool
}

// lapsed means that the caller has given up, though word of that may still be on its way.
func (p *pulse) lapsed() bool {
	return time.Since(p.began)-time.Duration(p.beaten.Load()) > backup.Silence
}

func (p *pulse) beat(ctx context.Context, reply *transport.Reply) {
	for sleep(ctx, backup.Beat) && !p.lapsed() && reply.Send(p.frame()) == nil {
		p.beaten.Store(int64(time.Since(p.began)))
	}
}

func (p *pulse) frame() []byte {
	if p.moved.Swap(false) {
		return []byte(backup.Moving)
	}
	return []byte(backup.Waiting)
}
