# What was sent to a drill reached the live cluster

**Found by** a model testing the operator's tools.

**How it showed.** An unseparated copy, with only its own nodes in `--join`, and its original started in a random order. Writes to the copy were stored in the original:
in 8 of 12 starts at first, and still after [the fix for spares](spare-passes-between-copies.md), also with the release's folders. A second model removed the original's points with a delete.

**Cause.** There were three ways. A moved node gave its gateway and its clients the addresses in its routes, which are the original's.
A running range took in any moved seat whose holder was down. And that seat, now linked, linked the rest of the copy.

**Fix.** A node that has moved is astray until `--join` links it or its own root range runs. It gives out no address, believes only `--join`, and is ignored by those that do not know it.
An empty folder that joins through it is astray too. A link waits for the linker's lineage: without that, a late node of a copy could take the original for its future.
This replaces the narrower rules for seats in ranges with no leader, and for spares.

**Cost.** A node that moves while its cluster runs now needs what the manual asks for, a live address in `--join`, and movers that name only each other stay out unless all have moved.
They cannot be told from a copy of those folders.

**Second fix.** A spare with no `--join` whose folder is the release's records no address, and went by its hints to the original. It now [waits too](../moves-and-copies.md), also in a plain upgrade.

**Test.** `TestACopyThatHasNotRunLeadsNobodyToItsOriginal`, `TestCopyOfNodesThatAreDownChangesNothingInTheirCluster`, `TestACopiedSpareOfTheReleaseWithNoSeedServesNoOriginal`, `TestASpareThatWasJustUpgradedNeverJoinsACopy`.
