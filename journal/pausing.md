# Pausing the balancer

## The problem

Tests took a few still seconds for the end of balancing, and a late move then failed them: four of twelve recorded faults of tests came from that. Operators had no way to hold moves during maintenance either.

## Options

Only the last was built.

| option | why not |
|---|---|
| Wait longer for stillness. | Moves are drawn by chance, so no wait is enough. |
| Tell each node, in memory. | A restart would end the pause on that node, unseen. |
| A cluster setting that each leader reads before it acts. | Chosen. A machine that was away asks again after it takes a lead, and the command waits until informed leaders cover every key. |

Repairs go on, so a forgotten pause loses nothing. The price for tests is that those which hold the balancer no longer meet chance moves. The fault run and the simulator still do.
