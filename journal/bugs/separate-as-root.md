# `node separate` left files that only root could read

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** After `sudo meterline node separate`, `identity.json` was root's, so the service's node could not read it.

**Cause.** The file is replaced by a new one, which belongs to whoever runs the command.

**Fix.** Run as root, the command gives what it makes to the folder's owner.

**Test.** `TestFolderThatRootSeparatesStaysItsOwners`.
