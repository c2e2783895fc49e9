# A range was founded again in an epoch that it had already used

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** A range's five machines accepted a loss while they were cut off from the rest, and were then given up. When their disks returned, two ranges held the same keys for good.

**Cause.** The new range took the next epoch after the last that the rest knew. The fork had taken the same, so neither overruled the other.

**Fix.** It skips eight forks, as a fork skips salvages. The cost: the same keys can be founded again about 450 times, not 4,000.

**Test.** `TestARangeThatIsFoundedAgainOverrulesAForkThatWasMissed`.
