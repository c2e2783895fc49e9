package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/format"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// caller is whoever made a request or a connection.
type caller struct {
	*grant
	addr  string
	guard *Guard
}

// Validity implements transport.Revocable.
func (c caller) Validity() context.Context { return c.valid }

// QuotaName is what a node counts a caller's use by. A token has one. Nodes and gateways act for many, and each of their machines has its own.
func QuotaName(by transport.Access) (name string, actsForMany bool) {
	c, known := by.(caller)
	if !known {
		return "", false
	} else if c.Right != Peer && c.Right != Gateway {
		return c.name, false
	}
	host, _, _ := net.SplitHostPort(c.addr) // it is a connection's
	return c.name + " " + host, true
}

// AdminAct is the one door for all that needs the admin right. It fails unless
// the caller has that, and logs the act before it is carried out.
func AdminAct(by transport.Access, act, detail string) error {
	c, known := by.(caller)
	if !known {
		return errors.New("the caller is not known")
	}
	if err := c.check(Admin); err != nil {
		return err
	}
	// Going straight to the handler keeps the line at every log level.
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "admin act", 0)
	line.Add("act", act, "token", c.name, "from", c.addr, "detail", detail[:min(len(detail), maxDetailBytes)])
	_ = c.guard.logger().Handler().Handle(context.Background(), line) // a full log must not lock the admin out
	return nil
}

const maxDetailBytes = 1024

// adminActs names the calls that need the admin right. A test holds it to MayCall.
var adminActs = map[protocol.Method]string{
	protocol.MethodInit:         "init",
	protocol.MethodLeave:        "leave",
	protocol.MethodForget:       "forget",
	protocol.MethodResent:       "resent",
	protocol.MethodTicket:       "prepare-delete",
	protocol.MethodCloseListing: "prepare-delete",
	protocol.MethodDelete:       "delete",
	protocol.MethodRetain:       "retention",
	protocol.MethodCopySetting:  "setting",
	protocol.MethodPurge:        "purge",
	protocol.MethodBackup:       "backup",
	protocol.MethodRestore:      "restore",
	protocol.MethodAside:        "aside",
	protocol.MethodScrap:        "scrap",
	protocol.MethodMark:         "mark",
	protocol.MethodJoin:         "ids",
	protocol.MethodUpgrade:      "upgrade",
	protocol.MethodShutdown:     "shutdown",
}

// pollPause is the longest pause between the calls of a client that polls, which make one act.
const pollPause = 5 * time.Second

// Audit passes every call that needs the admin right through AdminAct.
func (g *Guard) Audit(next transport.Handler) transport.Handler {
	return func(ctx context.Context, method uint8, request []byte, reply *transport.Reply) error {
		if act, ok := adminActs[method]; ok && !g.continuesPoll(reply.Access(), method, request) {
			if err := AdminAct(reply.Access(), act, detailOf(request)); err != nil {
				return err
			}
		}
		return next(ctx, method, request, reply)
	}
}

// detailOf gives only a request's first value, since what follows may be secret. A long one is cut short.
func detailOf(request []byte) string {
	request = format.Unwrapped(request)
	secret, err := msgp.Skip(request)
	if err != nil {
		secret = nil
	}
	var detail strings.Builder
	_, _ = msgp.UnmarshalAsJSON(&detail, request[:min(len(request)-len(secret), maxDetailBytes)])
	return detail.String()
}

// poll is a call that its client repeats until it is done.
type poll struct {
	method  protocol.Method
	grant   *grant
	request [sha256.Size]byte
	at      time.Time
}

func (g *Guard) continuesPoll(by transport.Access, method protocol.Method, request []byte) bool {
	if method != protocol.MethodInit && method != protocol.MethodLeave && method != protocol.MethodPurge && method != protocol.MethodUpgrade && method != protocol.MethodShutdown {
		return false
	}
	c, _ := by.(caller)
	if leave := new(protocol.LeaveRequest); method == protocol.MethodLeave {
		if _, err := leave.UnmarshalMsg(request); err == nil {
			leave.Cancels = nil                // which only the first call lacks
			request, _ = leave.MarshalMsg(nil) // cannot fail: all fields are plain
		}
	}
	sum := sha256.Sum256(request)
	last := g.lastPoll.Swap(&poll{method, c.grant, sum, time.Now()})
	return last != nil && last.method == method && last.grant == c.grant && last.request == sum && time.Since(last.at) < pollPause
}

// adminRequest is AdminAct for HTTP. It leaves out the parameters that may hold a token.
func (c caller) adminRequest(r *http.Request) error {
	query := r.URL.Query()
	query.Del("p")
	query.Del("u")
	return AdminAct(c, r.Method+" "+r.URL.Path, query.Encode())
}
