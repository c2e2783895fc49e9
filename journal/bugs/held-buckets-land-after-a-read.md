# A held change of the buckets or the ids landed after a read

**Found by** a model reading [the same fix for the retention](held-retention-lands-after-a-read.md).

**How it showed.** A `yes` for `{"all": true}` was held up. The list was read as unchanged, and then the request took effect. So did one for `ids=unique`.

**Cause.** Only the retention's question left a claim for a read to shut out.

**Fix.** These two questions leave one too.

**Cost.** After a question that nobody answers, the next read waits a second. A slower honest `yes` gets 409 if someone has read the setting, as `import` and the console do with the declarations.
So a channel's declaration and a pause of balancing stay as they were: they cost no reading, and the next change undoes them.

**Test.** `TestReadingTheBucketsOrTheIDsCancelsAChangeThatAProxyHolds`, which failed without the fix.
