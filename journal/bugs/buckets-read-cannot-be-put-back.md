# The buckets that were read could not be put back

**Found by** a model testing clients.

**How it showed.** On a new cluster that had taken no org, a script read the list, added a name and put it back. It got 400, and from the release 204.

**Cause.** The list that is read has `first_org`, which a change refused.

**Fix.** A change ignores it.

**Test.** `TestTheBucketsThatWereReadCanBePutBackWithOneMore`.
