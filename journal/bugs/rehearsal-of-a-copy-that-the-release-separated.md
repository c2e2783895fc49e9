# A copy that the earlier release had separated did not start for a rehearsal

**Found by** a model testing moves and upgrades.

**How it showed.** The new program refused each folder, as another release ran at its former address. Separating it again under the same label changed nothing.

**Cause.** A node of another release refuses the handshake before it names its cluster, so a folder that is not yet converted could not rule out that it was the original.

**Fix.** The node shakes hands once more in the earlier protocol, and passes over a node of another cluster. One of 0.1.0 names none, and still counts.
Letting `node separate` convert a folder that already has the label was not taken: that folder may be a copy of a cluster which has run under the label for years.

**Test.** `TestUpgradeIsRehearsedOnACopyThatTheEarlierReleaseSeparated`; `TestCopyRefusesToStartBesideAnOriginalOfAnEarlierRelease` has the same cluster at the address.
