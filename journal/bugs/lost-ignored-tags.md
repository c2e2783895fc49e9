# A lost list of ignored tags passed for an empty one

**Found by** a model testing the operator's tools.

**How it showed.** After an accepted loss, readings that were sent again were acknowledged under `power.kw,firmware=2.1`. The tag could be declared neither before that, for the marks, nor afterwards, for those channels.

**Cause.** Nodes read the list past the loss's mark, and went by what was left.

**Fix.** Mending the settings puts the list in doubt, [at first by a word in it](lost-tags-stored-as-a-tag.md). While that lasts, or the settings are marked, a write with a line that has further tags fails with 503, so its sender keeps it.
A new list or a confirmation ends that. Declaring tags passes over a loss's marks, but not a restore's.

Trusting the list that some node remembers would spare most outages. But the nodes that missed a change are just those that survive its loss.

**Cost.** After any accepted loss of the settings' range, such lines wait for one command, which `node forget` and `status` name.

**Test.** `TestLostIgnoredTagsNeverPassForNone`.
