# Import misread the types that Parquet lacks

**Found by** a model testing files from real writers, as leads from dry runs. Each repeated.

**How it showed.** A time of day that was a DuckDB interval was left out, and the reading was saved at midnight. As a duration of pandas or polars it was also saved as a channel, and so was a pandas period, as its ordinal.
A range index called `feeder` is in no column, so the readings were saved with no feeder. All exited with 0.

**The cause.** Only the columns' own types were read. Durations and periods are stored as bare integers, and their meaning is in the file's metadata.

**The fix.** Intervals and durations are spelt as times of day, and then meet the rules of CSV. Periods are left out with a note, or asked about by their names. An index that is not stored is refused if its name bears on the readings.
Arrow's reader of schemas allocates by a length that it does not check, so the few fields that matter are read with the FlatBuffers library.

**The test** is `TestTypesThatParquetLacksAreNotReadings`, on files of DuckDB 1.5.1, pandas 3.0.6 and polars 1.44.2.

**A first form was wrong.** A model testing it found that it added any duration to a date, such as an outage's length, which CSV had always done too. Such a column is now asked about, unless it is named as a time of day. It also called the NaN in pandas' JSON damage.
