# `loss resent` lifted the mark of a partial restore that ran meanwhile

**Found by** a model reading [an earlier fix](resent-lifts-a-later-restores-mark.md), as a lead.

**How it showed.** On processes, the command was held up in its survey while `restore --partial` began and ended. The keys that the backup lacked then gave whole answers.

**Cause.** Once a restore has ended, a range no longer says who marked its keys, and the command takes renewed marks for its survey's.

**Fix.** Before a partial restore marks anything for good, it raises a count among the settings. The command reads that before it looks at the marks and before it lifts them, and fails if it has changed.
A field in the ranges' replies would have had to wait for version 5.

**Cost.** Two reads of a setting. The command fails for a partial restore of other keys too, and can be repeated. A restore by a8378ce3 raises no count.

**Test.** `TestResentLiftsNoMarkOfAPartialRestoreWithinItsSurvey` failed without the fix.
