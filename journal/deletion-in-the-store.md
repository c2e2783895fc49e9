# Deletion in the store

**The problem.** Files never change, keepers merge them at different moments, and a copy into a hole is plain points. A deletion has to
hold through all of that, keep later writes, and in the end free the bytes. Points carry no log index; only layers do.

**The choice.** A deletion is a checkpoint. Then every layer lies wholly before or after it, and one number a layer, *as of*, says
which deletions still apply to it. Reads filter a layer's runs before they are merged, so scans, digests, excerpts, copies and
compaction all get it from one place. A block that a deletion does not touch is still sent as stored. The price is a flush for each deletion,
so many meters should share one entry.

Options that were thought through and not built:

- **Tombstones among the points.** They would travel with copies, but every cursor and the block format would have to know them, and one
  for a whole feeder has no series to live in.
- **Deleting from the head in place.** It saves the flush, and needs a lock that readers of the head do not take today.
- **Keeping every deletion for good.** It makes any source safe to copy from, and keeps the erased customer's number for good too.

**Copies can be on the wrong side of a deletion, either way.** A source from before one that the asker has retired would bring its points
back. That was expected. The other way was not: a source that has applied a deletion no longer has the *correction* that the asker's hole
lacks, so until the asker applies it too, the value from before the correction shows. With that check taken out, most of the random runs with deletions fail.

**A split's dead keys were a leak.** A file was rewritten only when over a tenth of it was unused, so a small half that moved away could leave an erased
meter's bytes behind for good. Any unused key now causes a rewrite.

**Retention** is a deletion too, but its edge moves all day, and rewriting a 128-day file at each step would be absurd. So it is lazy: a file goes
whole, or is rewritten when a quarter of its time has expired. A later step replaces the earlier one in the list.
