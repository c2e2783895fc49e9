# A delete never passed while its readings kept getting their feeder

**Found by** a model testing [the fix](delete-uncovers-replaced-copy.md) for replaced copies.

**How it showed.** Twenty readings a second came with no feeder and then with one, in one range. A delete of that feeder failed after 51 s.

**Cause.** The removal of the copies waited until the delete's own ticket had stopped holding writes, and a pause followed it. The writes then voided that ticket, and replaced more copies.

**Fix.** A delete of the empty feeder alone goes ahead of other tickets that hold writes. They go on holding them, and there is no pause.
That exception went when [no delete waited for a ticket any more](consent-lapses-beside-other-deletes.md).

**Test.** `TestATicketOutlastsTheDeleteOfItsCopiesBesideAWriter`.
