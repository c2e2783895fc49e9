# A blackout during a move asked for a loss that had not happened

**Found by** a model testing recovery, by reading; shown in the simulator.

**How it showed.** The seat that leaves, the one that comes and a third were lost, as with their zone. After a blackout the range asked for `--accept-loss`.

**Cause.** A survey counted lost disks among all six voters.

**Fix.** In the joint phase it counts them for each set of five. A move whose entry no survivor has applied still counts as six.

**Test.** `TestAMoveCountsAsOneLostDisk`.
