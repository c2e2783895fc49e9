# The manual's Telegraf batch was too large for wide lines

**Found by** a model testing collectors, at a8378ce3, with a stand-in for Telegraf.

**How it showed.** A full batch of 100,000 lines got 413 if they were over 335 bytes, and the version 1 output drops such a batch.
With 16 fields, no feeder and 15 ms syncs, one took over Telegraf's 5 s, and each repeat began at the first line.

**Cause.** The size had been [chosen](../collectors.md) for a frozen node, with narrow lines. And points with no feeder went 5,000 to a turn, even if none needed a look-up: 320 turns, one after another.

**Fix.** Such turns grow to 20,000 points while they are quick. The manual gives 70,000 lines, which is about the least that carries 20,000 a second beside a frozen node, and says how to size a batch of wider lines.

**Rejected.**

- Skipping the part of a repeat that is saved. Another write may have changed those points since.
- 503 in place of 413. Telegraf would repeat a full batch for ever, and so lose all later readings too.

**What remained,** until [the settings changed again](telegraf-drops-batches.md). Lines of over 470 bytes still needed a smaller batch. By its source, Telegraf's version 2 output sends the second half of a refused batch even if the first has failed, so the first can be saved later.

**Test.** `TestTurnsWithNoFeederGrowWhileTheyAreQuick`. Telegraf 1.39.3 with those settings then lost nothing beside a frozen node, or of a backlog of 400-byte lines by any output. That is one run of each.
