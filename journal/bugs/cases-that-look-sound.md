# Clones, declared losses and fast clocks look like sound cases

**Found by** the project, which had filed them as limits. A model reviewing those proposed a fix for each. None held, so they are [assumptions](../assumptions.md).

In each, the nodes get the same bytes as in a case where they owe service. The fixes were built as trials. Each ended its symptom, and broke that other case.

## A clone replaces its stopped original

It looks like a disk that was put into another machine. The trial had a node at a new address serve nobody until `--join` led to one that had not moved.
That kept the clone out in 8 of 8 seeds. It also failed 48 of the 245 layouts of `TestMoversRejoinAndCopiesGoOnlyWhereJoinLeads`, such as those in which all nodes move, or a mover names nobody.
Containers that all restart at new addresses would stay down until someone came. `TestACloneOfAStoppedNodePassesForItsMovedDisk`.

## Machines that were declared lost serve on

Three that are cut off [cannot be stopped](loss-of-nodes-that-are-cut-off.md). For five old disks, the trial had every range wait for the first one after a blackout.
The five then took no write, in 8 of 8 seeds. But no range could recover, or have its loss named, while the first was down, and five other stories of 70 failed.
So every blackout would pay for an operator who starts disks that the manual says to wipe. `TestNodesThatWereDeclaredLostServeOnIfTheyAreOnlyCutOff`.

## A cloned cluster prunes its original's backups

At the same addresses it looks like its original after a blackout. The trial had `--keep` spare all backups from before the first range's latest recovery.
That saved the original's. But after three honest restarts, `--keep 1` left four backups, one of them with deleted readings.
A full place, and erased data that stays, would follow an ordinary fault. `TestACloneAtItsOriginalsAddressesOwnsItsBackups`.

## Fast clocks remove points up to a minute early

Clocks that gain 40 s in a restart look like an outage of 40 s. The trial believed no clock beyond the count. Nothing went early then.
But `TestNoAnswerAfterAnOutageHasWhatExpiredInIt` failed in 8 of 8 seeds, and two of `TestErasingSeeds` acknowledged expired writes.
That leaves a running node, which needs no clock to tell how long it has run. It now believes only a second of what the clocks gain after its start. `TestClocksThatJumpUnderAMinuteInARunningClusterRemoveNothingEarly` failed before that.
If every machine's timer stands still, as when all are suspended, points can so expire up to a minute later than they did. A gain across a restart remains: `TestClocksThatGainUnderAMinuteInABlackoutAreBelieved`.

## A cluster from 0.1.0 takes every bucket

That release recorded no names, so a stray bucket looks like one of its collectors. The trial had it take the first name that it met, as a new cluster does.
The stray bucket then got 503. So did the second honest one in `TestFoldersOfEveryReleaseOpenWhole`: an upgrade would stop all collectors but whichever wrote first, and they drop readings once their buffers fill.
Refusing only a write that replaces another bucket's value needs each point's bucket, which is not stored. Refusing `upgrade finish` until a list is set would stop no overwrite meanwhile. `TestAClusterOfTheFirstReleaseTakesAnyBucketUntilTheyAreListed`.
