# One range was late to take up a zone that had returned

**Found by** `TestAZoneThatWasGivenUpIsSoonUsedAgain`, on one seed of 40, and here on 2 of 150.

**How it showed.** Twelve seconds after the zone's return, a range still had two seats in another. Losing that and one more machine stopped it.

**Cause.** A range looked for a better layout in one plan of four, by lot, and then drew lots for each of the zone's machines. That gives a mean wait of 1.3 s, but no bound.
Both ranges had just been split off, and had 4 to 6 s left in which they could have drawn. Moves for balance went ahead meanwhile.

**Fix.** A range that shares a zone, and lacks one that is large enough for every range, looks in each plan. The lots for the machines stay, so that ranges do not all choose one. Small zones are as before.

**Test.** The same, unchanged. Its two failing seeds pass, and so do seeds 1 to 60. That is too few to show a rate; the chance of missing for 4 s is now 0.25 to the 16th, where it was about 4%.
