"""Reads one answer in every form, with each program that users bring, and compares it with the JSON."""
import gzip, io, json, subprocess, sys, tempfile, urllib.request

import duckdb, pandas, polars, pyarrow, pyarrow.ipc

near, far, count = sys.argv[1], sys.argv[2], int(sys.argv[3])
get = lambda url: urllib.request.urlopen(url).read()
curl = lambda *args: subprocess.run(["curl", "-sSf", *args], check=True, stdout=subprocess.PIPE).stdout

text = get(near + "&format=json")
want = pandas.DataFrame(json.loads(text)["points"])
want["time"] = pandas.to_datetime(want["time"], format="ISO8601").dt.as_unit("ns")
assert len(want) == count, len(want)


def check(reader, got):
    for column in ["feeder", "meter", "channel", "time", "value"]:
        assert len(got) == count and (got[column].astype(want[column].dtype) == want[column]).all(), (reader, column)


for url in [far + "&format=arrow", near + "&format=arrow", far + "&format=arrow-plain"]:
    for partial in ["", "&partial=true"]:
        body = get(url + partial)
        table = pyarrow.ipc.open_stream(body).read_all()
        table.validate(full=True)
        frame = polars.read_ipc_stream(io.BytesIO(body))
        if partial:
            assert "no majority" in table["missing"][count].as_py() and "no majority" in frame["missing"][count]
            assert table["missing"].null_count == count and table["value"].null_count == frame["meter"].null_count() == 1
        stream = pyarrow.ipc.open_stream(body)
        check("pyarrow", table.combine_chunks().slice(0, count).to_pandas())
        check("polars", frame.head(count).to_pandas())
        check("duckdb", duckdb.sql("select * from stream where value is not null").to_arrow_table().to_pandas())

assert curl("--compressed", near + "&format=json") == text
zipped, ids = curl("-H", "Accept-Encoding: gzip", near), {"feeder": str, "meter": str}
assert gzip.decompress(zipped) == curl(near) and len(zipped) < 10 * count
check("pandas", pandas.read_csv(near, storage_options={"Accept-Encoding": "gzip"}, dtype=ids, float_precision="round_trip", parse_dates=["time"], date_format="ISO8601"))
check("polars", polars.read_csv(zipped, schema_overrides=ids, try_parse_dates=True).to_pandas())
with tempfile.NamedTemporaryFile(suffix=".csv.gz") as file:
    file.write(zipped)
    file.flush()
    check("duckdb", duckdb.sql("from read_csv(?, types={feeder: 'text', meter: 'text'})", params=[file.name]).to_arrow_table().to_pandas())
