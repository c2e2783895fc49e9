# `tz=localtime` was taken for a zone

**Found by** a model testing the clients.

**How it showed.** `Local` was refused, since it differs between nodes, but `localtime` was not.

**Cause.** Many systems keep a link of that name to their own zone among the zone files.

**Fix.** It is refused as `Local` is.

**Test.** `TestTheMachinesOwnZoneIsRefused`.
