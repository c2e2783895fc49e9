#!/usr/bin/env python3
"""Shows that the tests on real processes can fail.

Copies the module and plants every bug below behind $BUG. Each bug's test must fail with that bug
alone switched on, and pass with none. Run it from the module's root, with names to pick bugs.
With --check it only says whether every bug's text and test still exist. $JOBS tests run at once.
"""
import concurrent.futures
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

# name, file under internal/, old text, new text, test. In the new text BUG is true when it is on, and OLD is the old text.
BUGS = [
    ("admit-foreigners", "node/joining.go", "case e.Cluster == ours:", 'case BUG && e.Cluster != "" && ours != "":\nreturn true\nOLD', "NodeOfAnotherCluster"),
    ("found-twice", "node/joining.go", 'case n.settings.ID != "":\n\t\tdone(', 'case !BUG && n.settings.ID != "":\ndone(', "SecondInit"),
    ("never-move", "node/balance/spread.go", "func (b *Balancer) spread(r *Range) bool {", "OLD\nif BUG {\nreturn false\n}", "NewNodeTakesItsShare"),
    ("leave-at-once", "node/leave.go", "reply.Done = ", "OLDBUG || ", "LeaveHandsOverEverySeat"),
    ("no-handover", "app/server/stop.go", "func (r *runner) handOver() {", "OLD\nif BUG {\nreturn\n}", "SIGTERMHandsOver"),
    ("repair-at-once", "node/balance/repair.go", "r.awayFor(m) >= b.patience(r, m)", "(BUG || OLD)", "ShortAbsence/reboot"),
    ("never-repair", "node/balance/repair.go", "r.awayFor(m) >= b.patience(r, m)", "(!BUG && OLD)", "LostNodeIsReplaced"),
    ("never-urgent", "node/balance/repair.go", "r.urgent = live", "r.urgent = !BUG && live", "LastCopyIsRepaired"),
    ("no-throttle", "app/server/repair.go", "bytes > 0 && err == nil", "!BUG && OLD", "RepairIsThrottled"),
    ("no-watchdog", "app/server/repair.go", "time.AfterFunc(copyPatience, cancel)", "time.AfterFunc(copyPatience, func() {\nif !BUG {\ncancel()\n}\n})", "RepairOutlivesASourceThatSeemsAlive"),
    ("ignore-forget", "node/balance/repair.go", "case m.Forgotten:", "case m.Forgotten && !BUG:", "ForgetReplaces"),
    ("never-hot", "node/balance/split.go", "func (b *Balancer) relieveHot(r *Range) bool {", "OLD\nif BUG {\nreturn false\n}", "HotRangeIsSplit"),
    ("ignore-zones", "node/balance/placement.go", "e := l.exposure()", "if BUG {\nreturn 0\n}\nOLD", "LosingAWholeZone"),
    ("ignore-disk-sizes", "node/balance/cost.go", "\tcase bytesHeld:\n", "OLDif BUG {\nreturn level\n}\n", "LargerDisksKeepMore"),
    ("vote-at-once", "node/replica/recovery.go", "func (s *seat) tickRecovery() {", "OLD\nif BUG && s.state != nil {\ns.run()\nreturn\n}", "OldOrEmptyDisk/old"),
    ("no-scrub", "app/server/disk.go", "_, err := r.node.Stores.Scrub()", "if BUG {\nreturn nil\n}\nOLD", "ScrubFinds"),
    ("trust-pages", "storage/store/segment/cursor.go", "c.pageSum != c.leaf.sum(i);", "!BUG && c.pageSum != c.leaf.sum(i);", "CorruptBlockIsNeverServed/one"),
    ("skip-fsync", "storage/wal/sync.go", "if err := seg.file.Sync(); err != nil {", "if BUG {\n} else OLD", "NothingIsAcknowledged"),
    ("ignore-failed-fsync", "storage/wal/sync.go", "seg.file.Sync(); err != nil {", "seg.file.Sync(); !BUG && err != nil {", "FailedSyncOfTheLog"),
    ("never-stalled", "app/server/gauges.go", "gauges.Stalled = ", "OLD!BUG && ", "StalledDisk"),
    ("never-full", "node/housekeeping.go", "full := g.Total", "full := !BUG && g.Total", "FullDisksRefuse/injected"),
    ("no-lock", "storage/vfs/dir.go", "unix.LOCK_NB); err != nil {", "unix.LOCK_NB); !BUG && err != nil {", "FolderServesOneProcess"),
    ("no-read-check", "node/replica/read.go", "s.reads.Add(read)", "if BUG && !s.behindOnFeed() {\ndone(s.grant(start))\nreturn\n}\nOLD", "EveryPairOfNodesKilled"),
    ("any-token-writes", "wire/auth/rights.go", "case r == needed,", "case BUG && needed == Write, r == needed,", "TokensGiveOnly"),
    ("admin-is-peer", "wire/auth/rights.go", "r >= Gateway && needed != Peer,", "r >= Gateway && (BUG || needed != Peer),", "OnlyNodeCredentials"),
    ("any-origin", "wire/auth/guard.go", "if fromOtherOrigin(r) {", "if !BUG && fromOtherOrigin(r) {", "PageFromAnotherOrigin"),
    ("large-bodies", "app/httpapi/limits.go", "bodyBytes: 32 << 20,", "bodyBytes: map[bool]int{false: 32 << 20, true: 64 << 20}[BUG],", "OversizedRequests"),
    ("keep-slow-readers", "app/httpapi/limits.go", "slowPeer: 30 * time.Second,", "slowPeer: map[bool]time.Duration{false: 30 * time.Second, true: time.Hour}[BUG],", "SlowAndVanished"),
    ("many-connections", "wire/transport/server.go", "config.MaxConnections = ", "OLDmap[bool]int{false: 1, true: 2}[BUG] * ", "IdleConnectionsMakeRoom"),
]


