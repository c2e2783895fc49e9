# `restore --overwrite` does not undo a correction that named a feeder

**Found by** a model testing recent fixes.

**How it shows.** Readings with no feeder are backed up, and wrongly corrected by a file that names the feeder. The restore succeeds, and queries still give the correction.

**Cause.** The correction has other keys, which a restore leaves alone, and it hides the copy with no feeder.

**Still open.** No fix was tried. A restore would have to delete points that its backup never had, or refuse where a restored reading has since been given its feeder, which is also what sound data looks like.
To delete the correction and restore again works.

**Test.** `TestOverwriteUndoesACorrectionThatNamedAFeeder` is expected to fail, and requires that this remedy works.
