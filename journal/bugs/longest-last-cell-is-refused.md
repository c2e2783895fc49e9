# A last cell that was the longest passed for a cut one

**Found by** a review of the import's refusals.

**How it showed.** A file of a few rows with no last line end was refused if it ended in `100` below `99`.

**Cause.** The last cell had to be just as long as the longest above it.

**Fix.** It may be longer. A file of one row is still asked about. In a file of attributes, a shorter word passes too if it has come before and begins no other.

**Test.** `TestALastCellThatIsTheLongestNeedsNoLineEnd`.

**Cost.** More of the cuts in a cell that was longer than all above it go unnoticed, but for a note. The manual already states that limit.
