package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/admission"
	"meterline/internal/backup"
	"meterline/internal/flow"
	"meterline/internal/protocol"
	"meterline/internal/transport"
)

const (
	// While clients' work waits for cores, a task rests for giveWay after each workSlice.
	workSlice, giveWay = time.Millisecond, 100 * time.Millisecond
	// taskPatience lets a task ride out a failover, where a query would give up.
	taskPatience = 15 * time.Second
)

var errSuperseded = errors.New("this node was held up for so long that the task has gone to another")

// doBackupTask does a share of a backup or a restore, through a client of its own so that the gateway never waits behind it.
func (s *server) doBackupTask(ctx context.Context, method protocol.Method, request []byte, reply *transport.Reply) error {
	var task backup.Task
	if _, err := task.UnmarshalMsg(request); err != nil {
		return err
	}
	if task.Action == backup.Load && method != protocol.MethodRestore {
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
	pulse := &pulse{gate: s.gate, began: time.Now()}
	var beating sync.WaitGroup
	beating.Go(func() {
		defer cancel()
		pulse.beat(ctx, reply)
	})
	turn := s.gate.Enter(flow.Bulk)
	worker := backup.Worker{Points: c.BackupPoints(s.Advertise), Pause: pulse.pause}
	result, err := worker.Do(admission.WithTurn(ctx, turn), task)
	turn.Leave()
	cancel()
	beating.Wait()
	return reply.Finish(backup.EncodeOutcome(result, err))
}

// pulse tells a task's caller that it is running, and tells the task when to rest.
type pulse struct {
	gate  *admission.Gate
	began time.Time
	// beaten and looked count from began.
	beaten atomic.Int64
	looked time.Duration
}

// lapsed means that the caller has given up, though word of that may still be on its way.
func (p *pulse) lapsed(now time.Duration) bool {
	return now-time.Duration(p.beaten.Load()) > backup.Silence
}

func (p *pulse) beat(ctx context.Context, reply *transport.Reply) {
	for sleep(ctx, backup.Beat) && !p.lapsed(time.Since(p.began)) && reply.Send([]byte(backup.Working)) == nil {
		p.beaten.Store(int64(time.Since(p.began)))
	}
}

func (p *pulse) pause() (time.Duration, error) {
	now := time.Since(p.began)
	if now < p.looked+workSlice {
		return 0, nil
	}
	if p.looked = now; p.lapsed(now) {
		return 0, errSuperseded
	}
	for _, class := range []flow.Class{flow.Write, flow.Small, flow.Scan} {
		if p.gate.Load(class).Congested {
			p.looked += giveWay
			return giveWay, nil
		}
	}
	return 0, nil
}
