# A chain of faults outlasted the margin

**Found by** the random test of faulty registers, as what [the fix of falls](zeros-and-falls-depended-on-the-window.md) left.

**How it showed.** A register read too low for three days, and then zero for twelve. One of the low days was measured alone, and estimated with another figure in a long window.

**Cause.** A register that falls was read for a fixed twelve days on each side. And one that fell just as it changed feeder was not read further at all, since each keeper saw only a rise.

**Fix.** The client reads daily summaries of a register that falls, and follows its days with a fall or with zeros until it has been sound for twelve. It reads the points that far.
Keepers also name each series that begins or ends near an end of the window. If its feeders are merged and it has others, their days are compared for a fall.

| days that are measured in one window and differ in another | before | with chains | with moves too |
|---|---|---|---|
| Of 180,000, of random faulty registers (`-fall-seeds 750`) | 10 | None of those 10. The other districts were not run again. | Not run again |
| Districts of 60 whose meters change feeder at every fault | Not run | At least 10 | 0 |

| option | why not |
|---|---|
| A longer fixed margin | Zeros may last for any time. |
| Follow every chain to its end | An undeclared counter falls daily, so each query would read its whole history. A chain with over eight days of falls on a side keeps the fixed margin. |
| Have the sum notice a fall between feeders, and begin again | It costs sound meters nothing. But a long answer cannot begin again, and the sum does not read the last two days that are watched. |

**Not covered.** A register with over eight days of falls in one chain, and a fall during a short stay from which the meter returns, if only its own feeder is asked for. No test has shown a difference for either.

**Tests.** `TestAChainOfFaultsIsExplainedInEveryWindow` was the known bug. `TestAFallAtAChangeOfFeederIsTheSameInEveryWindow` is the second row.

**Cost.** A read of daily summaries for each increase with a register that falls, or a merged one that changes feeder within six days. Two bounds of `TestTheSearchOfSwitchedMetersTakesFewScans` were raised for that, from 30 scans to 36 and from 185 to 200. See [the times](../cost-of-settling-doubts.md).
