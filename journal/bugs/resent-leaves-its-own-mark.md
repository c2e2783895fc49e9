# `loss resent --all` left its own survey's mark

**Found by** a model testing the operator's tools.

**How it showed.** After a second accepted loss, the command exited with 0, and queries of the empty feeder failed until it was run again.

**Cause.** A survey beside lost keys marks their meters on the empty feeder. The command took such a mark for its own only in a range at epoch 0, but an epoch stays raised after any earlier loss.

**Fix.** It notes the ranges' epochs when it starts. A mark is of a later loss only if its range's epoch has changed since. That costs longer replies to one round of questions.

**Test.** `TestResentLiftsItsSurveysMarkButNoLaterLoss` failed without the fix.
