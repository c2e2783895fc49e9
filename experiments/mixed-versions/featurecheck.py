#!/usr/bin/env python3
"""Holds what version 6 added to plain models, while nodes are killed, paused and cut off.

    featurecheck.py PROGRAM [--seed N] [--ids unique|undeclared] [--seconds 90] [--keep]

Ten nodes start cold under scattered lines with an ignored tag. Long history is then corrected and deleted beside its totals and increases,
and attributes are loaded and deleted beside queries by them. Meanwhile come sampled backups, and a `shutdown` after which one machine stays away.
The last backup is restored under faults too. Each meter has one caller, who repeats a change until it is acknowledged, so every answer has one right value.
It needs what rollcheck.py needs. Exit code 0: passed. 1: a loss or a wrong answer. 2: could not tell.
"""
import argparse, collections, csv, functools, glob, io, math, os, random, shutil, sys, tempfile, threading, time, traceback, urllib.parse

sys.dont_write_bytecode = True
from rollcheck import T, Cluster, Stuck, call, enter_namespace, fault, now, say, seconds, stamp, until

HOUR = 3600


def table(text):
    return list(csv.DictReader(io.StringIO(text)))


class Run:
    def __init__(self, c, program):
        self.c, self.program, self.counts, self.wrong, self.crashes = c, program, collections.Counter(), [], []
        self.striking = threading.Lock()

    def http(self, path, body=None):
        def once():
            code, text = call(self.c.base + random.choice(list(self.c.open) or [0]), path, body, 30)
            if code == 400:
                raise Stuck(f"{path} gave 400: {text[:300]}")
            self.counts["failed calls"] += code not in (200, 204)
            return code in (200, 204) and [text]
        return until(once, 180, f"{path} was never served")[0]

    def cli(self, *args, input=None):
        def once():
            code, text = self.c.cli(self.program, *args, input=input)
            if code:
                self.counts[f"failed {args[0]} commands"] += 1
            return not code and [text]
        return until(once, 300, f"{args} never succeeded")[0]

    def write(self, lines):
        for at in range(0, len(lines), 30000):
            self.http("/api/v2/write?precision=s", "\n".join(lines[at:at + 30000]))

    def get(self, path, **params):
        return table(self.http(f"/v1/{path}?{urllib.parse.urlencode(params)}"))

    def judge(self, kind, question, got, want):
        self.counts[kind] += 1
        same = lambda a, b: a == b or isinstance(a, float) and isinstance(b, float) and math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-7)
        if bad := [(k, got.get(k), want.get(k)) for k in got.keys() | want.keys() if not same(got.get(k), want.get(k))]:
            self.wrong.append(kind)
            say("WRONG:", kind, question, f"{len(bad)} of {len(want)} (key, got, want):", sorted(bad, key=str)[:4])

    def beside_faults(self, r, jobs, cue=None):
        def guarded(job):
            try:
                job()
            except BaseException as e:
                self.crashes.append(e)
                traceback.print_exc()
        threads = [threading.Thread(target=guarded, args=(job,), daemon=True) for job in jobs]
        for t in threads:
            t.start()
        if cue:
            until(cue, 30, "the cue for the first fault never came")
        while any(t.is_alive() for t in threads):
            with self.striking:
                fault(self.c, r, self.counts, most=2)()
            time.sleep(r.uniform(0.2, 3))
        if self.crashes:
            raise Stuck(repr(self.crashes[0]))


class Fleet:
    """Scattered meters, whose firmware keeps changing."""
    METERS, ROUNDS, WRITERS = 60000, 3, 4

    @staticmethod
    def point(m, k):
        return (str(1 + m % 600), str(m), "power.kw", T + 10 * k), m % 997 + k / 8

    def send(self, run, seed, w):
        r, meters = random.Random(f"{seed}/{w}"), list(range(w, self.METERS, self.WRITERS))
        for k in range(self.ROUNDS):
            r.shuffle(meters)
            for at in range(0, len(meters), 5000):
                points = [self.point(m, k) for m in meters[at:at + 5000]]
                run.write([f"power,feeder={f},firmware=v{r.randrange(3)},meter={m} kw={v} {t}" for (f, m, _, t), v in points])
                some = meters[at:at + 20]
                run.judge("new meters", some, points_of(run.get("points", meter=",".join(map(str, some)))), dict(self.point(m, i) for m in some for i in range(k + 1)))

    def check(self, run):
        run.judge("the fleet", "", points_of(run.get("points", feeder="1..600")), dict(self.point(m, k) for m in range(self.METERS) for k in range(self.ROUNDS)))


def points_of(rows):
    points = {(p["feeder"], p["meter"], p["channel"], seconds(p["time"])): float(p["value"]) for p in rows}
    return points if len(points) == len(rows) else {"a point came twice": True}


