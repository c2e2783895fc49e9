# The console took a switch of feeder for an outage

**Found by** a model testing the clients. It is also in a8378ce3.

**How it showed.** With unique ids, five of 20 meters were switched to another feeder for an hour and back. None missed a reading, but the page said "At times 15 of 20 meters were reporting". A lasting move gave no warning.

**Cause.** The console looked for a move only after each meter's last reading on the feeder.

**Fix.** If a feeder seems to lack meters and ids are unique, the console finds those that were on another feeder between two of their readings on this one.
It then counts again, from two totals: those meters on any feeder, and the others on this one. A time is shaded only if both counts lack a meter.
That costs a listing of the feeder's meters, and a second search for outages if any has come back.

**Rejected, and not built.** Not to expect a meter while it is away. In a wide window a step has only the mean number of meters, so a short switch would hide another meter's outage in that step.
A meter that is dark on its way out or back would need a search of its own.

**Left as it is.** Undeclared ids were [followed later](../console-outages.md#a-move-or-a-namesake).
A meter that is dark while it is away is shown on the feeder that it comes back to, since no reading tells when it was switched back.

**Test.** `TestBrowserFollowsMetersThatAreSwitchedAwayAndBack`, which failed in all four of its views with no missed reading. It also has five real outages that must show.
