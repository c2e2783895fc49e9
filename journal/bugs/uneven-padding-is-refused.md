# Import refuses some sound files that are padded unevenly

**Found by** a model testing the guard against decimal commas. It is a regression of bdbd0e8e: a8378ce3 takes these files.

**How it showed.** All rows but the last had a closing comma, and a second column of whole numbers was mostly blank. The file was refused at `300,20`, and nothing was saved. So were two joined exports, with one and two closing commas.

**Cause.** Once any row is narrower, `mayBeSplit` ignores how many are padded as far as the one that it judges.

**Tried, and undone.** 254048ef let a row pass if it lay among 16 or more that were surely padded. That took both files. But a `1,5,` that lacked its pad inside such a block was then saved as two values, and had been refused.
It has the very form of the sound `300,20,`, so no rule takes one and refuses the other. A wrong value is worse than a refusal that names its row.

**Considered again.** The narrowest excuse is for a file whose width changes only once, since each of its two parts would be taken alone. But the file that undid 254048ef can be one such, so it was not built.

**Tried a third time.** A row passed if surely padded rows outnumbered the narrower ones by over 16 to one. The known bug's file was then taken, and the other tests of padding and commas passed.
So was its twin: `1,5,`, 198 padded whole numbers, and `2,`. That file's last row shows that its writer leaves pads out, so its first may well be 1.5, and it was saved as 1 and 5. The two differ only in their digits. The change was dropped.

**Open.** Undoing bdbd0e8e would also save wrong values silently. Pad all rows alike.

**Test.** `TestKnownBugOneNarrowerRowOutweighsAllThePaddedOnes`.
