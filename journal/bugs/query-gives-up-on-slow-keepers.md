# A query gave up on keepers that were only slow

**Found by** the project's fault runs on starved cores.

**How it showed.** Queries failed after 3 s with "no answer", though every node ran.

**Cause.** There were two. The patience made no difference between a dead keeper and one that was working on the call.
And a query asked each keeper again every 0.75 s, and closed its oldest call once eight were open. So it closed the very call that was about to be answered,
and no patience, however long, outlasted keepers that took over about 2 s.

**Fix.** A query closes only repeats, and repeats ever more seldom. With no patience set, it waits up to 30 s while a keeper has its call, has reported no fault, and has been heard within 3 s. One that has been quiet for a second is sent a Hello.

**Cost.** A range whose live keepers all hang on their disks fails a query after 30 s, not 3.

**Tests.** `TestAQueryWaitsForSlowKeepersThatAnswerOtherCalls`, `TestALongPatienceOutlastsSlowLinks`, `TestTheWaitForSlowKeepersEnds`, and over sockets `TestAQueryOutwaitsSlowKeepers`.

**Before a first word.** Round trips of 3.2 s still failed a query, as the client saw just what dead keepers would show. Their silence now counts only if some other node answers, or a call fails, and the witnesses are sent a Hello to find out.
`TestAQueryWaitsForKeepersThatAreOnlySlow` failed until then. The cost is that a cluster which is paused as a whole fails a query after 30 s, not 3.
A first try kept 3,878 calls open through such a pause, so a client with over 128 at a keeper gives up as before.

**A failure that was not this one.** `meterlab check --erase --seed 270107` failed one call after 3 s. It was a feeder's increase, made while three of the five seats of a range of the directory were down.
Such a query [needs the directory](transferred-meter-counts-on-both-feeders.md), as the promises say, and the checker did not yet know that.

**The half minute, tried again.** With `hearsNobody` switched off, a silent cluster fails a query after 3 s, and `TestKnownBugAQueryWaitsHalfAMinuteIfEveryNodeIsSilent` no longer shows its bug.
But that rule is all that serves the round trips of 3.2 s above. For its first 3 s such a client sees exactly what one of a silent cluster does, which is nothing, so no rule can meet both tests.
A late error costs less than a refused query that is owed, so it stays.
