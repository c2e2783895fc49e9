# One early machine ended the wait for a late one

**Found by** a model following earlier leads.

**How it showed.** After `shutdown`, one machine started over `--repair-after` before the rest. Another was 15 s late, and all its copies were replaced within that time.

**Cause.** Partners tell each other how long a node has been away, so that restarts do not put off a repair. The early machine had heard nobody since it started, and told the rest so.

**Fix.** For a partner that it has neither met nor been told of, a node counts no absence until a range that they share is running on it. Until then it has nothing to tell.

The finder suggested counting nothing while a node hears no majority of its partners. But three early machines of five are a majority and still cannot resume, and a node that has lost half of its partners may lead a range that must be repaired.

**Test.** `TestAfterAShutdownEarlyMachinesDoNotEndTheWaitForALateOne`, which also requires that the late machine is replaced in the end.
