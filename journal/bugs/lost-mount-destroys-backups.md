# A lost mount destroyed every backup

**Found by** a model testing backups.

**How it showed.** The folder was unmounted on one node while it copied. The backup was listed as finished without its files, and `--keep 1` removed the sound one.

**Cause.** A node looked for the backup only as its task began, and made any missing folder. The command believed the nodes. Pruning removed manifests before it had read what was to stay.

**Fix.** A task looks before each object that it stores, and at its end; if the place has gone, the command does the work. The command finds every index and piece in its own view before it finishes. Pruning reads first. It costs a listing for each object, and for each part.

**Test.** `TestATaskThatLosesItsFolderStoresNothingMore`, `TestNoBackupIsFinishedWithoutItsObjects`, `TestPruneRemovesNothingUnlessWhatStaysCanBeRead`.
