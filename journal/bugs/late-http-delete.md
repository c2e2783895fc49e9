# An HTTP delete ran after its repeat, and took later writes

**Found by.** Models testing storage and connectors, and one following their leads.

**How it showed.** The request waited in TCP, at a paused node behind nginx, or in a gateway that was cut off. Its repeat succeeded, 100 readings were acknowledged, and it then removed them.

**Cause.** The gateway took it for a new delete, and renewed its fence for as long as it ran.

**Fix.** The request carries its fence. The 409 gives a hash of the ranges' tickets. The gateway asks for the tickets again, goes on only if they are the same, and never renews one. So the value is short for any number of ranges, and any node can take it.
A check of the request's age would miss the gateway that was cut off, and a hash of the points would miss the same values written again. `yes=true` is refused, and a change of leader now costs the caller another request.

**Test.** `TestAnHTTPDeleteThatWasHeldUpTakesNoLaterWrite`, `TestTicketsStandUntilTheirSelectionIsWritten`.
