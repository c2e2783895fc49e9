package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"meterline/internal/wire/transport"
)

var (
	errNoToken      = errors.New("a token is needed: send it as \"Authorization: Token ...\", or as the password")
	errUnknownToken = errors.New("the token is not one of this cluster's")
	errRevoked      = errors.New("the token was revoked")
	errWithdrawn    = errors.New("the token was withdrawn")
	errOtherOrigin  = errors.New("a web page from another origin may not use this node")
)

// Guard decides who may use a node. A nil or zero Guard is that of a plain
// node: it gives every right to programs on the same machine.
type Guard struct {
	// Logger hears of admin acts and reloads. The default is slog.Default.
	Logger *slog.Logger
	// Member is the node's, and says which cluster a token may name.
	Member *transport.Member
	// Separated says that the cluster was made from a copy of another, and so has that one's credentials.
	Separated atomic.Bool
	// Met is set in a gateway, which learns those two from a node. It reports whether one has answered yet, and may wait for that.
	Met func(context.Context) bool

	dir    string
	server *server
	// current is nil on a plain node.
	current  atomic.Pointer[credentials]
	lastPoll atomic.Pointer[poll]
}

func (g *Guard) logger() *slog.Logger {
	if g == nil || g.Logger == nil {
		return slog.Default()
	}
	return g.Logger
}

// Require passes on only those requests that hold the right, and ends them when it is withdrawn.
func (g *Guard) Require(right Right, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Another origin's page may neither embed an answer nor frame the console.
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("X-Frame-Options", "DENY")
		if right == None {
			if err := g.screen(r); err != nil {
				transport.Refuse(w, http.StatusForbidden, err.Error())
			} else {
				next.ServeHTTP(w, r)
			}
			return
		}
		held, err := g.identify(r)
		if err == nil && right == Admin {
			err = caller{held, r.RemoteAddr, g}.adminRequest(r)
		} else if err == nil {
			err = held.check(right)
		}
		// A browser asks for a password again only after a 401.
		wrongLogin := held != nil && r.Header.Get("Sec-Fetch-Mode") == "navigate"
		switch {
		case err == nil && held == plainGrant:
			next.ServeHTTP(w, r)
		case err == nil:
			held.serveWhileValid(next, w, r)
		case errors.Is(err, errOtherCluster), errors.Is(err, errUnnamed):
			w.Header().Set(transport.CauseHeader, transport.CauseCluster)
			transport.Refuse(w, http.StatusServiceUnavailable, err.Error()) // so that a collector keeps its batch
		case errors.Is(err, errUnmet):
			transport.Refuse(w, http.StatusServiceUnavailable, err.Error())
		case errors.Is(err, errNoToken), errors.Is(err, errUnknownToken), wrongLogin:
			w.Header().Set("WWW-Authenticate", `Basic realm="Meterline: any user name, and a token as the password", charset="UTF-8"`)
			transport.Refuse(w, http.StatusUnauthorized, err.Error())
		default:
			transport.Refuse(w, http.StatusForbidden, err.Error())
		}
	})
}

func (g *Guard) admit(r *http.Request) (transport.Access, error) {
	held, err := g.identify(r)
	return caller{held, r.RemoteAddr, g}, err
}

// serveWhileValid cancels the request and its body when the grant is withdrawn. The handler still
// writes an ending, so that a cut answer reads as one, and then the connection is broken.
func (g *grant) serveWhileValid(next http.Handler, w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancelCause(context.WithValue(r.Context(), grantKey{}, g))
	defer cancel(nil)
	ended := make(chan struct{})
	stop := context.AfterFunc(g.valid, func() {
		defer close(ended)
		cancel(errRevoked)
		_ = http.NewResponseController(w).SetReadDeadline(time.Now())
	})
	defer func() {
		if !stop() {
			<-ended
			panic(http.ErrAbortHandler)
		}
	}()
	next.ServeHTTP(w, r.WithContext(ctx))
}

type grantKey struct{}

func grantIn(ctx context.Context) *grant {
	if held, ok := ctx.Value(grantKey{}).(*grant); ok {
		return held
	}
	return plainGrant
}

