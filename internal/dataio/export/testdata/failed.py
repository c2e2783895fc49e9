"""Has each program that users bring read each column of some failed CSV answers. It must refuse them, but not their rows alone."""
import pathlib, sys

import duckdb, pandas, polars, pyarrow.csv

readers = {
    "pandas": lambda f, c: pandas.read_csv(f, usecols=[c]),
    "polars": lambda f, c: polars.read_csv(f, columns=[c]),
    "lazy polars": lambda f, c: polars.scan_csv(f).select(c).collect(),
    "pyarrow": lambda f, c: pyarrow.csv.read_csv(f, convert_options=pyarrow.csv.ConvertOptions(include_columns=[c])),
    "duckdb": lambda f, c: duckdb.connect().sql(f"select {c} from '{f}'").fetchall(),
}
accepted = []
for failed in sorted(pathlib.Path(sys.argv[1]).iterdir()):
    rows, sound = failed.read_bytes().split(b"ERROR")[0].rstrip(b'"'), failed.with_name("sound.csv")
    sound.write_bytes(rows)
    for column in rows.split()[0].decode().split(","):
        for name, read in readers.items():
            read(str(sound), column)
            try:
                read(str(failed), column)
            except Exception:
                continue
            accepted.append(f"{name} takes column {column} of {failed.name}")
sys.exit("\n".join(accepted) or None)
