# A query or backup that overlapped a delete gave a replaced value

**Found by** the independent history checker. In a run of ten minutes, a restored backup had three values that had been replaced minutes before it began.

**How it showed.** A reading was sent with no feeder and then with one. A query by meter or a backup that overlapped its delete, or its expiry, had the first value.

**Cause.** The copy on the empty feeder is hidden only by its replacement. Deletes and retention took the copy first, but readers read the two side by side, or the copy first.
And a delete could miss a copy: a replacement that was in the leader's log before the ticket, but not yet committed, neither voided the ticket nor showed in the search.

**Fix.** Two orders, which are each other's mirror:

1. A copy is removed before its replacement, and only on the way to removing that.
2. A copy is read after the place where its replacement would be.

Say that a reader finds no replacement, and then finds a copy. Had that copy been replaced earlier, the replacement would have been removed by the first read, and the copy before it. So the copy was current.
If it finds neither, a delete or an expiry of that very reading has begun.

| who | how it keeps the order |
|---|---|
| A query by meter, and a total's moved meters | `route/trailing.go` asks the empty feeder only for keys that have come from all the meter's other feeders. It holds no more than before. |
| A query by feeder, or of all | Its search for replaced copies already came before its scans. |
| A backup | The empty feeder has parts of its own, which begin when all others are done. If it is empty as the backup begins, nothing in it can have been replaced before, and the parts stay as they were. |
| A delete | The leader hands over a ticket only when the writes to its selection that are in the log have been applied. The search that follows sees all that the ticket will remove. |
| An HTTP delete's question | It used to remove the copies, which could hide a reading from a backup with no delete at all. Now it changes nothing, and a delete that has removed a copy counts as unfinished. |

Both orders rest on each range's log and read check, so crashes, splits and new leaders change nothing, and a late call needs a ticket that still stands. No format changes, so the release's data and backups are covered.
A backup that an earlier build made during a delete cannot be mended. A copy that lands after the search has [a fix of its own](copy-lands-behind-a-delete.md).

**Rejected.** Removing the copy when it is replaced puts a read of another range before every ordinary write, and stops those while that range is down. A writer that dies between the two steps leaves the copy, so readers would still have to hide it.
Having nodes remove copies in the background makes a reading move under its readers. They would need the named feeders before and after the empty one, and the directory again.

**Cost.** A meter that has been on the empty feeder and another takes a round trip more. The first backup that finds points on the empty feeder stores its first part afresh. An HTTP delete of readings that have copies, and are being written, may need a second `yes`.

**Test.** `TestAQueryThatOverlapsADeleteGivesNoReplacedCopy`, `TestABackupThatOverlapsADeleteHoldsNoCopyWithoutItsReplacement`, `TestABackupReadsTheEmptyFeederLast`,
`TestAReplacementThatIsBeingSyncedAtADeleteStaysReplaced`, `TestADeleteThatHasRemovedACopyHasBegun`.
