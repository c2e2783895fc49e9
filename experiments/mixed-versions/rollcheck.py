#!/usr/bin/env python3
"""A rolling upgrade under recorded load and faults: forward, back, forward, `upgrade finish`, and restores of the backups made on the way.

    rollcheck.py OLD NEW [--seed N] [--nodes 6] [--ids unique|undeclared] [--control] [--dir FOLDER] [--keep]

It runs in a network namespace of its own (root, unshare, ip and nft), so it takes none of the machine's ports. About 3 minutes on four cores.
Writers add, correct, move and delete readings, with and without a feeder, through nodes, gateways and commands of both programs.
Each meter has one writer, and each write a value of its own. Every answer and every restored backup is then held to that record.
--control leaves out the kills, pauses and partitions; then no call may fail either.
Exit code 0: passed. 1: a loss or a wrong answer. 2: could not tell. 3: neither, but a call or a step failed that should not have.
"""
import argparse, bisect, calendar, collections, functools, http.client, itertools, json, os, random, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, urllib.parse

T, INF, now = 1767225600, float("inf"), time.monotonic
BEGAN = now()


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


def stamp(t):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


@functools.cache
def seconds(text):
    return calendar.timegm(time.strptime(text, "%Y-%m-%dT%H:%M:%SZ"))


def rows_of(text):
    return [(f.strip('"'), int(m.strip('"')), seconds(t), int(float(v))) for f, m, _, t, v in (l.split(",") for l in text.splitlines()[1:])]


class Stuck(Exception):
    pass


def until(check, limit, why):
    end = now() + limit
    while now() < end:
        if got := check():
            return got
        time.sleep(0.15)
    raise Stuck(f"{why} (waited {limit} s)")


def call(port, path, body=None, timeout=8):
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        c.request("GET" if body is None else "POST", path, body)
        r = c.getresponse()
        return r.status, r.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)[:200]
    finally:
        c.close()


