# A failed pull left an earlier one's output

**Found by** a model testing [the guide's new advice](failed-pull-had-moved-its-cursor.md), to apply any output that a failed pull has left.

**How it showed.** After a delete, a copy was emptied to begin again, and that pull failed. The output of the pull before it was still there, and applying it brought the deleted meter back for good.

**Cause.** The guide did not say to remove an output once it is applied, as its `mirror.sh` does.

**Fix.** It now says so. The program is unchanged, so there is no new test.