class History:
    """One feeder's loads and registers, read every 10 s. Slot i of meter m is at T + 10*i + m%10, and None if it is deleted."""
    FEEDER, METERS, HOURS = 9000, range(900000, 900008), 12 * 24

    def __init__(self, seed):
        self.r, self.kw, self.kwh = random.Random(f"{seed}/history"), {}, {}
        for m in self.METERS:
            self.kw[m] = [self.r.randrange(500, 5000) / 1000 for _ in range(self.HOURS * 360)]
            self.kwh[m] = [1000 + (20 * i + self.r.randrange(8)) / 1000 for i in range(self.HOURS * 360)]
        self.area = functools.cache(self.area)

    def send(self, run, m, slots):
        run.write([f"long,feeder={self.FEEDER},meter={m} kw={self.kw[m][i]},kwh={self.kwh[m][i]} {T + 10 * i + m % 10}" for i in slots])

    def fill(self, run):
        for m in self.METERS:
            self.send(run, m, range(self.HOURS * 360))

    def area(self, m, hour):
        """A reading holds until the next, if that comes within 25 s, and otherwise for one interval."""
        kw, total = self.kw[m], 0
        for i in range(360 * hour - 3, 360 * hour + 360):
            if kw[i] is not None:
                t, hold = 10 * i + m % 10, 10 if kw[i + 1] is not None else 20 if kw[i + 2] is not None else 10
                total += kw[i] * max(0, min(t + hold, HOUR * (hour + 1)) - max(t, HOUR * hour))
        return total

    def register(self, m, hour):
        kwh, at = self.kwh[m], (HOUR * hour - m % 10) / 10
        a = next(i for i in range(int(at), -1, -1) if kwh[i] is not None)
        b = next(i for i in range(int(at) + 1, len(kwh)) if kwh[i] is not None)
        return kwh[a] + (kwh[b] - kwh[a]) * (at - a) / (b - a)

    def change(self, run):
        r = self.r
        m, first = r.choice(self.METERS), r.randrange(720, (self.HOURS - 6) * 360)
        slots = range(first, first + r.choice((1, 2, 5, 400, 1200)))
        if r.random() < 0.25:
            run.cli("delete", "--meter", str(m), "--from", stamp(T + 10 * slots.start), "--to", stamp(T + 10 * slots.stop), "--yes")
            self.kw[m][slots.start:slots.stop] = self.kwh[m][slots.start:slots.stop] = [None] * len(slots)
        else:
            for i in slots:
                self.kw[m][i], self.kwh[m][i] = r.randrange(500, 5000) / 1000, 1000 + (20 * i + r.randrange(8)) / 1000
            self.send(run, m, slots)
        self.area.cache_clear()

    def check(self, run):
        r = self.r
        width = r.choice((1, 1, 24))
        first = r.randrange(1, self.HOURS // width // 2) * width
        hours = range(first, r.randrange(first // width + 1, self.HOURS // width - 1) * width, width)
        window = {"feeder": self.FEEDER, "from": stamp(T + HOUR * hours.start), "to": stamp(T + HOUR * hours.stop), "every": f"{width}h"}
        sums = lambda **more: {(row["meter"], (seconds(row["time"]) - T) // HOUR): float(row["sum"]) for row in run.get("summary", **window, **more)}
        run.judge("long totals", window, sums(channel="long.kw", total="true"),
                  {("", h): sum(self.area(m, i) for m in self.METERS for i in range(h, h + width)) / (HOUR * width) for h in hours})
        run.judge("long increases", window, sums(channel="long.kwh", increase="true"),
                  {(str(m), h): self.register(m, h + width) - self.register(m, h) for m in self.METERS for h in hours})

    def check_points(self, run):
        for m in self.METERS:
            got = {(p["channel"], i): float(p["value"]) for i, p in enumerate(run.get("points", meter=m))}
            held = [(name, v) for name, values in (("long.kw", self.kw[m]), ("long.kwh", self.kwh[m])) for v in values if v is not None]
            run.judge("long points", m, got, {(name, i): v for i, (name, v) in enumerate(held)})


class Street:
    """Meters of a steady load each, whose transformers change on the hour. Hour -1 stands for a row with no date."""
    HOURS = 12

    def __init__(self, seed, k):
        self.r, self.feeders, self.names = random.Random(f"{seed}/street{k}"), (8000 + 2 * k, 8001 + 2 * k), [f"T{k}{x}" for x in "abc"]
        self.rows = {m: {} for m in range(800000 + 100 * k, 800012 + 100 * k)}

    def send(self, run, m):
        run.write([f"street,feeder={self.feeders[m % 2]},meter={m} kw={self.load(m)} {T + 600 * i}" for i in range(6 * self.HOURS + 1)])

    def fill(self, run):
        for m in self.rows:
            self.send(run, m)
        self.assign(run)

    def load(self, m):
        return float(1 << m % 100)

    def on(self, m, hour):
        return self.rows[m].get(max((h for h in self.rows[m] if h <= hour), default=None), "")

    def assign(self, run):
        r = self.r
        rows = [(r.choice(list(self.rows)), r.randrange(-1, self.HOURS), r.choice(self.names + [""])) for _ in range(r.randint(1, 6))]
        body = "meter,valid_from,transformer\n" + "".join(f"{m},{stamp(T + HOUR * h) if h >= 0 else ''},{name}\n" for m, h, name in rows)
        run.cli("meters", "load", "-", input=body)
        for m, h, name in rows:
            self.rows[m][h] = name

    def change(self, run):
        if self.r.random() < 0.75:
            return self.assign(run)
        m = self.r.choice(list(self.rows))
        run.cli("delete", "--meter", str(m), "--yes")
        self.rows[m] = {}
        self.send(run, m)

    def check(self, run):
        name, window, want = self.r.choice(self.names), {"from": stamp(T), "to": stamp(T + HOUR * self.HOURS)}, collections.defaultdict(float)
        run.judge("points by an attribute", name, points_of(run.get("points", where=f"transformer={name}", **window)),
                  {(str(self.feeders[m % 2]), str(m), "street.kw", T + 600 * i): self.load(m) for m in self.rows for i in range(6 * self.HOURS) if self.on(m, i // 6) == name})
        for m in self.rows:
            for h in range(self.HOURS):
                want[self.on(m, h), T + HOUR * h] += self.load(m)
        rows = run.get("summary", feeder="%d..%d" % self.feeders, every="1h", by="transformer", **window)
        run.judge("totals by an attribute", self.feeders, {(row["transformer"], seconds(row["time"])): float(row["sum"]) for row in rows}, want)


def check(o, root, clusters):
    r, place = random.Random(o.seed), f"{root}/backups"
    clusters.append(c := Cluster(root, 10, ["--repair-after", "15s"]))
    c.found(o.program)
    run, fleet, history, streets = Run(c, o.program), Fleet(), History(o.seed), [Street(o.seed, k) for k in range(2)]
    run.cli("declare", "ids", o.ids)
    run.cli("declare", "ignored-tags", "firmware")
    time.sleep(6)
    planned = lambda: sum(open(log).read().count("why=plan") for log in glob.glob(f"{c.root}/*.log"))
    run.beside_faults(r, [functools.partial(fleet.send, run, o.seed, w) for w in range(fleet.WRITERS)], cue=planned)
    run.counts["steps of presplitting"] = planned()
    say("the fleet has reported", dict(run.counts))
    run.beside_faults(r, [functools.partial(part.fill, run) for part in (history, *streets)])
    say("the history is loaded")
    end = now() + o.seconds

    def work(part):
        while now() < end:
            part.change(run)
            part.check(run)

    def back_up():
        run.cli("backup", place, "--read-back-one-in", "3", "--rate", "64MiB")
        run.counts["backups"] += 1

    def keep_backing_up():
        while now() < end:
            back_up()
            time.sleep(5)

    def shut_down():
        time.sleep(o.seconds / 3)
        with run.striking:
            say(run.cli("shutdown").strip())
            c.open.clear()
            for p in c.procs.values():
                p.wait(30)
            away, *rest = r.sample(sorted(c.procs), c.n)
            del c.procs[away]
            for i in rest:
                c.start(i)
            for i in rest:
                c.ready(i)
            fleet.check(run)
            run.cli("status", "--wait", "--timeout", "120s")

    run.beside_faults(r, [functools.partial(work, part) for part in (history, *streets)] + [keep_backing_up, shut_down])
    run.beside_faults(r, [back_up])

    def check_all():
        fleet.check(run)
        history.check_points(run)
        for part in (history, *streets) * 3:
            part.check(run)

    check_all()
    c.close()
    say("restoring", dict(run.counts))
    clusters.append(c := Cluster(root, 7))
    c.found(o.program)
    run.c = c
    run.beside_faults(r, [lambda: say(run.cli("restore", place, "--rate", "1MiB").strip())])
    check_all()
    say(dict(run.counts))
    print(f"FAILED: {dict(collections.Counter(run.wrong))}" if run.wrong else "PASSED")
    return int(bool(run.wrong))


def main():
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    p.add_argument("program", type=os.path.abspath)
    p.add_argument("--seed", type=int, default=1)
    p.add_argument("--ids", choices=("unique", "undeclared"), default="unique")
    p.add_argument("--seconds", type=int, default=90)
    p.add_argument("--keep", action="store_true", help="keep the folders and the logs")
    o = p.parse_args()
    enter_namespace()
    root, clusters = tempfile.mkdtemp(prefix="featurecheck"), []
    try:
        return check(o, root, clusters)
    except Stuck as e:
        print("INCONCLUSIVE:", e)
        return 2
    finally:
        for c in clusters:
            c.close()
        say("kept", root) if o.keep else shutil.rmtree(root)


if __name__ == "__main__":
    sys.exit(main())
