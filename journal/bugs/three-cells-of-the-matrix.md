# Declared channels during a restore, and buckets and loads' numbers after a loss

**Found by** [the matrix](../matrix.md), but for the last, which a model found by reading while it filled that in.

## A restore gave the declared channels late

**How it showed.** While a restore verified its backup, `meterline declare` said that no channel was declared, with no mark. Live readings go on meanwhile, so their totals lacked `--valid` and the like.

**Cause and fix.** They were given just before the load. They now come first, with the ids and the ignored tags.

**Cost.** They too stay if the restore fails, and all writes are held while they are given.

## Lost buckets passed for none

**How it showed.** After an accepted loss, `meterline buckets` said "no names". Once the declarations were confirmed and the retention set, `backup --keep 1` was whole, and removed the only backup that had the list.

**Cause and fix.** The loss shut the setting, which stopped HTTP writes, but no reader or backup looked for that. Now the command and `/v1/buckets` say so, and a backup is partial until they are set.
It notes that under a name of its own among its settings, which earlier releases pass over.

**Cost.** A cluster that lost its settings and has never set its buckets since gets partial backups until it does.

## A correction of attributes lost to the row that it corrected

**How it showed.** The attributes' names were erased, as by the loss of their range alone. A correction was then loaded and the declarations confirmed, and the old tariff stood, unmarked.

**Cause.** The names hold the loads' numbers, and without them a load took the time of day. But over one load a second takes the numbers ahead of the clock. Confirming made them again, which is after the step that loads again.

**Fix.** While a loss is unconfirmed, a load or restore takes its numbers and the names from all rows.

**Cost.** Until then each reads all attributes first. Every load now reads the declarations.

**Tests.** The matrix's `marks during a restore`, `marks after a loss, and rebuilding` and `prune only if whole`, and `TestAfterALossOfTheirNamesLaterLoadsOfAttributesStillCount`. Each failed before its fix.
