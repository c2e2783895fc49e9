# A backup reused a damaged file

**Found by** the developers, who wrote it down as a limit; shown on real processes by a model testing backups.

**How it showed.** With a changed byte in a shared file, `backup --keep 1` succeeded and left nothing that restored.

**Cause.** A shared file was judged by its size.

**Fix.** A task reads and decodes every piece that its part is to have, as a restore would, and stores afresh what is damaged. Each backup so reads its whole size from the place.

**Test.** `TestABackupReusesNoDamagedObject`.
