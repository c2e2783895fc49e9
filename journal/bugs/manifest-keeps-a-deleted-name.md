# A deleted channel's name stayed in the manifest

**Found by** the project, which had listed it among the known issues.

**How it showed.** The name was still in the file when the delete was over.

**Cause.** The manifest is a list of edits, and an earlier one held the delete's selection until the file had grown enough to be written anew.

**Fix.** The edit that ends a delete writes the file anew.

**Test.** `TestAFinishedDeleteLeavesNoNameInTheFile`.

**Again.** A model testing deletes under disk faults found the name there after `purge` had passed. `purge` went by the store in memory, which ends a delete before that edit is saved.
The manifest now counts as a remnant for as long as it names a delete, or its last write has failed. `TestAPurgeWaitsUntilTheManifestNamesNoDelete`.

**A third time.** A model testing `purge` deleted all that a file held. Earlier edits named the file's first and last series, and the delete ended before it was ever saved, so no edit was seen to end it. A former keeper's manifest kept such names too.
The file is now written anew whenever a store has finished a delete, and whenever one is dropped. `TestTheManifestKeepsNoNameOfAFileThatWentWhole`.
