# An exchange was lost when it was declared again with its feeder

**Found by** a model testing the operator's tools, in three ways. Each gave 27 kWh for 24, with no mark.

| how it showed | cause | fix and cost |
|---|---|---|
| After Ctrl-C, or beside the command | The withdrawal from the empty feeder and the new copy went in one write, which is not atomic. | The withdrawal goes once the copy is saved, in a second write. |
| A backup had neither copy. | The empty feeder was copied first only if it had readings. | An exchange counts too, which takes one more look. |
| With unique ids, `restore --feeder` lacked it. | The backup named the other feeder only if this one had no copy, by the cluster at the backup's end. | It names every other that has one, so such a restore reads more files. |

**Tests.** `TestAnExchangeLeavesTheEmptyFeederOnlyOnceItIsUnderItsOwn` and both cases of `TestABackupKeepsAnExchangeThatIsGivenItsFeederMeanwhile` failed without the fixes.
For the second row, that checks that the empty feeder has a part of its own, and does not force the race.

A model testing the fixes showed the third again, with a delete of the old feeder near the backup's end. A backup beside a delete now names no feeders, so a restore by feeder reads all.
`TestABackupBesideADeleteTakesNoWordOnWhereItsExchangesAre` failed without that. It checks the manifest, and does not force the race.
