# A gateway that had been given a read token went on writing

**Found by** a model testing the fixes for operators.

**How it showed.** A running gateway's `token` was replaced with a read token. Twelve seconds and a SIGHUP later it had logged a reload, and still saved a write.

**Cause.** [The token had come to be read for each new connection](credentials-are-not-read-again.md), and the manual had dropped the restart. But a node judges a token once for each connection, and those in use never end. Only revoking the old token closed them.
The gateway also announced itself with the token that it had started with, so `meterline queries` would have lost it after a change of credentials.

**Fix.** A pool already looks at its sessions every second. It now retires those whose token is no longer the folder's: they finish their calls, and take no more. Closing them would have left writes in doubt. Announcements use the token in force.

Doing it at the gateway's reload was passed over. That would have left Go clients with the old rights on some connections and the new ones on others.

**Cost.** A client with a folder of credentials reads it once a second while it has connections. A wrong token that is put there now stops it within 2 s, and not at its next connection.

**Test.** `TestARunningGatewayHasTheRightsOfItsPresentToken`.
