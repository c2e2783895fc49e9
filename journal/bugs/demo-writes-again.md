# A restart of the demo undid corrections and deletes

**Found by** a model testing the connectors.

**How it showed.** A correction was undone, and 1,971 deleted points came back.

**Cause.** The demo judged its progress by one meter's points, and wrote the last three hours again to be sure.

**Fix.** It keeps a note of the next slot in its folder. Without one it goes on after the newest reading of any of its meters.

**Test.** `TestTheDemoWritesNothingAgainAfterARestart`.