// NameIn returns the name of the token that a request came with.
func NameIn(ctx context.Context) string { return grantIn(ctx).name }

// TokenIn is NameIn, but empty if no token came with the request.
func TokenIn(ctx context.Context) string {
	if held := grantIn(ctx); held != plainGrant {
		return held.name
	}
	return ""
}

func (g *Guard) plain() bool { return g == nil || g.current.Load() == nil }

// screen keeps out web pages, whether or not the request needs a token.
func (g *Guard) screen(r *http.Request) error {
	// With credentials too, since a browser adds its saved password to any page's requests.
	if fromOtherOrigin(r) {
		return errOtherOrigin
	}
	// A page whose own name has been pointed at 127.0.0.1 passes for the same origin.
	if host := (&url.URL{Host: r.Host}).Hostname(); g.plain() && !isLoopback(host) {
		return fmt.Errorf("a node without credentials answers only to localhost or a loopback address, not to %q", host)
	}
	return nil
}

func (g *Guard) identify(r *http.Request) (*grant, error) {
	if err := g.screen(r); err != nil {
		return nil, err
	}
	held, err := g.grantOf(tokenOf(r), r.TLS)
	if err != nil {
		return nil, err
	}
	return held, g.checkMeant(r, held)
}

// Login checks a token that came by another protocol than HTTP. It returns the
// context of the token's work, which ends when the token is withdrawn.
func (g *Guard) Login(ctx context.Context, token string, right Right) (context.Context, error) {
	held, err := g.grantOf(token, nil)
	if err == nil {
		err = held.check(right)
	}
	if err != nil {
		return nil, err
	}
	ctx, end := context.WithCancelCause(context.WithValue(ctx, grantKey{}, held))
	forget := context.AfterFunc(held.valid, func() { end(errWithdrawn) })
	context.AfterFunc(ctx, func() { forget() })
	return ctx, nil
}

func (g *Guard) grantOf(token string, secured *tls.ConnectionState) (*grant, error) {
	token, named := SplitToken(token)
	if named != "" && (g == nil || named != g.Member.Cluster()) {
		return nil, fmt.Errorf("the token is for cluster %q, and %w", named, errOtherCluster)
	}
	if g.plain() {
		return plainGrant, nil
	}
	now := g.current.Load()
	if secured != nil && len(secured.VerifiedChains) > 0 && secured.VerifiedChains[0][0].VerifyHostname(NodeName) == nil {
		// The handshake may be older than the list of authorities.
		chain := secured.VerifiedChains[0]
		if held, ok := now.authorities[digestOf(string(chain[len(chain)-1].Raw))]; ok {
			return held, nil
		}
	}
	if token == "" {
		return nil, errNoToken
	}
	if held, ok := now.tokens[digestOf(token)]; ok {
		return held, nil
	}
	return nil, errUnknownToken
}

// tokenOf finds a token in any of the places where InfluxDB's clients put one.
func tokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Token") || strings.EqualFold(scheme, "Bearer") {
		// Version 2 clients that expect a version 1 server send "user:password".
		return strings.TrimSpace(token[strings.LastIndexByte(token, ':')+1:])
	}
	return r.URL.Query().Get("p")
}

// fromOtherOrigin reports whether a browser says that another origin's page
// made the request. Unlike http.CrossOriginProtection it covers GET too, which
// can start a huge query, or leak data by its timing. Only a link to the
// console itself may be followed from anywhere.
func fromOtherOrigin(r *http.Request) bool {
	switch r.Header.Get("Sec-Fetch-Site") {
	case "same-origin", "none":
		return false
	case "":
		origin := r.Header.Get("Origin")
		if origin == "" {
			return false
		}
		parsed, err := url.Parse(origin)
		return err != nil || parsed.Host == "" || parsed.Host != r.Host
	}
	followedLink := r.Header.Get("Sec-Fetch-Mode") == "navigate" && r.Header.Get("Sec-Fetch-Dest") == "document"
	return !followedLink || r.Method != http.MethodGet || r.URL.Path != "/"
}
