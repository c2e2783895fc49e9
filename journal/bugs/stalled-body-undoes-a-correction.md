# A body that stalled half-way undid a correction

**Found by** a model [checking the argument](../limits-rechecked.md) that a held write cannot be told from a new one.

**How it showed.** On five processes, 20 requests stopped in mid-body for 6 s, as behind a stalled proxy that keeps its connection open.
Their readings were corrected, and then the rest arrived. All got 204, and all 20 corrections were undone.

**Cause.** The patience counted from the last byte, and a body had 30 s to arrive.

**Fix.** A body with a `Content-Length` gets 503 if none of it came for 3.35 s. The same run then undid none.

**Cost.** A sender whose link stalls that long sends again. A slow one is not refused: `curl --limit-rate 10k` got 204 after 14 s.
Chunks are left alone, since a program that pipes its output into a request may pause every time. So a stalled body in chunks can still undo a correction.

**Test.** `TestABodyThatStallsIsRefusedUnlessItIsMadeAsItIsSent`, which was seen to fail without the fix.

**Afterwards,** a model testing the fix stalled a request in its headers. After 4 s it undid a correction, as only the body was timed. After 5 s Go's server took the cut line for a bad one and answered 400, on which a collector drops its batch.
The connection now times the headers too, and is closed with no answer if they time out. `TestAWriteWhoseHeadersStallIsToBeSentAgain` has both cases, and each was seen to fail without the fix.
