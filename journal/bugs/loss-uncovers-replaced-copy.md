# A loss brings back a replaced value, unmarked

**Found by** a model looking for the mistake of [retention](retention-uncovers-replaced-copy.md) elsewhere. It was shown against a fake cluster only.

**How it shows.** A reading was sent with no feeder and then with one, whose range is then marked as lost. A query by meter fails, but one of the empty feeder alone gives the older value as a whole answer.

**Cause.** The search for replaced copies reads what is left, and passes over marks of loss. A partial restore leaves the same marks.

**Fix.** The search notes the marks that its own reads pass over. If one lies on a meter's other feeder, that meter's copies are marked too: the query fails, or names them as a gap.
Where the directory is marked as well, any mark on a named feeder counts. After `loss resent` without the data, the older value stands, as it does for any correction that is lost.

**Test.** `TestALostReplacementUncoversNoCopy`.
