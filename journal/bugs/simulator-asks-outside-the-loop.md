# The simulator asked for a roster outside the node's loop

**Found by** a sweep of seeds: 9105378 with `--erase`, at 6dbf9ba.

**How it showed.** A panic about a corrupt log.

**Cause.** The simulated operator called the node directly. A real node answers within its loop, which turns that panic into a failed disk, so the product was not at fault.

**Fix.** The simulator catches it there too. That seed then passes at the same commit.
