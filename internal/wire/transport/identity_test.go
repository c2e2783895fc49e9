package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster/lineage"
)

func lineOf(branches ...uint64) (line lineage.Line) {
	for _, id := range branches {
		line.At += 10
		line.Branches = append(line.Branches, lineage.Branch{ID: id, From: line.At})
	}
	return line
}

func startMember(t *testing.T, cluster string, branches ...uint64) (addr string, member *Member) {
	member = NewMember(func(error) {})
	member.Set(cluster, lineOf(branches...))
	return startNode(t, ServerConfig{Calls: echo, Security: Security{Member: member}}).addr, member
}

func mustBeRefused(t *testing.T, pool *Pool, addr, why string) {
	t.Helper()
	if _, err := call(t.Context(), pool, addr, write, nil); !errors.Is(err, ErrNotSent) || !strings.Contains(err.Error(), why) {
		t.Errorf("want a refusal that says %q, got %v", why, err)
	}
}

func TestAnOpenSessionFollowsWhatItsNodeLearns(t *testing.T) {
	addr, member := startMember(t, "")
	restored, _ := startMember(t, "ours", 1, 3)
	pool := newPool(t, Security{})
	mustEcho(t, pool, addr, write)
	for _, line := range []lineage.Line{{}, lineOf(1), lineOf(1, 2)} {
		member.Set("ours", line)
		mustEcho(t, pool, addr, write)
	}
	mustBeRefused(t, pool, restored, "different histories")
}

func TestAnOpenSessionEndsWhenItsNodeProvesForeign(t *testing.T) {
	ours, _ := startMember(t, "ours", 1)
	empty, joiner := startMember(t, "")
	forked, _ := startMember(t, "ours", 1, 2)
	pool := newPool(t, Security{})
	for _, addr := range []string{ours, empty} {
		mustEcho(t, pool, addr, write)
	}
	joiner.Set("theirs", lineOf(9))
	mustBeRefused(t, pool, empty, "cluster theirs is not cluster ours")

	// The gateway of a copy, which met the original before the two parted.
	gateway := NewMember(func(error) {})
	gateway.Set("ours", lineOf(1))
	pool = newPool(t, Security{Member: gateway})
	mustEcho(t, pool, forked, write)
	gateway.Set("ours", lineOf(1, 3))
	mustBeRefused(t, pool, forked, "different histories")
}

func TestAPoolKeepsToTheClusterOfMostOfItsSeeds(t *testing.T) {
	first, member := startMember(t, "ours", 1)
	second, _ := startMember(t, "ours", 1, 2)
	stranger, _ := startMember(t, "theirs", 9)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	poolFor := func(seeds ...string) *Pool {
		pool := NewPoolFor(Security{}, seeds)
		t.Cleanup(pool.Close)
		return pool
	}
	for _, pool := range []*Pool{poolFor(stranger, first, second), poolFor(first), poolFor(silent.Addr().String(), first)} {
		mustBeRefused(t, pool, stranger, "cluster theirs is not cluster ours")
		member.Set("ours", lineOf(1, 2)) // it has voted from the branch before
		mustEcho(t, pool, first, write)
	}
	mustBeRefused(t, poolFor(stranger, first), first, "lead to different clusters")
}

//stage:deadlines
func TestAPollThatIsDecidedWaitsForNoSilentSeed(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	stranger, _ := startMember(t, "theirs", 9)
	seeds := []string{stranger, silent.Addr().String()}
	for range 3 {
		ours, _ := startMember(t, "ours", 1)
		seeds = append(seeds, ours)
	}
	for range 20 { // so that the stranger is at times among the first to answer
		pool, began := NewPoolFor(Security{}, seeds), time.Now()
		_ = pool.poll(seeds) // only its length matters here
		pool.Close()
		if took := time.Since(began); took >= disputePatience {
			t.Fatalf("it took %v", took)
		}
	}
}

func TestASlowSeedStillBreaksATie(t *testing.T) {
	first, _ := startMember(t, "ours", 1)
	second, _ := startMember(t, "ours", 1)
	stranger, _ := startMember(t, "theirs", 9)
	slow, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer slow.Close()
	far, err := net.Dial("tcp", second)
	must(t, err)
	defer far.Close()
	time.AfterFunc(3*pollGrace, func() {
		if near, err := slow.Accept(); err == nil {
			defer near.Close()
			go func() { _, _ = io.Copy(far, near) }()
			_, _ = io.Copy(near, far)
		}
	})
	pool := NewPoolFor(Security{}, []string{stranger, first, slow.Addr().String()})
	defer pool.Close()
	mustEcho(t, pool, first, write)
}

func TestAClientWaitsForANodeThatIsOnABranchWhichHasEnded(t *testing.T) {
	current, _ := startMember(t, "ours", 1, 2)
	behind, member := startMember(t, "ours", 1)
	pool := newPool(t, Security{})
	mustEcho(t, pool, current, write)
	mustBeRefused(t, pool, behind, "has yet to hear")
	member.Set("ours", lineOf(1, 2))
	mustEcho(t, pool, behind, write)
}

func TestAClientWithAnOldSessionRefusesALaterCopy(t *testing.T) {
	original, member := startMember(t, "ours", 1)
	copied, _ := startMember(t, "ours", 1, 2)
	pool := newPool(t, Security{})
	mustEcho(t, pool, original, write)
	past := lineage.Line{Branches: lineOf(1).Branches, At: lineOf(1, 2).At}
	member.Set("ours", past)
	pool.mu.Lock()
	pool.newsAt = now() + newsEvery
	pool.mu.Unlock()
	pool.watch(now() + newsEvery)
	for deadline := time.Now().Add(5 * time.Second); pool.security.Member.Line().At != past.At && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	mustBeRefused(t, pool, copied, "different histories")
}
