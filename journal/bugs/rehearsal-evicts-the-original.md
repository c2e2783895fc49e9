# A rehearsal of the upgrade drove out the real nodes

**Found by** a model testing the operator's tools.

**How it showed.** A copy of a running 0.1.0 cluster ran under the new program. When the real nodes were upgraded, they exited as copies of it.

**Cause.** An answer in another wire version counted as none, and the real nodes took the copy for their future.

**Fix.** An unconverted folder refuses to start if another release answers at its former address. A copy that starts all the same is [ignored](original-takes-its-copys-history.md).

**Test.** `TestCopyRefusesToStartBesideAnOriginalOfAnEarlierRelease`.
