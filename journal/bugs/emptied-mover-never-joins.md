# An emptied node at a new address never joined

**Found by** a model testing the manual's steps after a loss. The release has it too.

**How it showed.** A node was started under its old name, with an empty folder, at a new address, and with a live spare in `--join`. It often stayed out for good, and blamed `--join`.

**Cause.** The spare remembered the old address, and sent its envelopes there and to the new one in turn. Each knock brought two, and no heartbeat changed the count, so the answer always went to the old one.

**Fix.** A greeting goes to the address that it was made for.

**Test.** `TestAnEmptiedNodeJoinsThroughASpareAtANewAddress`. All eight seeds fail without the fix.
