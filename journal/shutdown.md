# Starting without every machine

## The problem

After a blackout a range asks all five seats, since any two disks may have been rolled back. Of 3,000 machines some never start again, and one stops about 38 of 22,000 ranges.
Twelve nodes that were all sent SIGTERM, of which one stayed away, had 17 of 42 ranges down until an operator came. [Two narrowings](limits-rechecked.md#a-blackout-waits-for-five) had been sketched.

## A planned stop

| option | verdict |
|---|---|
| A log entry that closes the range, and that only four may open | It changes Raft's majority, and a shutdown that was interrupted would leave running ranges that two faults stop. |
| A flag on each disk | The first seat to open must clear four flags, and the other three then find none. If they remember having had one, they say so to a restored disk too. |
| Store farewells at every SIGTERM | Nodes that are stopped one by one never hold each other's, and each stop would add a write that surveys must wait for. |
| **Store each other's [farewells](planned-stops.md) at a shutdown** | Chosen. No majority changes, and a seat resumes as after a pause, by code that was there. |

A farewell in memory needs two holders. One on disk needs three, since a holder may be rolled back too. It is good for one start, whose name is synced before any survey is answered, and only while the holder's log is as it was.
Four machines are then enough: each has the other three.

`go test -v ./experiments/shutdown` explores all states of one seat and its four holders, with crashes, [clean stops](bugs/clean-restart-spends-a-farewell.md), rollbacks to the shutdown, forgotten seats, surveys and rejoins. None resumes a seat without what it acknowledged.
Each of these changes lets one: two holders in place of three, an heir that a restart forgets, a holder whose log has moved, and three lost disks.
The model has no splits or moves. The simulator has both, and three stories there each catch one of the first three changes.

So **one machine of each range may be missing, and no more.** Two holders would bear two, but one rolled-back holder and one that never heard of the first start are enough to lose a write.
If 1% of 3,000 machines stay away, about 22 of 22,000 ranges lack two, by arithmetic, in place of 1,100 that lack one. Those still need `node forget`.

A farewell is of no use amid a change of voters, and a seat that has yet to apply a split has none for the right half. So the command first holds the balancers, and waits up to 10 s for those to end.

## A seat that was long dead

The log could record that a dead seat is out, so that a survey may skip it. It would count again once some of the other four had stored its return.
The same test tries every number. With three or four, the range stops if two of those fail just as the seat returns, which is only two seats down. With fewer, two rolled-back disks hide the return, and a write is lost.
So it is dropped. What is left is [to replace dead seats sooner](repair.md#how-long-to-wait). A seat that is dead at a shutdown is not waited for.
