# `--keep 1` left erased points after a manifest was deleted

**Found by** a model testing backups.

**How it showed.** Numbers began again at 1, and the files of backup 5 stayed.

**Cause.** The number came from the manifests alone, and pruning spares higher ones.

**Fix.** With no manifest, numbers go on from the highest among the parts.

**Test.** `TestNumbersGoOnAfterTheLastManifestIsDeleted`.

**What that left.** Another model testing backups deleted the newest of two manifests. The next backup took its number, and half the time sorted before its files.
Numbers now always go on from the highest among manifests and parts. `TestNumbersGoOnAfterTheNewestOfTwoManifestsIsDeleted`.
