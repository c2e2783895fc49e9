# Half-restored answers passed for whole

**Found by** the developers, who wrote it down as a limit; shown on real processes by a model testing backups.

**How it showed.** With `--overwrite` nothing was marked, and with `--feeder` nothing by meter. With `--skip-directory`, a range vouched for a meter whose other feeder the backup lacked. No restore marked while it verified.

**Cause.** Marks had no times, so those of a cluster in use would have stopped all its queries. Ranges kept their proofs when the directory was marked.

**Fix.** Marks have times, and the manifest says which. Every restore marks the directory, takes back the ranges' proofs, and marks its feeders, before it verifies. It costs the queries by meter, at those times, of any meter between those of a restored feeder.

**Test.** `TestEveryRestoreMarksByFeederAndByMeter`, `TestAnEarlyBackupIsMarkedNarrowlyOnceItIsVerified`, `TestARestoreThatFailsBeforeWritingLiftsItsMarks`.
