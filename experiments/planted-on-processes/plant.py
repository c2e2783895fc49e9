#!/usr/bin/env python3
"""Shows that the tests on real processes can fail.

Copies the module, plants every bug below behind $BUG, and runs each bug's test
with that bug alone switched on. Run it from the module's root, with names to pick bugs.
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
    ("never-move", "node/balance/spread.go", "if b.now-r.since < reportsIn {", "if BUG || b.now-r.since < reportsIn {", "NewNodeTakesItsShare"),
    ("leave-at-once", "node/housekeeping.go", "reply.Done = ", "reply.Done = BUG || ", "LeaveHandsOverEverySeat"),
    ("no-handover", "app/server/runner.go", "func (r *runner) handOver() {", "OLD\nif BUG {\nreturn\n}", "SIGTERM"),
    ("repair-at-once", "node/balance/repair.go", "return m.Silence > b.policy.RepairAfter", "return BUG || m.Silence > b.policy.RepairAfter", "ShortAbsence/reboot"),
    ("never-repair", "node/balance/repair.go", "return m.Silence > b.policy.RepairAfter", "return !BUG && m.Silence > b.policy.RepairAfter", "LostNodeIsReplaced"),
    ("never-urgent", "node/balance/repair.go", "r.urgent = live", "r.urgent = !BUG && live", "LastCopyIsRepaired"),
    ("no-throttle", "app/server/repair.go", "owed > 0; owed", "owed > 0 && !BUG; owed", "RepairIsThrottled"),
    ("no-watchdog", "app/server/repair.go", "time.AfterFunc(copyPatience, cancel)", "time.AfterFunc(copyPatience, func() {\nif !BUG {\ncancel()\n}\n})", "RepairOutlivesASourceThatSeemsAlive"),
    ("ignore-forget", "node/balance/repair.go", "case m.Forgotten:", "case m.Forgotten && !BUG:", "ForgetReplaces"),
    ("never-hot", "node/balance/split.go", "if b.now < r.probeAt {", "if BUG || b.now < r.probeAt {", "HotRangeIsSplit"),
    ("ignore-zones", "node/balance/layout.go", "e := exposure{copies: cluster.Copies}", "if BUG {\nreturn exposure{}\n}\nOLD", "LosingAWholeZone"),
    ("ignore-disk-sizes", "node/balance/cost.go", "\tcase bytesHeld:\n", "OLDif BUG {\nreturn level\n}\n", "LargerDisksKeepMore"),
    ("vote-at-once", "node/replica/recovery.go", "func (s *seat) tickRecovery() {", "OLD\nif BUG && s.state != nil {\ns.run()\nreturn\n}", "OldOrEmptyDisk/old"),
    ("no-scrub", "app/server/disk.go", "_, err := r.node.Stores.Scrub()", "if BUG {\nreturn nil\n}\nOLD", "ScrubFinds"),
    ("trust-pages", "storage/store/segment/cursor.go", "c.pageSum != c.leaf.sum(i);", "!BUG && c.pageSum != c.leaf.sum(i);", "CorruptBlockIsNeverServed/one"),
    ("skip-fsync", "storage/wal/sync.go", "if err := seg.file.Sync(); err != nil {", "if BUG {\n} else OLD", "NothingIsAcknowledged"),
    ("ignore-failed-fsync", "storage/wal/sync.go", "seg.file.Sync(); err != nil {", "seg.file.Sync(); !BUG && err != nil {", "FailedSyncOfTheLog"),
    ("never-stalled", "app/server/gauges.go", "gauges.Stalled = ", "OLD!BUG && ", "StalledDisk"),
    ("never-full", "node/housekeeping.go", "full := g.Total", "full := !BUG && g.Total", "FullDisksRefuse/injected"),
    ("no-lock", "storage/vfs/dir.go", "unix.LOCK_NB); err != nil {", "unix.LOCK_NB); !BUG && err != nil {", "FolderServesOneProcess"),
    ("no-read-check", "node/replica/read.go", "s.reads.count++", "OLD\nif BUG && !s.behindOnFeed() {\ns.grant([]waitingRead{{start: start, done: done}})\nreturn\n}", "EveryPairOfNodesKilled"),
    ("any-token-writes", "wire/auth/rights.go", "case r == needed,", "case BUG && needed == Write, r == needed,", "TokensGiveOnly"),
    ("admin-is-peer", "wire/auth/rights.go", "r == Admin && needed != Peer,", "r == Admin && (BUG || needed != Peer),", "OnlyNodeCredentials"),
    ("any-origin", "wire/auth/guard.go", "if fromOtherOrigin(r) {", "if !BUG && fromOtherOrigin(r) {", "PageFromAnotherOrigin"),
    ("large-bodies", "app/httpapi/limits.go", "bodyBytes: 32 << 20,", "bodyBytes: map[bool]int{false: 32 << 20, true: 64 << 20}[BUG],", "OversizedRequests"),
    ("keep-slow-readers", "app/httpapi/limits.go", "slowPeer:   30 * time.Second,", "slowPeer: map[bool]time.Duration{false: 30 * time.Second, true: time.Hour}[BUG],", "SlowAndVanished"),
    ("many-connections", "wire/transport/server.go", "config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)", "OLD\nif BUG {\nconfig.MaxConnections *= 2\n}", "ConnectionsBeyond"),
]


def plant(root):
    edits = {}
    for name, file, old, new, _ in BUGS:
        path = root / "internal" / file
        if old not in path.read_text():
            sys.exit(f"{name}: its text has gone from {file}")
        # Two bugs may share a line, so each replaces what the last has left of it.
        text = edits.get(path) or path.read_text()
        if old not in text:
            old, new = old.removeprefix("return "), new.removeprefix("return ")
        edits[path] = text.replace(old, new.replace("OLD", old).replace("BUG", f'(plantedBug == "{name}")'), 1)
    for path, text in edits.items():
        path.write_text(text)
        (path.parent / "planted.go").write_text(f'package {path.parent.name}\nimport "os"\nvar plantedBug = os.Getenv("BUG")\n')


def hunt(tests, bug):
    name, test = bug[0], bug[-1]
    run = subprocess.run(["./tests.test", "-test.run", test], cwd=tests, env={**os.environ, "BUG": name}, capture_output=True, text=True)
    why = re.search(r"_test\.go:\d+: (?!it held|of \d)(.{0,110})", run.stdout)
    print(f"{'caught' if run.returncode else 'MISSED'}  {name}  {test}  {why[1] if why else ''}", flush=True)
    return run.returncode != 0


with tempfile.TemporaryDirectory() as scratch:
    copy = pathlib.Path(shutil.copytree(".", scratch + "/module", ignore=shutil.ignore_patterns(".git")))
    plant(copy)
    subprocess.run(["go", "test", "-c", "."], cwd=copy / "tests", check=True)
    with concurrent.futures.ThreadPoolExecutor(5) as pool:
        caught = list(pool.map(lambda bug: hunt(copy / "tests", bug), [b for b in BUGS if b[0] in sys.argv[1:] or not sys.argv[1:]]))
sys.exit(not all(caught))
