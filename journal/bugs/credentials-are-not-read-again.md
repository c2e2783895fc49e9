# A revoked token worked until each pod restarted

**Found by** a model reading the design and the chart.

**How it showed.** It was only read. The image has no shell, so nothing can send SIGHUP. And a running client kept the token and authority that it began with, so the manual's change of credentials shut it out at the last step.

**Fix.** Nodes and gateways compare their folder's contents every 2 s, and reload once two looks agree on a change. One look would not do, since half a file of tokens revokes the rest and ends their sessions.
Notices from the kernel were passed over: Kubernetes swaps a link above the files, and network file systems send none.

A client, and a gateway as one, reads its folder for each new connection. Revoking a token closes its connections, so it then comes back with the new one. If the files cannot be read, it keeps the last that could.

**Cost.** Files that are put in place now take effect without a signal.

**Test.** `TestRunningClientsAndGatewaysFollowAChangeOfCredentials`.
