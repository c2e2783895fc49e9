# The files of a partitioned table replaced each other's readings

**Found by** a model testing as a data team.

**How it showed.** A table was partitioned by channel, and each file imported in turn. All went to the channel `value`, so volts replaced kWh, with no note.

**Cause.** The channel was only in the folder's name, and the import never looked at the path. DuckDB partitions CSV in the same way.

**Fix.** [Folders called `name=value`](../parquet-as-rows.md#folders) give the feeder, the meter or the channel. One that may tell readings apart is asked about. A pipe has no path, so it cannot be helped.

**Test.** `TestFoldersThatPartitionATable`.

**Cost.** Some files that were taken now need a flag.
