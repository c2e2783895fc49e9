# `--output /dev/stdout` replaced the file behind it

**Found by** a model testing leads from the connectors.

**How it showed.** Three queries that appended to one file left only the first answer in it, and the link became a plain file.

**Cause.** The link was resolved to the open file, which was then replaced by a rename. A link that could not be resolved was replaced itself.

**Fix.** Links are followed one at a time. One of the process's own descriptors is written as it stands, and a dangling link gets its target. The folder is synced after a rename, which no test shows.

**Test.** `TestOutputThroughALinkReplacesNoOpenFileAndNoLink`.
