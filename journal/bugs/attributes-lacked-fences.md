# A load of attributes outlasted a delete, or its index

**Found by** a model that recorded clients' calls under faults, and one that followed up its leads.

**How it showed.** A load was held up by a proxy, and ended with Ctrl-C. Its meter was deleted. The bytes then arrived, the meter had its owner's name again, and `purge` exited with 0.
Another load was killed just after its rows, with a delete between its index and those. `meters` listed the row, and `--where` never found it.

**Cause.** A delete that found no row logged nothing in that range, so nothing turned the late write back. And a load mended the index only after its rows had landed.

**Fix.** A delete begins with an erase of no times, which has the range refuse every write that was sent before it. It skips that in a cluster with no attributes, since a load enters its names first.
A load's rows are a conditional write: they land only if no delete has gone to the index since the load wrote there. A delete draws its new number, fences the rows, and only then looks whether a row needs a place.

**Two more of the kind** were found while fixing it.

- The conditional write alone is not enough. Its check can pass just before the delete draws its number, with the rows arriving after the delete's last look. So the second fence is needed. It shows only if the index has a range of its own.
- A delete over HTTP spares the rows that came after it was prepared. One of a load that had begun earlier may be a late one or an acknowledged one, so the delete now fails as unfinished, and its repeat takes the row.

**Cost.** One more erase for each delete of whole meters, and one for each 256 places in the index. A range takes four a second, so one meter's attributes take five erases for three, and 256 meters' with three values eleven for seven. These are counts, not timings.
A load beside a long series of deletes has to fit its index and its rows between two, and not only its index. It gives up after 16 tries.

**Left.** A load that stops between its index and its rows leaves places that no row leads to, and so no delete takes. Each is a meter's id under eight bytes of a value's hash. No answer shows them.

**Test.** `TestALoadThatWasGivenUpUndoesNoDelete`, `TestTheIndexHasEveryRowWhereverALoadDiesBesideADelete` and `TestTheIndexHasEveryRowOfALoadThatDiesDuringADelete`. Each failed with its part of the fix taken out.
