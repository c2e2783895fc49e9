# A witness that led registered every meter at each write

**Found by** a model checking the promises in bridged partitions. With unique ids such writes took four to eight times as long.

**Cause.** The node that reaches both sides takes the lead, even as a witness. A leader asks its store which meters have their directory entries, and a witness has none.

| option | verdict |
|---|---|
| Ask a keeper | It would spare the first write too, but adds a message, and a round trip to every write. |
| Have every witness note the meters in its log | All would pay on the hot path, for a rare state. |
| Have it remember what it saves while it leads | Chosen. |

**Fix.** It remembers each pair of feeder and meter that it has saved, and forgets a range's at any entry that could take points from a store. So it knows a part of what a store would, and the write is judged as if one had answered.

**What is left.** Each meter's first write to such a leader still needs the directory, and so does its first after a delete in that range. The gain was not timed on processes.

**Test.** `TestAWitnessThatLeadsRegistersEachMeterOnce` failed 8 of 8 seeds before. Ordinary storms seldom reach the code: 7 writes in 60 seeds with every partition bridged.
So witnesses were made to lead always, and 8,500 writes then took it, in 40 seeds each of `--erase`, `--join`, `--switch` and `--ids`. One seed of `--ids` failed, for a refused read. Its reading had rightly got two values while ids were per feeder.
Of 240 seeds of `--ids`, reads were so refused in 3 with the fix, in 5 without it, and in 2 of the program from before, with keepers leading. Only that one seed was read. Such refusals have [since been traced](a-late-write-crosses-a-change-of-ids.md#the-refused-reads-of---ids).
