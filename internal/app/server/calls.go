package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// handle answers the calls that the intake leaves.
func (s *server) handle(ctx context.Context, method uint8, request []byte, reply *transport.Reply) error {
	if method == protocol.MethodHolders {
		return s.holders(ctx, request, reply)
	}
	if method == protocol.MethodTags {
		return s.tellTags(ctx, reply)
	}
	if method == protocol.MethodBackup || method == protocol.MethodRestore {
		return s.doBackupTask(ctx, method, request, reply)
	}
	if s.upgrade.Load() != nil {
		return errUpgrading
	}
	r := s.current.Load()
	if r == nil && method == protocol.MethodPurge {
		return finish(reply, &protocol.PurgeReply{Name: s.Name, Remnants: []string{"a disk that has failed; wipe it, and stop the node"}})
	}
	if r == nil && method == protocol.MethodShutdown {
		return s.shutDownWithoutDisk(request, reply)
	}
	if r == nil || !r.calls.TryRLock() {
		return errStopped
	}
	defer r.calls.RUnlock()
	answer, err := r.control(ctx, method, request)
	if err != nil {
		return err
	}
	return finish(reply, answer)
}

func finish(reply *transport.Reply, answer msgp.Marshaler) error {
	encoded, err := answer.MarshalMsg(nil)
	if err != nil {
		return err
	}
	return reply.Finish(encoded)
}

// control answers the calls that move no points.
func (r *runner) control(ctx context.Context, method uint8, data []byte) (msgp.Marshaler, error) {
	n := r.node
	var request msgp.Unmarshaler
	var run func(now time.Duration, deliver func(msgp.Marshaler))
	switch method {
	case protocol.MethodHello:
		run = func(_ time.Duration, deliver func(msgp.Marshaler)) {
			deliver(&protocol.HelloReply{Node: n.Self, Settings: n.Settings(), Version: r.Version, Unjoined: n.Unjoined(), Time: time.Now().UnixNano()})
		}
	case protocol.MethodStatus:
		run = func(_ time.Duration, deliver func(msgp.Marshaler)) { deliver(new(n.Status())) }
	case protocol.MethodInspect:
		inspect := new(protocol.InspectRequest)
		request, run = inspect, func(_ time.Duration, deliver func(msgp.Marshaler)) { deliver(new(n.Inspect(inspect))) }
	case protocol.MethodLeave:
		return r.leave(ctx, data)
	case protocol.MethodInit:
		found := new(protocol.InitRequest)
		request, run = found, func(now time.Duration, deliver func(msgp.Marshaler)) {
			n.Init(now, *found, func(outcome protocol.Fault) { deliver(&outcome) })
		}
	case protocol.MethodForget:
		forget := new(protocol.ForgetRequest)
		request, run = forget, func(now time.Duration, deliver func(msgp.Marshaler)) {
			n.Forget(now, forget)
			deliver(new(protocol.Fault))
		}
	case protocol.MethodRoster:
		roster := new(protocol.RosterRequest)
		request, run = roster, func(_ time.Duration, deliver func(msgp.Marshaler)) {
			reply := n.Roster(roster)
			reply.Upgrade.OlderClients = r.port.OlderClients()
			if reply.Condition.Version = r.Version; roster.Settings {
				reply.Settings, reply.Retention = r.gateway.SettingsRead(), n.Seats.LatestRetention()
			}
			deliver(&reply)
		}
	case protocol.MethodResent:
		resent := new(protocol.ResentRequest)
		request, run = resent, func(now time.Duration, deliver func(msgp.Marshaler)) {
			n.Seats.Resent(now, resent)
			deliver(new(protocol.Fault))
		}
	case protocol.MethodTicket, protocol.MethodDelete, protocol.MethodRetain, protocol.MethodMark, protocol.MethodYield, protocol.MethodJoin,
		protocol.MethodRaiseEra, protocol.MethodCloseListing, protocol.MethodCopySetting:
		return r.erase(ctx, method, data)
	case protocol.MethodSettings:
		run = func(now time.Duration, deliver func(msgp.Marshaler)) {
			n.Seats.TellSettings(now, func(reply protocol.SettingsReply) { deliver(&reply) })
		}
	case protocol.MethodUpgrade:
		raise := new(protocol.UpgradeRequest)
		request, run = raise, func(_ time.Duration, deliver func(msgp.Marshaler)) { deliver(new(n.FinishUpgrade(raise))) }
	case protocol.MethodShutdown:
		step := new(protocol.ShutdownRequest)
		request, run = step, func(now time.Duration, deliver func(msgp.Marshaler)) { deliver(r.shutDown(now, step)) }
	case protocol.MethodPurge:
		return r.purge(ctx)
	case protocol.MethodAside:
		return r.aside(ctx, data)
	case protocol.MethodScrap:
		scrap := new(protocol.ScrapRequest)
		request, run = scrap, func(now time.Duration, deliver func(msgp.Marshaler)) { deliver(new(n.Seats.Scrap(now, scrap))) }
	default:
		return nil, fmt.Errorf("unknown call %d; upgrade this node", method)
	}
	if request != nil {
		if _, err := request.UnmarshalMsg(data); err != nil {
			return nil, err
		}
	}
	return await(ctx, r, run)
}

func (r *runner) leave(ctx context.Context, data []byte) (*protocol.LeaveReply, error) {
	request := new(protocol.LeaveRequest)
	if _, err := request.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	reply, err := ask(ctx, r, func() protocol.LeaveReply { return r.node.AnswerLeave(request) })
	// A disk that takes nothing must not keep its node from leaving.
	if saveErr := r.node.SaveDrain(); err == nil && request.Cancel {
		err = saveErr
	}
	return &reply, err
}
