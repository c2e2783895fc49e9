# A load of attributes over HTTP was cut at 4 MiB

**Found by** a model testing the ways in.

**How it showed.** A file of 200,000 meters got 204. Only 139,810 were stored, and the last had half a value.

**Cause.** Two limits applied to one body. The guard of an admin's changes kept the first 4 MiB and a byte, and left it to the handler to refuse that byte.
The handler of attributes allowed 16 MiB, so it took the cut body for whole.

**Fix.** Each route states its limit once. `withBody` gives the handler all of a body, or answers 413. The handlers' own limits are gone.
A body over its limit used to get 400.

**Elsewhere.** Every other bounded reader and scanner of the product was read. Those of writes, statements, lists of meters, rows of files and objects look for the byte past their limit.
Those of cursors, listings of buckets, handshakes and JSON answers feed a decoder that refuses a cut input. None needed a change.

**Tests.** `TestALargeLoadOfAttributesOverHTTPIsSavedToItsLastRow`, `TestAnAdminsBodyOverItsLimitIsRefused` and `TestAHandlerGetsAllOfABodyOrIsNotCalled`.

**Cost.** None.
