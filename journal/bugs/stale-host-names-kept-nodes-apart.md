# Stale host names kept nodes apart for good

**Found by** a model testing the operator's tools.

**How it showed.** Six nodes went by host names, as in the chart. They restarted on each other's IP addresses, and the names followed 3 s late. The cluster was still down after 90 s, with every node up.

**Cause.** A link dialled a name once, and never asked which node had answered. A busy link is never dialled again. Clients' sessions were the same.

| option | why not |
|---|---|
| Hang up if the node advertises another address | Seeds are often aliases, such as `localhost` or a service's name, and would all be refused. |
| Give every such connection a short life | Sound aliases would shake hands for ever, and a link loses messages each time. |
| Look every name up again, all the time | On 3,000 nodes that is a look-up for each link. |

**Fix.** A node gives its address in the handshake. Only if that is not the one dialled is the name looked up again, and the connection is replaced once the name leads elsewhere (`wire/transport/hostnames.go`). Calls that are under way end as usual.
The whole cluster then served 5 s after the names were right. With one zone swapped, it was healthy after 24 s.

**Cost.** A look-up every 10 s for each connection by an alias.

**What it leaves.** A starting node still exits if its own name leads to another node, since that is also what a wrong `--advertise` looks like. Its supervisor starts it again.

**Tests.** `TestBusyConnectionsFollowANameThatLedToAnotherNode` fails without the fix. `TestAConnectionByAnAliasStays` guards against the first two options.
