# With `--skip-directory` a write can wait for other ranges

**Found by.** Fault runs with that flag.

**How it showed.** A moved meter's first write fails while its old range is down. By arithmetic, after an accepted loss in the directory a writer would take minutes to tell 60,000 ranges.

**Cause.** A range that answers for a meter without the directory must hear of its other feeders first. One that cannot be reached may still be answering.

**Fix.** Open, and not tried. [The flag is off by default](../skipping-the-directory.md#why-it-is-off) for this reason.

**Test.** `TestWithNoDirectoryAMovedMeterNeedsNoEarlierFeeder`, expected to fail. No test has that many ranges.
