package server

import (
	"slices"
	"sync"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// Searches, scans, copies and writes have no goroutine of their own. They are asked
// about at the door, wait for the loop and for a core as jobs, and leave their replies
// in their sessions. Those that arrive together go on together, and share a write.

// classOf holds a call to the classes that its method may use.
func classOf(method uint8, asked flow.Class) (class flow.Class, taken bool) {
	switch method {
	case protocol.MethodWrite, protocol.MethodWave, protocol.MethodGather, protocol.MethodParcel:
		return flow.Write, true
	case protocol.MethodScan, protocol.MethodLookUp:
		return max(asked, flow.Small), true
	case protocol.MethodCopy:
		return flow.Bulk, true
	}
	return flow.Small, method == protocol.MethodLocate || method == protocol.MethodFollow || method == protocol.MethodPin
}

// Admit implements transport.Intake. An operator's calls are few, and must work during an overload.
func (s *server) Admit(method uint8, asked flow.Class, age time.Duration) (take bool, retryAfter time.Duration) {
	class, take := classOf(method, asked)
	r := s.current.Load()
	// A write that has been let in is finished, and its gatherer has a bound of its own. So has the crowd of those who follow.
	// A round of pinning costs little, and one node's refusal would keep moves waiting on all the others.
	if !take || r == nil || method == protocol.MethodGather || method == protocol.MethodParcel || method == protocol.MethodFollow || method == protocol.MethodPin {
		return take, 0
	}
	// While clients are being told when to come, a refusal would only add messages.
	if class != flow.Write && r.spacing.Load() && s.diskGate.Busy(class) == 0 {
		return true, 0
	}
	if retryAfter = s.gate.Busy(class, age); retryAfter == 0 && class == flow.Write {
		if retryAfter = r.writes.load(r.clock()).For(age); retryAfter > 0 {
			s.gate.Refuse(class)
		}
	} else if retryAfter == 0 {
		if retryAfter = s.diskGate.Busy(class); retryAfter > 0 {
			s.gate.Refuse(class)
		}
	}
	return true, retryAfter
}

// Take implements transport.Intake.
func (s *server) Take(calls []*transport.Reply) {
	r := s.current.Load()
	var forLoop []loopCall
	for _, reply := range calls {
		reply.Class, _ = classOf(reply.Method, reply.Class)
		if call, err := r.take(reply); err != nil {
			reply.End(err)
			reply.Flusher().Flush()
		} else if call != nil {
			forLoop = append(forLoop, call)
		}
	}
	if len(forLoop) > 0 {
		r.post(func(now time.Duration) {
			for _, call := range forLoop {
				call.begin(now)
			}
		})
	}
}

// loopCall is a call that begins on the loop.
type loopCall interface{ begin(now time.Duration) }

func (r *runner) take(reply *transport.Reply) (loopCall, error) {
	switch {
	case r == nil:
		return nil, errStopped
	case reply.Method == protocol.MethodScan || reply.Method == protocol.MethodLookUp:
		return newScan(r, reply)
	case reply.Method == protocol.MethodFollow:
		return newFollowing(r, reply)
	case reply.Method == protocol.MethodPin:
		return newPinning(r, reply)
	case reply.Method == protocol.MethodLocate:
		return newSearch(r, reply)
	case reply.Method == protocol.MethodCopy:
		r.gate.Go(reply.Class, &copying{r, reply})
	case reply.Method == protocol.MethodWave || reply.Method == protocol.MethodGather:
		r.gate.Go(reply.Class, gatherCall{r.server, reply})
	case reply.Method == protocol.MethodParcel:
		r.gate.Go(reply.Class, &parcelCall{runner: r, reply: reply})
	default:
		r.gate.Go(reply.Class, newWrite(r, reply))
	}
	return nil, nil
}

// followUps is what a turn of the loop leaves to be done once the next may begin.
type followUps struct {
	jobs []checkedJob
	// slight jobs are not worth another thread.
	slight  []admission.Job
	flushes []transport.Flusher
}

// maxSlight bounds the scans that keep a goroutine from its own work, which may be to read peers' messages.
const maxSlight = 4

// checkedJob is one whose read checks have ended.
type checkedJob struct {
	class flow.Class
	admission.Job
}

func (f *followUps) run(class flow.Class, job admission.Job) {
	f.jobs = append(f.jobs, checkedJob{class, job})
}

// answer ends a call on the loop.
func (f *followUps) answer(reply *transport.Reply, frame []byte) {
	reply.End(reply.Queue(true, frame))
	if !slices.Contains(f.flushes, reply.Flusher()) {
		f.flushes = append(f.flushes, reply.Flusher())
	}
}

func (f followUps) do(gate *admission.Gate) {
	for _, session := range f.flushes {
		session.Flush()
	}
	for _, job := range f.jobs {
		gate.Go(job.class, job.Job)
	}
	if len(f.slight) > maxSlight {
		for _, job := range f.slight {
			gate.Go(flow.Small, job)
		}
	} else if len(f.slight) > 0 {
		gate.Here(f.slight)
	}
}

// search is one hop of a client's way down the tree.
type search struct {
	runner  *runner
	reply   *transport.Reply
	request protocol.LocateRequest
}

func newSearch(r *runner, reply *transport.Reply) (*search, error) {
	s := &search{runner: r, reply: reply}
	_, err := s.request.UnmarshalMsg(reply.Request)
	return s, err
}

func (s *search) begin(time.Duration) {
	s.runner.metrics.searches.Inc()
	found := s.runner.node.Locate(&s.request)
	frame, _ := found.MarshalMsg(nil) // cannot fail: all fields are plain
	s.runner.followUps.answer(s.reply, frame)
}

// writeBacklog is a flow.Backlog for any goroutine.
type writeBacklog struct {
	mu      sync.Mutex
	backlog flow.Backlog
}

func (w *writeBacklog) load(now time.Duration) flow.Load {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.backlog.Load(now)
}

func (w *writeBacklog) begin(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backlog.Begin(bytes)
}

func (w *writeBacklog) end(now, began time.Duration, bytes int, saved bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backlog.End(now, began, bytes, saved)
}
