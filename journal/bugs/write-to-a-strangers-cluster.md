# A stranger's cluster acknowledged writes

**Found by** a model reviewing the design.

**How it showed.** A collector, or a new client, whose only live address had passed to another cluster wrote there. Five emptied nodes could found a second cluster.

**Cause.** The caller gives only an address. With the same credentials, its request is byte for byte that of a caller who means the other cluster, so no node can refuse one and serve the other.
Only an id or separate credentials tell them apart.

**Fix.** Nodes, commands and Go clients take the cluster's id, and HTTP requests a header. A node that has the id refuses `init`. A caller that names nothing is as before.

**Test.** `TestCallerThatNamesItsClusterUsesNoOther`.

**Second fix.** The header was an option, so the default was unsafe. `init` now adds the id to the write token. The digest leaves that ending out, so no node's file changes.
Drawing the id with the credentials was rejected, as two clusters founded from them would share it. So was refusing a new token with no id, which breaks set-ups that hand it out before `init`.
`TestCollectorThatNamesNoClusterWritesToNoStranger`.

**Third fix.** A token that was handed out before `init` still wrote to the stranger. But the second `init` can see that the write token names another cluster.
It then founds one that refuses write tokens which name none. That costs a first cluster nothing, and the collectors of a later one need the ending, as the manual already said.
The rule is in the id's suffix, since a gateway knows only the id when it checks a token. The same test shows it, and now demands 503 where it allowed the write.

**Fourth fix.** A separated copy always has its original's credentials, so from version 5 its nodes refuse such tokens too. Its collectors need the ending. `TestASeparatedCopyTakesNoUnnamedToken` failed without that.
Giving its id the suffix would tell gateways too. But folders that two releases had separated would then get two ids, and never meet.

**Fifth fix.** A gateway learns of the separation from the node that it first meets. Until one has answered, it gives such tokens 503: it used to pass them, even to a cluster with the suffix.
The same test now asks a gateway too, and failed without that.

**What remains.** If the second `init` runs on a copy of the credentials from before the first, or with no `write` folder beside it, nothing tells it from a first.
Demanding the ending everywhere would close that, and stop every set-up that hands out its secrets before `init`.
`TestAnUnnamedTokenWritesToAnyClusterFoundedFromItsUnusedCredentials` shows it.
