"""tests/python_test.go starts a cluster with credentials, and runs these against the installed wheel."""

import concurrent.futures
import contextlib
import datetime
import gc
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
import warnings
import zoneinfo
from collections.abc import Callable, Iterator
from typing import Any

import duckdb
import pandas
import polars
import pyarrow as pa

import meterline

PROGRAM, ADDRS, SECRETS = (os.environ["TEST_" + name] for name in ("PROGRAM", "ADDRS", "SECRETS"))
NODES = [int(pid) for pid in os.environ["TEST_NODES"].split(",")]
READER = os.path.join(SECRETS, "read")
ODD_ID = 'a, "b"..c*'
UTC = datetime.timezone.utc
# The fleet of the Go test is on feeders 0 to 7.
FLEET: dict[str, Any] = {"feeder": "0..7", "channel": "kw"}
# setUpModule sets these.
db: meterline.Connection
fleet_rows: int


def command(*arguments: str, input: bytes | None = None) -> bytes:
    options = ["--addr", ADDRS, "--credentials", os.path.join(SECRETS, "admin"), "--timeout", "60s"]
    return subprocess.run([PROGRAM, *arguments, *options], input=input, stdout=subprocess.PIPE, check=True).stdout


def connect(timeout: float = 60) -> meterline.Connection:
    return meterline.connect(ADDRS, credentials=READER, timeout=timeout)


def plain(table: pa.Table) -> pa.Table:
    """Floats are compared by their bits, since some are NaN."""
    table.validate(full=True)
    columns = [column.cast(pa.string()) if pa.types.is_dictionary(column.type) else column for column in table.columns]
    return pa.table([c.combine_chunks().view(pa.int64()) if c.type == pa.float64() else c for c in columns], table.column_names)


@contextlib.contextmanager
def paused() -> Iterator[None]:
    for node in NODES:
        os.kill(node, signal.SIGSTOP)
    try:
        yield
    finally:
        for node in NODES:
            os.kill(node, signal.SIGCONT)
        command("query", "--all", "--latest")


def rows_of(answer: meterline.Answer) -> int:
    return int(answer.to_arrow().num_rows)


def setUpModule() -> None:
    global db, fleet_rows
    db = connect()
    lines = [f"e,feeder=90,meter={meter} kwh={i} {1767225600 + 600 * i}" for meter in (900, 901) for i in range(30)]
    lines += ['e,feeder=91,meter=a\\,\\ "b"..c* kwh=1 1767225600', "e,feeder=92,meter=902 kwh=1 1767225600"]
    lines += [f"e,feeder=92,meter=902 kwh=2 {int(datetime.datetime.now().timestamp()) + 1800}"]
    command("write", "--precision", "s", input="\n".join(lines).encode() + b"\n")
    with tempfile.NamedTemporaryFile(suffix=".csv") as attributes:
        attributes.write(b"meter,transformer,phase\n900,T1,a\n901,T2,\n")
        attributes.flush()
        command("meters", "load", attributes.name)
    fleet_rows = rows_of(db.query(**FLEET))
    assert fleet_rows > 2 * meterline._stream.BATCH_ROWS, fleet_rows


