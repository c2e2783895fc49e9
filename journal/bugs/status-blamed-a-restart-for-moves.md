# Status blamed a restart for moves

**Found by** the cold start on [485 servers](../the-largest-fleet.md).

**How it showed.** While ranges were placed, `status` said that some were "recovering after a restart", though no node had restarted.

**Cause.** A node cannot tell a seat that has been moved to it from one whose disk it has lost, so both are cleared by recovery. That is needed, and only the words were wrong.

**Fix.** They now say "after a restart or a move". No test covers the words.

**Why the placing took 30 s.** About 11,000 seats moved (twice the count in half of the logs), each by several log entries. The servers' counters put that at about 11 s of every core, and a tenth of the servers were stopped for 40% of the time.
Some of the founders were full meanwhile, of [waiting writes](waiting-writes-crushed-the-founders.md) and [polls](every-node-polled-the-settings-four-times.md). Those two are mended. The moves are not: to reach 10 s, ranges would have to be founded where they belong.
