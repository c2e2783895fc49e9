#!/usr/bin/env python3
"""Real Telegraf (TELEGRAF_BIN), with the agent settings of the manual in METERLINE_SRC, has a backlog of 100,000 lines of about 400 bytes after its gateway was down.
One line has a string field beside its numbers. Every reading should arrive, by each of the three outputs. --control has lines of about 250 bytes."""
from kit import *
import re

need(os.environ.get("TELEGRAF_BIN") and os.environ.get("METERLINE_SRC"), "set TELEGRAF_BIN and METERLINE_SRC")
agent = re.search(r"\[agent\].*?\n\n", open(os.environ["METERLINE_SRC"] + "/docs/guide/collectors.md").read(), re.S)[0]
N, wrong = 100_000, []
fields = "kw=1," + ",".join(f"reactive_energy_import_tariff_{i:02}=12345.678" for i in range(4 if CONTROL else 8))
with Cluster(spare=2) as c:
    must(c, "buckets", "set", "--all")
    for f, (output, names) in enumerate([("influxdb", 'database="m"'), ("influxdb_v2", 'bucket="m"\norganization="g"\ntoken="x"'), ("influxdb_v3", 'database="m"\ntoken="x"')], 1):
        with open(f"{c.root}/t.conf", "w") as conf:
            conf.write(f'{agent}[[outputs.{output}]]\n{names}\nurls=["http://{c.addr(5)}"]\n[[inputs.socket_listener]]\nservice_address="tcp://{c.addr(6)}"\n')
        c.procs[6] = subprocess.Popen([os.environ["TELEGRAF_BIN"], "--config", conf.name], stderr=open(f"{c.root}/t.log", "w"))
        feed = until(lambda: (s := socket.socket()).connect_ex(("127.0.0.1", c.ports[6])) == 0 and s, 20, "Telegraf did not start")
        note = 'note="tamper",'
        feed.sendall("".join(f"power,feeder={f},meter={f}{i % 500:03} {note * (i == 7)}{fields} {T + i // 500}000000000\n" for i in range(N)).encode())
        time.sleep(3)
        gateway(c, 5)
        stored, since = 0, time.time()
        while stored < N and time.time() < since + 15:
            time.sleep(1)
            if (now := sum(int(r["count"]) for r in table(must(c, "query", "--feeder", str(f), "--channel", "power.kw", "--every", "1d", "--format", "csv")))) > stored:
                stored, since = now, time.time()
        print(output, stored, [l[21:170] for l in open(f"{c.root}/t.log").readlines()[-3:]])
        wrong += [f"{output} delivered {stored} of {N} lines"] * (stored < N)
        c.kill(5, 6)
bug("; ".join(wrong)) if wrong else print("OK")
