# One token took all of a gateway's pins

**Found by** a model testing writes and clients.

**How it showed.** One token kept 256 cursors open at a gateway. Another's exports and pulls were then refused there, "for 256 long queries of this token".

**Cause.** Nodes counted pins by the connection's credentials, which are the gateway's.

**Fix.** From version 7 a gateway names its caller's token when it takes pins, and nodes count by that. A gateway that runs on a plain read token is not believed so far: its callers share that token's 256, and each must leave as many free as it holds.

Sharing the 256 out in the gateway needs no new field. But it would give a token fewer than the manual says, and count pins on different nodes against each other.

**Tests.** `TestOneTokenLeavesAnotherItsPinsAtAGateway`, `TestEachTokenAtAGatewayHasPinsOfItsOwn`.
