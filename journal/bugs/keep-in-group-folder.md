# `--keep` removed no points in a folder shared by a group

**Found by** a model testing backups.

**How it showed.** The manifests went, the command failed with "permission denied", and an erased meter stayed in the files.

**Cause.** The umask took the group's right to write from the folders that nodes made.

**Fix.** If a group may write the place's folder, each folder and file under it is given to that group.

**Test.** `TestAGroupThatSharesAFolderMayRemoveItsObjects`.
