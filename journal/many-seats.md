# Nodes with thousands of seats

**The problem.** With 488 seats on a node, sweeps over them took 18% of a burst's CPU, and with 2,479 [their timers took a whole core](waves-on-real-networks.md#what-is-left). A planned machine has about 120.

Five nodes with 2,087 seats each took 1.5 cores when idle, on a very busy machine. The floor is the heartbeats, one for each range in two seconds, which took a twentieth of that.

| share | what | now |
|---|---|---|
| 9% | Each tick asked every seat whether it was cleared. | It asks the alert ones. |
| 8% | Each tick asked every seat whether it had work. | The same |
| 10% | Sleeping seats' timers | Once a second, in place of twice |
| 27% | Describing all seats to the tree and the balancer, two and four times a second | Up to a quarter as often |
| 18% | Collecting garbage, mostly theirs | |
| | While any partner was unwell, all seats ticked 20 times a second. A starved node is unwell, so that fed itself. | Five times a second, from 769 seats on |
| 7%, while ranges split | With one orphaned store, each seat went through all stores each second. | Through the orphans |
| 4%, likewise | Each tick after any change sorted all seats, to list their partners. | Up to a quarter as often |

A seat is *alert* from any input until a tick finds it asleep. A timer wheel would need each of some twenty timers to name its next moment, and one that was missed would be lost for good. Here it costs a second.
Repairs are spread at random over plans, so the balancer keeps its pace while a partner is missing.

**Up to 256 seats nothing is meant to change.** The simulator's hashes of all messages were the same as before on 30 seeds in each of five modes.

## Measured

Five nodes shared four cores of an otherwise idle machine, with `meterlab bench --meters 100000 --fleet-history 30m --settle 45s --rate 50` and a small `--split-bytes`.
Commits c4a94516 and a9fb0694 took turns three times; the second lacks the table's last two rows. Ranges may still have been splitting, and their number differs from run to run.

| | seats | before | after |
|---|---|---|---|
| Ten district batches and 50 queries a second: cores | 770 to 900 | 1.41; 1.07; 1.38 | 1.02; 0.93; 1.11 |
| No writes, and a query a second: cores | 2,200 to 3,200 | 3.00; 1.90; 2.85 | 1.67; 1.58; 2.36 |
| The first load: cores | 2,760 to 3,270 | 3.94; 3.32; 3.88 | 3.77; 2.62; 3.84 |
| its batches that failed, of about 150 | | 147; 0; 48 | 71; 0; 103 |
| Scattered batches that failed, of 30 | 2,570 to 3,360 | 30; 0; 30 | 26; 20; 30 |

**So a node saves 13 to 44%, and one with 2,800 seats on under a core still fails its writes.**

## What stands in the way

With thousands of ranges that are all written, every seat has work. Ticks of those are 12% of a full node, Raft's messages 25% and garbage 16%. A slow node has lagging followers, which get more heartbeats.
Only fewer ranges mend that, and a scattered batch still fails first there.
