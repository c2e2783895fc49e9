"""Times an analyst's jobs on the day that main.go has loaded: in Meterline, VictoriaMetrics, and DuckDB on sorted Parquet.

usage: compare.py GATEWAY_URL PEER_URL PARQUET PEER_PID METERLINE_PID... [-- JOB...]

It writes PARQUET if that is missing. Each of Meterline's answers must equal DuckDB's, where that can ask the same.
VictoriaMetrics is asked the nearest thing. Its windows and edges differ, and it has no percentile of many series' readings.
"""
import csv, functools, io, math, os, re, statistics, sys, time, urllib.parse, urllib.request

import duckdb

FROM, TO = "2026-06-01 00:00:00+00", "2026-06-02 00:00:00+00"
END = 1780358400


def readings(channel):
    return f"readings where channel = '{channel}' and time >= '{FROM}' and time < '{TO}'"


def bucket(minutes):
    return f"date_bin('{minutes} minutes', time, 'epoch')"


# Each job has its channel, its SQL, MetricsQL with a step, and the job whose SQL DuckDB runs in its place, if any.
JOBS = {
    "voltage": ("voltage.v", f"select meter, count(*), min(value), max(value) from {readings('voltage.v')} and (value < 207 or value > 253) group by 1 order by 1",
                "min_over_time(voltage.v[1d]) < 207 or max_over_time(voltage.v[1d]) > 253", 0, None),
    "means": ("voltage.v", f"select meter, count(*), min(v), max(v) from (select feeder, meter, {bucket(10)}, avg(value) v from {readings('voltage.v')} group by 1, 2, 3) means where v < 207.001 or v > 253.001 group by 1 order by 1",
              "with (v = avg_over_time(voltage.v[10m])) v < 207 or v > 253", 600, None),
    "top": ("energy.kwh", f"select meter, max(value) - min(value) kwh from {readings('energy.kwh')} group by 1 order by 2 desc, 1 limit 100",
            "topk(100, range_over_time(energy.kwh[1d]))", 0, None),
    "top-increase": ("energy.kwh", f"select meter, sum(sum) from increases('1 day', '{FROM}', '{TO}') where channel = 'energy.kwh' group by 1 order by 2 desc limit 100",
                     "topk(100, increase(energy.kwh[1d]))", 0, "top"),
    "peak": ("power.kw", f"select feeder, max(kw) from (select feeder, t, sum(kw) kw from (select feeder, meter, {bucket(15)} t, avg(value) kw from {readings('power.kw')} group by 1, 2, 3) m group by 1, 2) f group by 1 order by 1",
             "sum(avg_over_time(power.kw[15m])) by (feeder)", 900, None),
    "peak-total": ("power.kw", f"select feeder, max(sum) from totals('15 minutes', '{FROM}', '{TO}') where channel = 'power.kw' group by 1",
                   "sum(avg_over_time(power.kw[15m])) by (feeder)", 900, "peak"),
    "p95": ("voltage.v", f"select feeder, percentile_cont(0.95) within group (order by value) from {readings('voltage.v')} group by 1 order by 1",
            "avg(quantile_over_time(0.95, voltage.v[1d])) by (feeder)", 0, None),
}

arguments, _, chosen = " ".join(sys.argv[1:]).partition(" -- ")
gateway, peer, parquet, peer_pid, *pids = arguments.split()


def fetch(url, body=None):
    return urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "text/plain"}), timeout=120)


def sql(statement):
    return list(csv.reader(io.TextIOWrapper(fetch(gateway + "/v1/sql", statement.encode()))))[1:]


@functools.cache
def bytes_of(statement):
    return sum(int(n) for n in re.findall(r"(\d+) bytes", str(sql("explain analyze " + statement))))


def ask_peer(query, step):
    path, times = ("query_range", {"start": END - 86400 + step, "end": END, "step": step}) if step else ("query", {"time": END})
    answer = fetch(f"{peer}/api/v1/{path}?" + urllib.parse.urlencode({"query": query, **times})).read()
    assert b'"success"' in answer and not re.search(rb'"seriesFetched": ?"0"', answer), answer[:200]


def cpu(processes):
    return sum(int(n) for pid in processes for n in open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()[11:13]) * 1000 / os.sysconf("SC_CLK_TCK")


def cost(processes, work):
    before, began, runs = cpu(processes), time.time(), 0
    while time.time() - began < 0.7:
        work()
        runs += 1
    return (cpu(processes) - before) / runs


def same(ours, theirs):
    return len(ours) == len(theirs) and all(a[0] == b[0] and all(math.isclose(float(x), y, rel_tol=1e-9) for x, y in zip(a[1:], b[1:])) for a, b in zip(ours, theirs))


duck = duckdb.connect(config={"threads": len(os.sched_getaffinity(0)), "memory_limit": "3GB"})
duck.execute("set TimeZone = 'UTC'")
if not os.path.exists(parquet):
    import pyarrow

    streams = lambda: (pyarrow.ipc.open_stream(fetch(f"{gateway}/v1/points?all=true&format=arrow&channel={c}")) for c in ("energy.kwh", "power.kw", "voltage.v"))
    exported = pyarrow.RecordBatchReader.from_batches(next(streams()).schema, (batch for stream in streams() for batch in stream))
    duck.execute(f"copy (select feeder::text feeder, meter::text meter, channel::text channel, make_timestamp(epoch_us(time)) as time, value from exported) to '{parquet}'")
duck.execute(f"create view readings as from '{parquet}'")

print("job, rows, share of the day's blocks that reaches the gateway; then CPU ms as median (least-most) of three turns: Meterline, VictoriaMetrics, DuckDB")
for name in chosen.split() or JOBS:
    channel, statement, metrics, step, stand_in = JOBS[name]
    # Whole numbers are DuckDB's quickest buckets.
    ducks = re.sub(r"date_bin\('(\d+) minutes', time, 'epoch'\)", r"epoch_us(time) // (\1 * 60000000)", JOBS[stand_in or name][1])
    rows = sql(statement)
    assert stand_in or same(rows, duck.execute(ducks).fetchall()), name
    share = bytes_of(statement) / bytes_of(f"select sum(sqrt(abs(value))) from {readings(channel)}")
    stores = [(pids, lambda: sql(statement)), ([peer_pid], lambda: ask_peer(metrics, step)), ([os.getpid()], lambda: duck.execute(ducks).fetchall())]
    turns = zip(*[[cost(*store) for store in stores] for _ in range(3)])
    print(f"{name:13} {len(rows):4} {share:7.2%} ", "  ".join(f"{statistics.median(t):5.0f} ({min(t):.0f}-{max(t):.0f})" for t in turns), flush=True)
