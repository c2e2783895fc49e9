# Sound S3 objects were called damaged

**Found by** a model testing backups.

**How it showed.** Behind a proxy that answers in chunks, `verify` named a sound manifest as damaged, and the place let another cluster in. By the code, so did a bare 404.

**Cause.** The size -1 was taken for too large, and the library turns any 404 into `NoSuchKey`. A place with no readable manifest took any cluster.

**Fix.** A listing supplies the missing length, and must confirm that an object is absent. A cut body is fetched again. A place whose manifests are all unreadable is refused.

**Test.** `TestOddRepliesAreNotTakenForDamage`, `TestAPlaceWithNoReadableManifestIsRefused`.
