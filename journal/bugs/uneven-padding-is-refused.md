# Import refuses some sound files that are padded unevenly

**Found by** a model testing the guard against decimal commas. It is a regression of bdbd0e8e: a8378ce3 takes these files.

**How it showed.** All rows but the last had a closing comma, and a second column of whole numbers was mostly blank. The file was refused at `300,20`, and nothing was saved. So were two joined exports, with one and two closing commas.

**Cause.** Once any row is narrower, `mayBeSplit` ignores how many are padded as far as the one that it judges.

**Open.** No fix was tried. Undoing that commit would save wrong values silently, which is worse. Pad all rows alike.

**Test.** `TestKnownBugOneNarrowerRowOutweighsAllThePaddedOnes`.
