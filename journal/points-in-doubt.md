# Points in doubt

**The problem.** [The relay](relay.md) has no receipts. A sender whose offer goes unanswered cannot learn whether its points were saved, nor stop them from being saved later.
Its rule 6 says that such a point is only ever added. This entry has what the sender needed beyond the rule. All figures are the simulator's, on its virtual clock.

## The old path

Version 6 must be spoken until `upgrade finish`, so tickets stay for one release.

| layout | for | against |
|---|---|---|
| A whole copy, frozen | Nothing can break it | Plans, couriers and a write's calls twice |
| Three packages, of which one is shared | No package knows the other path | The relay would reach all that it uses through exported names, for good |
| **`gather/tickets` imports `gather`** | To delete it takes one folder, `former.go` and two lines of `caller.go` | Some names stay exported until then |

A `Dispatch` makes a write's calls for both. The stories and seeds of gathering passed unchanged after the move, before any of the relay had landed. They are now told on both paths.

A write chooses its path once, when it has its plan. Gatherers serve tickets at version 7 too, since a wave is to a range only a direct write. To refuse them would send every client's last writes straight to the ranges, all in one second.

## What a sender keeps

Each point has the era of the offer in which it was first doubted, or zero.

- **Zero is no doubt.** No range passes era zero, so such an offer can have saved nothing.
- **An offer has one era.** While a share has points in doubt, its other points travel with theirs. If that is stale, the doubted ones leave for the direct write, and the rest take the newest.
- **The direct write has a part for each era,** and then one for the points that were never in doubt. One part with the least era would be simpler. But a share that had taken a newer era, after a delete of its own meter, would then be refused for that delete.
- **A point with no feeder may be withdrawn and refiled.** Its next write is of adds too, and is never gathered or called refused. Points keep [their own eras](bugs/an-earlier-delete-left-points-in-doubt.md).
- **Exchanges are not offered at all.** A gatherer would refuse them, but a broken call would not say so.

## Learning the era

A new client knows none. At first it learnt one from the refusal of its first offer. By way of a courier that cost a trip: 30 new clients' writes took 7 trips, where the story allows 6.
So for a while it asked its courier first. That went again once the plan had the era, from the fences of its node's own seats.

An era is only as fresh as the client's last answer. So the delete that makes a write unknown may have ended before the write began, which is a [known issue](../docs/known-issues.md).
A client could forget its era after ten idle seconds. That was not built. It would cost each burst of writes a flight that saves nothing, just when the cluster is coldest, and would still not end the fault: an era that other ranges have told of may be as old.

## Permits

Without couriers a write asks each gatherer first, as the draft had to. That would double the calls of version 6, whose spare tickets saved most of them. So an answer from a gatherer with room stands for one later permit.

## Silence

The draft gave a parcel up 1.4 s after its node's last frame, and 1.9 s on a first call, with no Hellos. A write beside one paused node then took 2.0 s, where 1.9 is promised.

| given up after | one silent node | two |
|---|---|---|
| 1.4 s; first calls 1.9 | 2.0 s in the first seed that failed | over 3 s |
| **1.2 s, which is two frames; first calls 1.5** | Within 1.9 s in all 16 runs | 3.1 to 3.3 s in 5 of 16, where 3 is the limit |

So two silent nodes can still use up a write's time, as `TestKnownBugTwoSilentGatherersUseUpAWritesTime` shows. It once seemed mended, but only because its pauses struck the request for the era. A shorter wait would mend it, but a slowed host misses one frame often.
To ask the next candidate for a Hello meanwhile was not tried: Hellos would again grow with trouble.

**A wrong guess.** In a storm, three writes in a row lost over a second at one paused courier, and it seemed that silence left no mark without Hellos. It did. But all three couriers were down, and suspects were only put last.
Those that have failed a call are now left out until they answer a Hello.

## A gatherer that is cut off

In another storm a gatherer could not reach one leader, for good. Each write left its points in doubt there, so each correction ended as unknown.
A client could pass over any gatherer that says so. But a range that is down would then send all clients through every gatherer in turn. So it does that only once its own write has had that range's answer.

## On processes

The fault run on processes reaches the relay: with a gatherer that calls every point saved, it found points missing 6,472 times.
