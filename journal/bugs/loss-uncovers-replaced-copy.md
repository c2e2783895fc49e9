# A loss brings back a replaced value, unmarked

**Found by** a model looking for the mistake of [retention](retention-uncovers-replaced-copy.md) elsewhere. It was shown against a fake cluster only.

**How it shows.** A reading was sent with no feeder and then with one, whose range is then marked as lost. A query by meter fails, but one of the empty feeder alone gives the older value as a whole answer.

**Cause.** The search for replaced copies reads what is left, and passes over marks of loss. A partial restore leaves the same marks.

**Not fixed,** for lack of time. The search should report a mark on a meter's other feeders as a gap on that meter's copies. If the loss is given up, nothing can tell any more that a copy was replaced.

**Test.** `TestALostReplacementUncoversNoCopy`, which is expected to fail.
