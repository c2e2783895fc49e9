# A change of retention that was given up undid a later one

**Found by.** A model following other testers' leads.

**How it showed.** `PUT /v1/retention?period=30d` waited at a paused node. The retention was turned off, and 100 old readings were acknowledged. The node resumed, and they were removed.

**Cause.** The version was drawn when the node got to the request. Between clients, only their clocks ordered a failed change before a later one.

**Fix.** A change claims its version in the setting's own entries, reads them again, and goes on only if it is alone. So a later change always has a greater version.
The HTTP request's `yes` covers the last claim, and tickets for the points that would go. A change that passed those checks and then failed is [shut out by a read](read-setting-changes-later.md).

**Test.** `TestAChangeThatWasHeldUpNeverUndoesALaterOne`, `TestAnHTTPRetentionThatWasHeldUpUndoesNothing`.