class Answers(unittest.TestCase):
    def test_they_equal_the_command_lines(self) -> None:
        options: dict[str, Any]
        hours = {"feeder": "90", "every": "1h", "from_": "2026-01-01", "to": "2026-01-02"}
        for options in [
            FLEET,
            {"meter": "3,900"},
            {"meter": "absent"},
            {"meter": "3", "from_": "2026-01-01T02:00", "to": "2026-01-01T03:00", "tz": "Europe/Berlin"},
            {"feeder": "0..90", "latest": True},
            {"feeder": "90", "partial": True},
            {"where": "transformer=T2"},
            hours,
            {**hours, "total": True},
            {**hours, "by_feeder": True, "increase": True, "partial": True},
        ]:
            with self.subTest(options):
                flags = [f"--{name.rstrip('_').replace('_', '-')}={value}" for name, value in options.items()]
                want = pa.ipc.open_stream(command("query", "--format", "arrow", *flags)).read_all()
                answer = db.query(**options)
                got = answer.to_arrow()
                self.assertEqual(got.schema, want.schema)
                self.assertTrue(plain(got).equals(plain(want)))
                self.assertEqual(answer.missing, [])

    def test_every_program_takes_one_again_and_again(self) -> None:
        answer = db.query(**FLEET)
        self.assertEqual(pa.table(answer).num_rows, fleet_rows)
        self.assertEqual(answer.to_pandas()["meter"].nunique(), 64)
        self.assertEqual(len(pandas.DataFrame.from_arrow(answer)), fleet_rows)
        self.assertEqual(polars.DataFrame(answer).select(polars.len(), polars.col("meter").n_unique()).row(0), (fleet_rows, 64))
        for _ in range(2):
            self.assertEqual(duckdb.sql("select count(*), count(distinct meter) from answer").fetchone(), (fleet_rows, 64))

    def test_pythons_values_stand_for_text(self) -> None:
        start, berlin = datetime.datetime(2026, 1, 1, 1), zoneinfo.ZoneInfo("Europe/Berlin")
        self.assertEqual(rows_of(db.query(meter=[900, "901"], channel=["e.kwh"], to=start.replace(tzinfo=UTC), last=datetime.timedelta(minutes=30))), 6)
        self.assertEqual(rows_of(db.query(meter=900, from_=start, to=pandas.Timestamp("2026-01-01T01:10:00.000000001"), tz=berlin)), 2)
        self.assertEqual(rows_of(db.query(meter=pandas.Series([900]), from_=start.date(), every=datetime.timedelta(hours=1))), 5)
        self.assertEqual(db.query(meter=[ODD_ID]).to_arrow()["meter"].to_pylist(), [ODD_ID])

    def test_a_fixed_offset_has_no_summer_time(self) -> None:
        for name, hours in [("CET", 0), ("EET", -1)]:  # the zones of those names are at +01:00 and +02:00
            fixed = datetime.timezone(datetime.timedelta(hours=hours), name)
            first = db.query(meter=900, from_=datetime.datetime(2026, 1, 1, 2), tz=fixed).to_arrow()["value"][0].as_py()
            self.assertEqual(first, 6 * (2 - hours))

    def test_pandas_makes_no_rows_of_batches(self) -> None:
        self.assertRaisesRegex(TypeError, "to_pandas", pandas.DataFrame, db.query(**FLEET))

    def test_attributes_select_and_add_up(self) -> None:
        for partial in False, True:
            total = db.query(where={"transformer": ["T1", "T2"]}, from_="2026-01-01", to="2026-01-01T02:00", every="1h", by=["transformer", "phase"], partial=partial)
            rows = [(row["transformer"], row["phase"], row["count"], row["sum"]) for row in total.to_arrow().to_pylist()]
            self.assertEqual(rows, [("T1", "a", 1, 2.5), ("T1", "a", 1, 8.5), ("T2", None, 1, 2.5), ("T2", None, 1, 8.5)])

    def test_latest_warns_of_readings_ahead(self) -> None:
        answer = db.query(meter=902, latest=True)
        with self.assertWarns(meterline.AheadWarning):
            self.assertEqual(answer.to_arrow()["value"].to_pylist(), [1])
        self.assertTrue(answer.ahead)

    def test_threads_share_a_connection(self) -> None:
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            self.assertEqual(sum(pool.map(lambda meter: rows_of(db.query(meter=meter, channel="kw")), range(64))), fleet_rows)

    def test_memory_is_given_back(self) -> None:
        gc.collect()
        before = pa.total_allocated_bytes()
        small = db.query(meter=900).to_arrow()
        self.assertLess(pa.total_allocated_bytes() - before, 4096)
        next(iter(db.query(**FLEET)))
        del small
        gc.collect()
        self.assertLessEqual(pa.total_allocated_bytes(), before)


