# A damaged manifest had sound files deleted

**Found by.** A model testing storage.

**How it showed.** With the edit of a delete spoilt in the manifest, a keeper deleted all the range's files at its start. With all three keepers so struck, no copy was left.

**Cause.** A store that has missed a delete is made anew, on the assumption that three other copies exist. Damage can put one of those three behind.

**Fix.** The files of a store that is replaced are set aside. They take room, and keep `purge` waiting, until the cluster has been healthy for 30 s.

**Test.** `TestTheFilesOfAReplacedStoreAreSetAside`.
