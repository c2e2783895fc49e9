# A total's passes disagreed about a meter's feeder

**Found by** a model testing the core, which stalled a gateway's link after each round trip in turn.

**How it showed.** In two ways, both with `estimated` 0, if readings got or changed their feeder during the query.

- With unique ids, a feeder's increase was 24 kWh for 48. The reading that opens a step had moved.
- An increase by meter ignored an exchange, and gave 390 kWh for 240, or lost the marks of an outage.

**Cause.** A total is made in several passes, and each goes by the feeders that earlier ones found. The closing checks covered only the feeders that were asked for, and only if those were several.

**Fix.** Such a query notes each range's index from its own frames. If a later frame names a later deletion, the check for refilings runs on those ranges, the empty feeder's among them.
For a feeder it covers the times that are added up. It covers all times for the meters in which the search found an exchange, an outage or a slow series.

**A mistake.** At first every move counted. While a backlog got its feeder poll by poll, 4 of 32 increases of one meter then failed. So each pass now reads the empty feeder first,
and a reading that goes from there to keys which the query reads anyway upsets nothing. `TestATotalIsServedWhileItsMetersReadingsKeepGettingTheirFeeder`, seen to fail without that.

**Three gaps,** found by a model testing this fix, and by its load. A fourth has [a file of its own](newcomer-leaves-its-exchange-behind.md).

- An increase of the whole fleet followed a refiled meter, but without its outage's mark. It now reads again for a meter that the search has noted, or that was refiled during the search. `TestAnOutageKeepsItsMarkWithARefilingBeforeAnyScan`.
- One by meter and by feeder lacked the check that one by feeder has.
- A sum could read the empty feeder before a move and the new one after it, and so meet no deletion. 2 of 519 answers beside a backlog lacked their exchange. Meeting a new feeder now starts the check too. `TestAnExchangeHoldsIfItsReadingsAreMetWithAndWithoutTheirFeeder`.

Both tests were seen to fail without their fixes. That load then had no wrong answer in 1,048.

**Not taken.** Going by the last deletion that the client knew of would have a new client take old refilings for fresh ones. So if the search has met other feeders and such a deletion, it is made again, and its first frames are the marks.

**What it costs.** No call, unless a deletion falls between two passes. But with unique ids, a new client's increase of a feeder with moved meters makes its search twice, if their ranges have ever had a deletion.
One feeder's increase now holds back its first MiB. Past that, or if readings keep moving through all its tries, it fails where it might have been right.
Beside back-to-back moves on shared cores, two trials of 20 s served 113 and 241 increases of a meter, against 244 before. In each, one of three increases of 100 meters outlasted the client, and none had before.

**Test.** `TestThePassesOfATotalAgreeWithAMoveBeforeAnyScan`. Six of its cases were seen to fail without the fix.