def problems():
    tests = "".join(path.read_text() for path in pathlib.Path("tests").glob("*_test.go"))
    for name, file, old, _, test in BUGS:
        path = pathlib.Path("internal", file)
        if not path.exists() or path.read_text().count(old) != 1:
            yield f"{name}: {path} must have {old!r} exactly once"
        if not re.search(rf"func Test\w*{test.split('/')[0]}", tests):
            yield f"{name}: no test matches {test}"


def plant(root):
    for name, file, old, new, _ in BUGS:
        path = root / "internal" / file
        text = path.read_text()
        assert old in text, f"{name}: an earlier bug has changed its text"
        path.write_text(text.replace(old, new.replace("BUG", f'(plantedBug == "{name}")').replace("OLD", old), 1))
        (path.parent / "planted.go").write_text(f'package {path.parent.name}\nimport "os"\nvar plantedBug = os.Getenv("BUG")\n')


def hunt(tests, bug):
    name, test = bug[0], bug[-1]

    def run(switch):
        return subprocess.run(["./tests.test", "-test.run", test], cwd=tests, env={**os.environ, "BUG": switch}, capture_output=True, text=True)

    if (outcome := run("")).returncode:
        verdict = "FAILS WITHOUT IT"
    else:
        verdict = "caught" if (outcome := run(name)).returncode else "MISSED"
    why = re.search(r"_test\.go:\d+: (?!it held|of \d)(.{0,110})", outcome.stdout)
    print(f"{verdict}  {name}  {test}  {why[1] if why else ''}", flush=True)
    return verdict == "caught"


picked = set(sys.argv[1:]) - {"--check"}
if wrong := [*problems(), *(f"no bug is called {name}" for name in picked - {bug[0] for bug in BUGS})]:
    sys.exit("\n".join(wrong))
if "--check" in sys.argv:
    sys.exit()
with tempfile.TemporaryDirectory() as scratch:
    copy = pathlib.Path(shutil.copytree(".", scratch + "/module", ignore=shutil.ignore_patterns(".git")))
    plant(copy)
    subprocess.run(["go", "test", "-c", "."], cwd=copy / "tests", check=True)
    with concurrent.futures.ThreadPoolExecutor(int(os.environ.get("JOBS", 5))) as pool:
        caught = list(pool.map(lambda bug: hunt(copy / "tests", bug), [b for b in BUGS if b[0] in picked or not picked]))
sys.exit(not all(caught))
