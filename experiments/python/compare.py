"""Reads the benchmark's data into pyarrow tables, through a gateway and through the package, and prints the CPU of each.

usage: compare.py METERLINE METERLAB, with the package installed. It needs Linux, and ports 28420 to 28430.
"""
import collections, glob, http.client, subprocess, sys, tempfile, time

import pyarrow as pa

import meterline

program, lab = sys.argv[1:]
NODE, GATEWAY = "127.0.0.1:28420", "127.0.0.1:28430"


def stamp(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def cpu(pid):
    return sum(int(open(task).read().split()[0]) for task in glob.glob(f"/proc/{pid}/task/*/schedstat")) / 1e9


def compare(gateway_pid):
    db, web = meterline.connect(NODE), http.client.HTTPConnection(GATEWAY)

    def package(by, name, start, end):
        return db.query(**{by: name}, from_=stamp(start), to=stamp(end)).to_arrow()

    def gateway(by, name, start, end):
        web.request("GET", f"/v1/points?{by}={name}&from={stamp(start)}&to={stamp(end)}&format=arrow")
        answer = web.getresponse()
        table = pa.ipc.open_stream(answer, options=pa.ipc.IpcReadOptions(use_threads=False)).read_all()
        answer.read()
        return table

    def names(column, at):
        return db.query(all=True, from_=stamp(at), to=stamp(at + 20)).to_arrow()[column].to_pylist()

    # The windows are too old to be followed.
    hour = int(time.time()) // 3600 * 3600 - 2 * 3600
    meters = sorted(set(names("meter", hour - 80 * 86400)))
    feeders = sorted(name for name, count in collections.Counter(names("feeder", hour + 1800)).items() if count > 200)
    daily = collections.Counter()
    for kind, share, by, subjects, start, length in [
        ("meter-1h", 0.35, "meter", meters, hour - 3600, 3600), ("meter-1d", 0.25, "meter", meters, hour - 86400, 86400),
        ("meter-90d", 0.1, "meter", meters, hour - 90 * 86400, 90 * 86400),
        ("feeder-5m", 0.2, "feeder", feeders, hour - 1800, 300), ("feeder-1h", 0.1, "feeder", feeders, hour - 3600, 3600),
    ]:
        for name in subjects:
            one, other = (way(by, name, start, start + length).select(["time", "value"]) for way in (gateway, package))
            assert one.num_rows > 0 and one.equals(other), (kind, name)
        took = {}
        for way in gateway, package:
            began, used, count = time.time(), time.process_time() + cpu(gateway_pid), 0
            while time.time() < began + 1 or count % len(subjects):
                way(by, subjects[count % len(subjects)], start, start + length)
                count += 1
            took[way.__name__] = 1000 * (time.process_time() + cpu(gateway_pid) - used) / count
            daily[way.__name__] += share * took[way.__name__]
        print(kind, *(f"{way} {ms:.2f}" for way, ms in took.items()))
    print("daily", *(f"{way} {ms:.2f}" for way, ms in daily.items()), "ms of CPU")


with tempfile.TemporaryDirectory() as folder:
    cluster = subprocess.Popen([program, "up", "--dir", folder, "--port", "28420"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    front = None
    try:
        next(line for line in cluster.stdout if line.startswith("ready"))
        front = subprocess.Popen([program, "gateway", "--addr", NODE, "--listen", GATEWAY], stderr=subprocess.DEVNULL)
        load = "--meters 10000 --long-meters 8 --past-feeders 4 --past-hours 4 --fleet-history 10m --rate 1 --warmup 0s --duration 2s"
        subprocess.run([lab, "bench", "--addr", NODE, *load.split()], capture_output=True)
        compare(front.pid)
    finally:
        for process in filter(None, (front, cluster)):
            process.terminate()
            process.wait()
