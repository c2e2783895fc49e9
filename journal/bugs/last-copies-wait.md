# Ranges with one copy waited for their repair

**Found by** a model testing repairs, and by reading the code beside it.

**How it showed.** After two disks were emptied, ranges with one copy were repaired behind ranges with two. With two disks hung, a range's last usable copy waited for `--repair-after` and a minute.

**Cause.** A keeper counted as a copy as long as its node answered.

**Fix.** A keeper repairs first the ranges in which another keeper's machine is copying too. That is a guess, as only leaders hear which ranges are whole, so ranges that surely have one copy still come before those.
A keeper that has been stalled for 30 s counts as no copy, while there is a sound one to copy from.

**What remains.** Four copies that have begun are not interrupted for a more urgent one.
[The script](../../experiments/open-finds/core/last-copies-wait-behind-other-repairs.py) passed 8 of 9 runs. In the other, one range of 26 came late, and the logs were not kept. A move for balance would look the same to it.

**Test.** `TestAfterTwoEmptiedDisksALastCopyIsRepairedFirst`, `TestTwoHungDisksCountAsNoCopies`.