def enter_namespace():
    if os.environ.get("ROLLCHECK_OUTER", os.readlink("/proc/self/ns/net")) == os.readlink("/proc/self/ns/net"):
        os.environ["ROLLCHECK_OUTER"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class Cluster:
    """Members 0 to n-1 are nodes, and 20 and 21 gateways. Each runs under its port as group id, by which partitions know its packets."""
    bases = itertools.count(26000, 30)

    def __init__(self, root, n, flags=()):
        self.base, self.n, self.flags = next(self.bases), n, flags
        self.root, self.procs, self.program, self.open = f"{root}/c{self.base}", {}, {}, set()
        os.makedirs(self.root)
        self.addrs = ",".join(f"127.0.0.1:{self.base + i}" for i in range(n))

    def found(self, program, *flags):
        for i in range(self.n):
            self.start(i, program)
        until(lambda: self.cli(program, "init", *flags)[0] == 0, 40, "init failed")
        for i in range(self.n):
            self.ready(i)

    def start(self, i, program=None):
        self.program[i] = program = program or self.program[i]
        args = ["gateway", "--addr", self.addrs] if i >= 20 else ["node", "--dir", f"{self.root}/n{i}", "--name", f"n{i}", "--join", self.addrs, *self.flags]
        with open(f"{self.root}/{i}.log", "ab") as log:
            self.procs[i] = subprocess.Popen([program, *args, "--listen", f"127.0.0.1:{self.base + i}"], stdout=log, stderr=log, group=self.base + i)

    def ready(self, i):
        try:
            until(lambda: call(self.base + i, "/ready")[0] == 200, 90, f"member {i} did not get ready")
        except Stuck as e:
            raise Stuck(f"{e}: {call(self.base + i, '/ready')[1]}\n{self.cli(self.program[i], 'status', timeout=20)[1]}") from None
        self.open.add(i)

    def stop(self, i, sig):
        self.open.discard(i)
        if self.procs[i].poll() is not None:
            raise Stuck(f"member {i} had exited by itself: {open(f'{self.root}/{i}.log').read()[-1500:]}")
        self.procs[i].send_signal(sig)
        self.procs[i].wait(60)
        del self.procs[i]

    def cut(self, side):
        a, b = (",".join(str(self.base + i) for i in s) for s in (side, set(self.program) - set(side)))
        rules = "".join(f"meta skgid {{{x}}} meta l4proto {{tcp,udp}} th dport {{{y}}} counter drop\n" for x, y in ((a, b), (b, a)))
        subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain out {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n", text=True, check=True)

    def heal(self):
        """Returns how many packets were dropped."""
        words = subprocess.run(["nft", "list", "table", "ip", "cut"], capture_output=True, text=True).stdout.split()
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        return sum(int(n) for w, n in zip(words, words[1:]) if w == "packets")

    def cli(self, program, *args, input=None, timeout=150):
        try:
            d = subprocess.run([program, *args, "--addr", self.addrs], input=input or "", capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as e:
            return -1, f"no end in {timeout} s: {(e.stderr or b'')[-400:]}"
        return d.returncode, d.stdout if d.returncode == 0 else d.stderr

    def must(self, program, *args, **options):
        code, text = self.cli(program, *args, **options)
        if code:
            raise Stuck(f"`{' '.join(args)}` gave {code}: {text[-800:]}")
        return text

    def close(self):
        for p in self.procs.values():
            p.kill()
            p.wait()
        self.procs = {}


class Op:
    """A write of one reading, or with no value its delete."""
    __slots__ = "began", "acked", "feeder", "value", "door"

    def __init__(self, feeder, value, door):
        self.began, self.acked, self.feeder, self.value, self.door = now(), INF, feeder, value, door

    def __repr__(self):
        return f"<{self.feeder!r}={self.value} {self.began - BEGAN:.2f}..{self.acked - BEGAN:.2f} {self.door}>"


Answer = collections.namedtuple("Answer", "began ended door phase by names rows")


class Load:
    WRITERS, METERS, FEEDERS = 4, 24, 12

    def __init__(self, c, programs, seed, unique):
        self.c, self.programs, self.seed, self.unique = c, programs, seed, unique
        self.commands, self.phase, self.over, self.values = list(programs), "start", False, itertools.count(1)
        self.ops = {m: {} for m in range(100, 100 + self.WRITERS * self.METERS)}  # meter, time, [Op]
        self.answers, self.calls, self.failures, self.busy, self.crashes, self.threads = [], collections.Counter(), [], {}, [], []

    def door(self, r, command=False):
        if command or r.random() < 0.15:
            name = r.choice(self.commands)
            door = None, f"{name} command"
        else:
            i = r.choice([i for i in list(self.c.open) for _ in range(3 if i >= 20 else 1)])
            name = "new" if self.c.program[i] == self.programs["new"] else "old"
            door = i, f"{name} {'gateway' if i >= 20 else 'node'}"
        self.busy[threading.get_ident()] = door
        return door

    def drain(self, uses):
        time.sleep(0.05)
        until(lambda: not any(map(uses, list(self.busy.values()))), 160, "a call never ended")

    def send(self, door, kind, path, args, body=None):
        i, name = door
        code, text = self.c.cli(self.programs[name.split()[0]], *args, input=body) if i is None else call(self.c.base + i, path, body)
        ok = code == 0 if i is None else code in (200, 204)
        self.busy.pop(threading.get_ident(), None)
        self.calls[kind, name] += ok
        if not ok:
            self.failures.append((round(now() - BEGAN, 1), self.phase, kind, name, code, text.strip()[-300:]))
        return ok, text

    def change(self, door, changes, *request):
        ops = []
        for (m, t), (f, v) in changes.items():
            ops.append(Op(f, v, door[1]))
            self.ops[m].setdefault(t, []).append(ops[-1])
        if self.send(door, *request)[0]:
            for op in ops:
                op.acked = now()

    def writer(self, w):
        r, meters = random.Random(f"{self.seed}/w{w}"), list(self.ops)[w::self.WRITERS]
        home, last = {m: 1 + m % self.FEEDERS for m in meters}, dict.fromkeys(meters, 0)
        while not self.over:
            time.sleep(0.04)
            if r.random() < 0.015:
                m = r.choice(meters)
                t = T + 10 * r.randint(0, last[m])
                self.change(self.door(r, True), {(m, at): (None, None) for at in (t, t + 10, t + 20)}, "delete", None,
                            ["delete", "--meter", str(m), "--from", stamp(t), "--to", stamp(t + 30), "--yes"])
                continue
            batch = {}
            for m in r.sample(meters, r.randint(1, 5)):
                if self.unique and r.random() < 0.03:
                    home[m] = 1 + (m + r.choice((0, 5, 7))) % self.FEEDERS
                fresh = r.random() < 0.35
                last[m] += fresh
                slot = last[m] if fresh else r.randint(max(0, last[m] - r.choice((3, 1000))), last[m])
                batch[m, T + 10 * slot] = ("" if r.random() < 0.25 else str(home[m]), next(self.values))
            body = "".join(f"power,{f'feeder={f},' if f else ''}meter={m} kw={v} {t}\n" for (m, t), (f, v) in batch.items())
            self.change(self.door(r), batch, "write", "/api/v2/write?precision=s", ["write", "--precision", "s"], body)

    def ask(self, door, by, names):
        value, began, phase = ",".join(map(str, names)) or "true", now(), self.phase
        ok, text = self.send(door, "query", "/v1/points?" + urllib.parse.urlencode({by: value, "channel": "power.kw"}),
                             ["query", f"--{by}={value}", "--channel", "power.kw", "--format", "csv"])
        if ok:
            self.answers.append(Answer(began, now(), door[1], phase, by, names, text))
        return ok

    def reader(self, k):
        r = random.Random(f"{self.seed}/r{k}")
        while not self.over:
            time.sleep(0.05)
            x = r.random()
            self.ask(self.door(r), *(("all", ()) if x < 0.04 else ("feeder", (str(r.randint(1, self.FEEDERS)),)) if x < 0.3 else ("meter", r.sample(list(self.ops), 3))))

    def spawn(self, f, *args):
        def run():
            try:
                f(*args)
            except BaseException as e:
                self.crashes.append(e)
                traceback.print_exc()
        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()
        return self.threads[-1]

    def start(self):
        for w in range(self.WRITERS):
            self.spawn(self.writer, w)
        for k in range(3):
            self.spawn(self.reader, k)

    def stop(self):
        self.over = True
        for t in self.threads:
            t.join()
        if self.crashes:
            raise self.crashes[0]

    def check(self):
        """Returns (rule, answer, detail) for each broken promise."""
        wrong, seen = [], {}  # seen: a reading's [(end of an answer, the op that it showed)]
        feeders = {m: {op.feeder for ops in times.values() for op in ops} for m, times in self.ops.items()}
        for a in sorted(self.answers, key=lambda a: a.ended):
            rows = rows_of(a.rows)
            order = [(m, t) if a.by == "meter" else (int(f or -1), m, t) for f, m, t, _ in rows]
            if order != sorted(order):
                wrong.append(("disorder", a, ""))
            got = {}
            for f, m, t, v in rows:
                got.setdefault((m, t), []).append((f, v))
            only = a.names[0] if a.by == "feeder" else None
            for m in a.names if a.by == "meter" else [m for m in self.ops if only is None or only in feeders[m]]:
                for t, ops in self.ops[m].items():
                    if ops[0].began > a.ended:
                        continue
                    here, begun = got.pop((m, t), ()), [op for op in ops if op.began < a.ended]
                    acked = max((i for i, op in enumerate(begun) if op.acked < a.began), default=-1)
                    sights = seen.setdefault((m, t), [])
                    k = bisect.bisect(sights, (a.began,))
                    shown = sights[k - 1][1] if k else -1
                    deleted = max((i for i, op in enumerate(begun) if op.value is None), default=-1)
                    rules = set()
                    for f, v in here:
                        i = next((i for i, op in enumerate(begun) if op.value == v), None)
                        if i is None or only not in (None, f) or all(op.feeder != f for op in begun):
                            rules.add("invented")
                        elif i < acked:
                            rules.add("resurrected" if begun[acked].value is None else "stale")
                        elif i < shown:
                            rules.add("went back")
                        elif not sights or i > sights[-1][1]:
                            sights.append((a.ended, i))
                    names = [f for f, _ in here]
                    if len(here) > 1 and (a.by == "meter" or "" in names or len(set(names)) < len(names)):
                        rules.add("duplicate")
                    if only is None and not here and max(acked, shown) > deleted:
                        rules.add("missing" if acked > deleted else "unseen")
                    if a.by != "meter" and any(op.feeder and op.acked < a.began and only in (None, op.feeder) and op.feeder not in names for op in begun[deleted + 1:]):
                        rules.add("missing")
                    wrong += [(rule, a, f"meter {m} at {stamp(t)}: got {here}; history {begun[-6:]}") for rule in rules]
            wrong += [("invented", a, f"{k}: {v}") for k, v in got.items()]
        return wrong

    def report(self):
        say("calls served:", dict(sorted((f"{k} by {d}", n) for (k, d), n in self.calls.items())))
        say(len(self.failures), "calls failed:", dict(collections.Counter(f[1] for f in self.failures)))
        wrong = self.check()
        say(f"{len(self.answers)} answers checked against {sum(map(len, self.ops.values()))} readings: {len(wrong)} wrong")
        groups = {}
        for rule, a, detail in wrong:
            groups.setdefault((rule, a.door, a.by, a.phase), []).append((a, detail))
        for key, found in list(groups.items())[:25]:
            a, detail = found[0]
            print("WRONG:", key, f"x{len(found)}, first at {a.began - BEGAN:.2f}..{a.ended - BEGAN:.2f}:", detail)
        return wrong


def ballast(r):
    """Points of another channel, so that ranges split. Nothing changes them."""
    return "".join(f"volt,feeder={f},meter={1000 * f + m} v={r.random()!r} {T + 10 * k}\n" for f in range(1, 13) for m in range(10) for k in range(600))


def fault(c, r, counts, spare=(), most=1):
    """Begins one, and returns what ends it."""
    kind, victims = r.choice(("kill", "pause", "cut")), r.sample([i for i in c.procs if i < 20 and i not in spare], r.randint(1, most))
    counts[kind] += 1
    end = now() + r.uniform(1, 5)
    if kind == "cut":
        c.cut(victims + r.choice(([], [], [20], [21])))
    for i in victims:
        if kind == "kill":
            c.stop(i, signal.SIGKILL)
        elif kind == "pause":
            c.procs[i].send_signal(signal.SIGSTOP)

    def mend():
        time.sleep(max(0, end - now()))
        if kind == "cut":
            counts["dropped packets"] += c.heal()
        for i in victims:
            c.start(i) if kind == "kill" else c.procs[i].send_signal(signal.SIGCONT)
        for i in victims:
            c.ready(i)
    return mend


def settle_disputes(c, program):
    """Does as the manual says, so that the rest can be checked. The later value is the greater."""
    if "one value under a feeder and another" not in c.cli(program, "query", "--all", "--channel", "power.kw")[1]:
        return 0
    values = collections.defaultdict(set)
    for feeders in ('%22%22', "1..99"):
        for p in json.loads(call(c.base, f"/v1/points?feeder={feeders}&channel=power.kw&partial=true&format=json")[1])["points"]:
            values[p["meter"], seconds(p["time"])].add((p["value"], p["feeder"]))
    pairs = {k: max(v)[0] for k, v in values.items() if any(f == "" for _, f in v) and max(v)[0] != min(v)[0]}
    c.must(program, "write", "--precision", "s", input="".join(f"power,meter={m} kw={v} {t}\n" for (m, t), v in pairs.items()))
    until(lambda: c.cli(program, "query", "--all", "--channel", "power.kw")[0] == 0, 30, f"queries still fail after {len(pairs)} readings with two values were written again")
    return len(pairs)


def restore(root, clusters, load, place, backups, volts, problems):
    new = load.programs["new"]
    for number, began, ended, name, phase in backups:
        clusters.append(fresh := Cluster(root, 5))
        fresh.found(new)
        try:
            fresh.must(new, "restore", place, "--number", str(number))
            if pairs := settle_disputes(fresh, new):
                problems.append(f"backup {number}, by the {name} command in phase {phase}, restored {pairs} readings with two values, which failed queries until they were written again")
            for by, names in (("all", ()), ("meter", list(load.ops))):
                text = fresh.must(new, "query", f"--{by}={','.join(map(str, names)) or 'true'}", "--channel", "power.kw", "--format", "csv")
                load.answers.append(Answer(began, ended, f"{name} backup {number}", phase, by, names, text))
            if fresh.must(new, "query", "--all", "--channel", "volt.v", "--format", "csv") != volts:
                problems.append(f"backup {number} changed the unchanging points")
            say(f"restored backup {number}, made by the {name} command in phase {phase}")
        except Stuck as e:
            problems.append(f"backup {number}, by the {name} command in phase {phase}: {e}")
        fresh.close()


def run(o, root, clusters):
    r, programs, counts, problems, backups = random.Random(o.seed), {"old": o.old, "new": o.new}, collections.Counter(), [], []
    clusters.append(c := Cluster(root, o.nodes, ["--split-bytes", "96KiB"]))
    c.found(o.old)
    first_version = json.loads(c.must(o.old, "status", "--json"))["version"]
    if o.ids != "undeclared":
        c.must(o.old, "declare", "ids", o.ids)
    c.must(o.old, "write", "--precision", "s", input=ballast(r))
    read_volts = lambda program: c.must(program, "query", "--all", "--channel", "volt.v", "--format", "csv")
    volts, place = read_volts(o.old), f"{root}/backups"
    for i, program in ((20, o.old), (21, o.new)):
        c.start(i, program)
        c.ready(i)
    load = Load(c, programs, o.seed, o.ids == "unique")
    strike = lambda **options: (lambda: time.sleep(1)) if o.control else fault(c, r, counts, **options)

    def phase(name):
        load.phase = name
        s = json.loads(c.must(o.new, "status", "--json"))
        say(name, {k: s.get(k) for k in ("version", "nodes_upgraded", "ranges")})

    def back_up(name):
        began, at = now(), load.phase
        code, text = c.cli(programs[name], "backup", place, "--json")
        if code:
            load.failures.append((round(now() - BEGAN, 1), at, "backup", name, code, text[-300:]))
            say("a backup failed:", name, text[-300:])
        else:
            backups.append((json.loads(text)["number"], began, now(), name, at))
        return not code

    def replace(i, program):
        c.open.discard(i)
        load.drain(lambda door: door[0] == i)
        mend = strike(spare=[i])
        c.stop(i, signal.SIGKILL if not o.control and r.random() < 0.3 else signal.SIGTERM)
        c.start(i, program)
        mend()
        c.ready(i)

    load.start()
    try:
        time.sleep(6)
        for name, program, backer in (("forward", o.new, "old"), ("back", o.old, "new"), ("forward again", o.new, "new")):
            phase(name)
            for k, i in enumerate(r.sample(range(c.n), c.n)):
                if k == 3:
                    backing = load.spawn(back_up, backer)
                replace(i, program)
            strike(most=2)()
            backing.join()
        phase("finish")
        load.commands = ["new"]
        load.drain(lambda door: door[1] == "old command")
        code, text = c.cli(o.new, "upgrade", "finish")
        if code == 0 or "gateways or clients" not in text:
            problems.append(f"finish beside a busy old gateway gave {code}: {text}")
        replace(20, o.new)
        mending = load.spawn(strike(most=2))
        for tries in range(1, 7):
            code, text = c.cli(o.new, "upgrade", "finish")
            say(f"finish gave {code}:", text.strip()[-300:])
            if not code:
                break
            time.sleep(3)
        else:
            raise Stuck("the upgrade could not be finished")
        mending.join()
        phase("finished")
        backing = load.spawn(back_up, "new")
        for _ in range(4):
            strike(most=2)()
        load.stop()
        phase("quiet")
        c.must(o.new, "status", "--wait", "--timeout", "90s")
        if json.loads(c.must(o.new, "status", "--json"))["version"] != first_version + 1:
            problems.append("the version has not risen")
        for i in sorted(c.open):
            if not (load.ask((i, "new node"), "all", ()) and load.ask((i, "new node"), "meter", list(load.ops))):
                problems.append(f"the quiet cluster fails a query: {load.failures[-1]}")
        if read_volts(o.new) != volts or volts.count("\n") != 72001:
            problems.append("the unchanging points have changed")
        if not back_up("new"):
            problems.append("the quiet cluster could not be backed up")
    except Stuck as e:
        problems.append(f"in phase {load.phase}: {e}\n{c.cli(o.new, 'status')[1]}")
        load.over = True
        for t in load.threads:
            t.join()
    c.close()
    restore(root, clusters, load, place, backups, volts, problems)
    say("faults:", dict(counts))
    with open(f"{root}/failures.txt", "w") as f:
        f.writelines(f"{x}\n" for x in load.failures)
    if o.control:
        problems += [f"a call failed with no fault: {f}" for f in load.failures[:12]]
    wrong = load.report()
    for p in problems:
        print("PROBLEM:", p)
    wrong = wrong or any("unchanging" in p for p in problems)
    print("FAILED: a loss or a wrong answer" if wrong else "FAILED: no loss or wrong answer, but see the problems" if problems else "PASSED")
    return 1 if wrong else 3 if problems else 0


def watch_disk(root):
    """Tells a starved run from a failed one."""
    with open(f"{root}/probe", "wb", 0) as f:
        while True:
            began = now()
            f.write(b".")
            os.fsync(f.fileno())
            if now() - began > 0.5:
                say(f"STARVED: the script's own fsync took {now() - began:.1f} s")
            time.sleep(0.3)


def main(run=run):
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    p.add_argument("old", type=os.path.abspath)
    p.add_argument("new", type=os.path.abspath)
    p.add_argument("--seed", type=int, default=1)
    p.add_argument("--nodes", type=int, default=6)
    p.add_argument("--ids", choices=("unique", "undeclared"), default="unique")
    p.add_argument("--control", action="store_true")
    p.add_argument("--dir")
    p.add_argument("--keep", action="store_true", help="keep the folders, the logs and the list of failed calls")
    o = p.parse_args()
    enter_namespace()
    root, clusters = tempfile.mkdtemp(prefix=f"roll{o.seed}-", dir=o.dir), []
    threading.Thread(target=watch_disk, args=[root], daemon=True).start()
    try:
        return run(o, root, clusters)
    except Exception:
        traceback.print_exc()
        print("INCONCLUSIVE")
        return 2
    finally:
        for c in clusters:
            c.close()
        print("kept", root) if o.keep else shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
