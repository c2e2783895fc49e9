# After an upgrade, `purge` passed while the manifest named a deleted series

**Found by** a model testing upgrades.

**How it showed.** A meter was deleted under the earlier release. After the upgrade `purge` passed, and all three keepers' manifests had its channel's name.

**Cause.** [The file is written anew](manifest-keeps-a-deleted-name.md) when a delete ends, but that one had ended already. The old file stayed until a store was next saved.

**Fix.** A manifest of an earlier version counts as a remnant, and the first flush after a start replaces it, even if nothing has changed.

**Test.** `TestAPurgeWaitsUntilAnEarlierReleasesManifestIsWrittenAnew`.