class Failures(unittest.TestCase):
    def test_a_bad_request_is_refused_at_once(self) -> None:
        options: Any
        for options in [{}, {"meter": []}, {"feeder": 1, "meter": []}, {"meter": 1.5}, {"meter": b"1"}, {"meter": "1", "channel": []}, {"meter": "a\0"},
                        {"all": True, "where": {}}, {"all": True, "where": {"phase": []}}, {"all": True, "every": "1h", "by": []},
                        {"meter": "1", "last": "soon"}, {"meter": "1", "from_": 5}, {"meter": "1", "total": True}, {"all": "yes"}, {"meter": "1", "tz": "Mars"}]:
            with self.subTest(options), self.assertRaises(meterline.Invalid):
                db.query(**options)
        for options in [{"addr": "nowhere"}, {"addr": ""}, {"timeout": -1}, {"timeout": float("inf")}, {"timeout": 1e30}, {"credentials": os.path.join(SECRETS, "absent")}]:
            with self.subTest(options), self.assertRaises(meterline.Invalid):
                meterline.connect(**{"addr": ADDRS, **options})

    def test_a_writers_credentials_read_nothing(self) -> None:
        with meterline.connect(ADDRS, credentials=os.path.join(SECRETS, "write"), timeout=60) as writer, self.assertRaises(meterline.Denied):
            writer.query(feeder=90).to_arrow()

    def test_a_stream_that_has_failed_never_ends(self) -> None:
        with connect() as closing:
            answer = closing.query(**FLEET)
            reader = answer.to_reader()
            reader.read_next_batch()
        for _ in range(2):
            self.assertRaises(meterline.Closed, reader.read_all)
        self.assertIsNone(answer.missing)
        for read in (pa.table, polars.DataFrame, lambda answer: duckdb.sql("select count(*) from answer").fetchone()):
            with self.assertRaisesRegex(BaseException, "closed"):
                read(answer)

    def test_an_outage_fails_an_answer_or_marks_it(self) -> None:
        with connect(timeout=0.5) as hasty, paused():
            self.assertRaises(meterline.Unavailable, hasty.query(feeder=90).to_arrow)
            answer = hasty.query(feeder=90, partial=True)
            (row,) = answer.to_arrow().to_pylist()
            self.assertIsNone(row["value"])
            assert answer.missing
            self.assertIn(answer.missing[0].reason, row["missing"])
            self.assertIn('"90"', answer.missing[0].start)

    def test_ctrl_c_ends_a_wait(self) -> None:
        batches = iter(db.query(feeder=90))
        with paused(), self.assertRaises(KeyboardInterrupt):
            threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
            next(batches)
        self.assertRaises(meterline.Error, next, batches)
        self.assertEqual(rows_of(db.query(feeder=90)), 60)


def in_child(test: Callable[[], None]) -> None:
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # of a fork beside threads
        child = multiprocessing.get_context("fork").Process(target=test)
        child.start()
    child.join()
    assert child.exitcode == 0, child.exitcode


# Its batches are small and slow, so Arrow is still reading ahead when the program comes to its end.
READS_AHEAD = """
import sys, time, duckdb, meterline
from meterline import _stream

fetch = _stream.Stream._fetch
_stream.Stream._fetch = lambda stream: time.sleep(0.3) or fetch(stream)
_stream.BATCH_ROWS = 1 << 14
answer = meterline.connect(sys.argv[1], credentials=sys.argv[2], timeout=60).query(all=True)
source = {}
print(len(duckdb.sql("select meter, value from source limit 10").fetchall()))
"""


class Processes(unittest.TestCase):
    def test_a_connection_survives_forks(self) -> None:
        inherited, begun = [db.query(**FLEET).to_arrow()], iter(db.query(**FLEET))
        first = next(begun).num_rows

        def read() -> None:
            self.assertEqual(rows_of(db.query(**FLEET)), fleet_rows)

        def child() -> None:
            self.assertRaises(meterline.Closed, next, begun)
            self.assertTrue(plain(inherited.pop()).equals(plain(db.query(**FLEET).to_arrow())))
            in_child(read)
            read()

        in_child(child)
        self.assertEqual(first + sum(batch.num_rows for batch in begun), fleet_rows)

    def test_a_program_exits_while_arrow_reads_ahead(self) -> None:
        for source in ["answer", "answer.to_reader()"]:
            with self.subTest(source):
                done = subprocess.run([sys.executable, "-c", READS_AHEAD.format(source), ADDRS, READER], capture_output=True, timeout=60)
                self.assertEqual((done.returncode, done.stdout, done.stderr), (0, b"10\n", b""))

    def test_an_answer_can_be_sent_to_another(self) -> None:
        self.assertEqual(rows_of(pickle.loads(pickle.dumps(db.query(feeder=90)))), 60)


if __name__ == "__main__":
    unittest.main()
