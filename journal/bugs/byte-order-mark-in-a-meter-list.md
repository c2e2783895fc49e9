# A joined list of meters lost one

**Found by** a model testing leads from the connectors.

**How it showed.** Two lists saved by a spreadsheet were joined. A query and a delete both passed over the second list's first meter, with success.

**Cause.** Only the mark at the start was dropped, and the second became part of an id.

**Fix.** A mark at the start of any line is dropped, with a heading that follows it. One inside a line is refused.

**Test.** `TestJoinedListsOfMetersLoseNone`.
