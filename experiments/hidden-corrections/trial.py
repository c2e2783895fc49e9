#!/usr/bin/env python3
"""Has release a8378ce3 hide some corrections. See README.md."""
import zipfile
from cluster import *

OLD, NEW = os.path.abspath(os.environ["METERLINE_A8378CE3"]), binary()
METERS = range(100000, 112000)
LATE = METERS[7:1000:100]  # these leave feeder 7 a minute after the others
NO_FEEDER = '""'


def point(feeder, meter, at, value):
    return f"p{',feeder=' + feeder if feeder else ''},meter={meter} kw={value} {T + at}"


class Fleet(Cluster):
    def __init__(self):
        super().__init__()
        self.bin, self.corrected = OLD, []

    def addr(self, i):
        return f"127.84.22.1:{self.ports[i]}"  # the folders remember it, and no test listens there

    def start(self, *nodes):
        for i in nodes:
            self.env["METERLINE_NAME"] = f"n{i}"
            super().start(i)

    def stop(self, *nodes):
        self.signal(signal.SIGTERM, *nodes)
        for i in nodes:
            self.procs.pop(i).wait()

    def run(self, *args):
        done = self.cli(*args, timeout=120)
        need(done.returncode == 0, f"{args}: {done.stderr}")

    def damage(self):
        self.save([point("9", m, 0, 5) for m in (1, 999999)] + [point("7", m, 0, 1) for m in METERS])
        self.save([point("", m, 60, 2) for m in METERS if m not in LATE])
        self.save([point("7", m, 60, 2) for m in LATE])
        self.save([point("", m, 120, 3) for m in METERS])
        self.correct()
        self.correct()
        need(self.copies(NO_FEEDER)[0] == dict.fromkeys(self.corrected, 9), "the corrections were not hidden")
        os.mkdir(f"{self.root}/backups")
        self.run("backup", f"{self.root}/backups")

    def correct(self):
        meter = LATE[len(self.corrected)]
        self.corrected.append(meter)
        self.save([point("", m, 120 + 60 * len(self.corrected), 4) for m in METERS[1000:2000]] + [point("", meter, 60, 9)])

    def copies(self, feeder):
        """The corrected readings' values on one feeder, and whether the answer is marked."""
        def ask():
            done = self.cli("query", "--feeder", feeder, "--meter", ",".join(map(str, self.corrected)), "--partial", "--format", "csv")
            return (done.returncode == 0 or done.returncode == 3 and "ridding" not in done.stderr) and done
        done = until(ask, 60, "no answer")
        rows = [r for r in csv.DictReader(io.StringIO(done.stdout)) if r["time"] == "2026-01-01T00:01:00Z"]
        return {int(r["meter"]): float(r["value"]) for r in rows}, done.returncode == 3

    def check(self, when, marked=False):
        (unnamed, unnamed_marked), (named, named_marked) = self.copies(NO_FEEDER), self.copies("7")
        if lost := [m for m in self.corrected if 9 not in (unnamed.get(m), named.get(m)) or m not in named]:
            bug(f"{when}, the meters {lost} have lost a value")
        if marked and not (unnamed_marked and named_marked):
            bug(f"{when}, an answer with a disputed reading is unmarked")
        print(f"{when}: {len(self.corrected)} corrections kept, {len(unnamed)} of them beside an older value", flush=True)
        return len(unnamed)

    def roll(self, program):
        self.bin = program
        for i in range(self.n):
            self.stop(i)
            self.start(i)
            until(lambda: self.get("/ready", i)[0] == 200, 60, f"node {i} is not ready")

    def survey(self):
        self.run("restore", f"{self.root}/backups", "--feeder", "9", "--overwrite")


def archive(c, path):
    c.stop(*range(c.n))
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as out:
        for folder, _, names in os.walk(c.root):
            for name in names:
                if folder != c.root and name != "lock":
                    out.write(f"{folder}/{name}", os.path.relpath(f"{folder}/{name}", c.root))


def unspared(c):
    c.survey()
    c.check("after a survey by a8378ce3")


def roll(c):
    for program, when in (NEW, "rolled forward"), (OLD, "rolled back"), (NEW, "rolled forward again"):
        c.roll(program)
        c.correct()
        c.check(when)
    c.survey()
    c.check("after a survey at version 4")
    for program, when in (OLD, "rolled back after it"), (NEW, "rolled forward after it"):
        c.roll(program)
        hidden = c.check(when)
    c.run("upgrade", "finish")
    c.check("after finish", marked=True)
    c.correct()
    c.survey()
    if c.check("after a survey at version 5", marked=True) != hidden:
        bug("version 5 hid a correction")
    c.save([point("", m, 60, 9) for m in c.corrected])
    c.run("loss", "resent", "--all")
    rows = until(lambda: c.points(meter=",".join(map(str, c.corrected))), 90, "the marks stay")
    if [r for r in rows if r[2] == T + 60] != [("7", str(m), T + 60, 9) for m in c.corrected] or c.check("written again"):
        bug("writing the corrections again did not mend them")
    if (count := len(until(lambda: c.points(feeder=f"{NO_FEEDER},7"), 30, "no answer"))) != 3 * len(METERS) + 1000 * len(c.corrected):
        bug(f"{count} points are left")


with Fleet() as fleet:
    fleet.damage()
    {"archive": archive, "roll": roll, "unspared": unspared}[sys.argv[1]](fleet, *sys.argv[2:])
