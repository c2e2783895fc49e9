# One unreadable sector kept a node from starting

**Found by.** A model testing with a faulty file system.

**How it showed.** With EIO from one sector of the manifest or the log, every start failed.

**Cause.** Only wrong bytes counted as damage. A read error was left to pass, and nothing handled one that lasts.

**Fix.** A sector that fails three times, while one near it reads, counts as zeros, for up to eight in a file. Anything wider is still taken for an error that may pass, since calling that damage would make lost disks of all that share the fault.

**Test.** `TestAnUnreadableSectorIsDamage`, `TestAnUnreadableSectorOfTheManifestLosesNothing`.
