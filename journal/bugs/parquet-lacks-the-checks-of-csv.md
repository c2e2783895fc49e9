# Parquet lacked the checks of CSV

**Found by** a model testing as a data team.

**How it showed.** With exit 0, readings were dated by `received_at`, in 2034, at midnight or an hour late. Ids such as `8812.0` made new meters, and kWh joined Wh in one series.
Local times in INT96 were taken for UTC. Decimal ids were refused, and no flag saved both passes of the repeated hour.

**Cause.** Parquet had a layout and a reader of its own.

**Fix.** [Both are gone](../parquet-as-rows.md), and that page has the cost. INT96 has no zone unless Spark wrote it.

**Tests.** `checkAsParquet` writes the suite's tables as Parquet, with types and as text, and wants the same points or a refusal of both. That is about 1,100 tables.
It leaves out what is no one table: titles, uneven rows, broken quotes, and cells between spaces. Also `TestParquetTypes` and `TestTimesInINT96`.
