# `purge` passed over files that could still be read

**Found by.** Models testing storage and reviewing the code, by reading.

**How it showed.** Shown only in tests. `purge` did not count a file that a merge had replaced and a slow scan still held, nor a deleted file that a power cut would bring back.

**Cause.** A delete marked only the files of the present view. Neither the log nor the store synced its folder after deleting.

**Fix.** A delete also marks replaced files with its keys. A file counts until its folder has been synced.

**Test.** `TestAPurgeWaitsForAReplacedFileThatAScanHolds`, `TestACleanedFileStaysGoneAfterAPowerCut`.
