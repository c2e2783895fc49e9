# Import took a table's time of loading, or left out its zone, if the true one was a folder

**Found by** a model testing files from real writers, with tables that pandas had partitioned.

**How it showed.** Daily reads under `read_date=2026-01-13`, with a column `loaded_at`, were all saved at the time of loading, so each day replaced the last. Local times under `timezone=America%2FChicago` were saved as UTC. Both exited with 0. Unpartitioned, both tables were asked about.

**The cause.** A folder that looked like a date was dropped on the assumption that the rows say the same, which nothing checked. The rules for a column that gives a zone were not applied to folders.

**The fix.** A dated folder is asked about if most rows lie outside it in every zone, or if their only time is named as one of handling. A folder that is itself so named is left out, since late readings under `ingest_date` are ordinary. So is `dt` or `ds` above a plain `time`, with a note.
A folder that gives a zone is asked about if the times have none, unless `--tz` agrees.

A model testing the first form found that it judged `year=/month=/day=` as only a year, and refused `month=2026-01-01` as one day. Both are mended.

**What is left.** A folder with a Unix time is not compared with the rows. A column of load times with a plain name, such as `timestamp`, and within 14 hours of its folder's day, cannot be told from the readings' own.

**The test** is `TestFoldersThatPartitionATable`.
