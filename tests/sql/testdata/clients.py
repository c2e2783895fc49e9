"""Prints what Python's drivers get from a server, given libpq's connection string."""
import datetime
import decimal
import sys

import adbc_driver_postgresql.dbapi
import pandas
import psycopg
import psycopg2
import sqlalchemy

server = sys.argv[1]
query = "select *, value::int as whole, time::date as day from readings where meter = '7' and channel = 'kw' order by 1, 4"

with psycopg.connect(server) as db:
    since = datetime.datetime(2025, 11, 1, tzinfo=datetime.timezone.utc)
    for binary in [False, True] * 4:  # it prepares a statement that it has seen five times
        print(db.execute(
            "select meter, time + %s, value::numeric * %s, %s, %s from readings where meter = any(%s) and time > %s and value > %s order by 1, 2, 3 limit %s",
            [datetime.timedelta(hours=36), decimal.Decimal("1.50"), since.date(), None, ["7", "a"], since, 2.5, 3], binary=binary).fetchall())
    with db.cursor("named") as cursor:
        cursor.execute(query)
        print(cursor.fetchmany(2), len(cursor.fetchall()))
    with db.cursor().copy(f"copy ({query}) to stdout") as copy:
        print(list(copy.rows()))
    try:
        with db.transaction():
            db.execute("select 1 / 0")
    except psycopg.errors.DivisionByZero:
        print(db.execute("select 'goes on'").fetchone())

for driver in psycopg, psycopg2:
    engine = sqlalchemy.create_engine(f"postgresql+{driver.__name__}://", creator=lambda: driver.connect(server))
    for frame in pandas.read_sql(query, engine), pandas.read_sql_table("latest", engine).sort_values(["feeder", "meter", "channel"]):
        print(frame.dtypes.to_dict(), frame.to_csv(index=False))
    inspector = sqlalchemy.inspect(engine)
    print(sorted(inspector.get_table_names()), inspector.get_columns("readings"), inspector.get_indexes("readings"), inspector.get_columns("meters"))

with adbc_driver_postgresql.dbapi.connect(server) as db, db.cursor() as cursor:
    for text in query, "select count(*), round(avg(value)::numeric, 2), max(time) - min(time) from readings where channel = 'v'", query + " limit 0":
        cursor.execute(text)
        table = cursor.fetch_arrow_table()
        print(table.schema, table.to_pylist())
