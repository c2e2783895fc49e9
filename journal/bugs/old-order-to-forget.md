# An old order to forget a node lost a write

**Found by.** The project, by argument. Models reviewing the code and trying leads showed it.

**How it showed.** A node was forgotten and returned, while another was away until its seats had been replaced. After two backups were restored, the range recovered without the returned node, and whole answers had 10 of 20 points.

**Cause.** A recovering seat took the order from another process's memory, or from fences on three disks. Those of replaced seats are as stale as a backup, and `status` does not count them.

**Fix.** No order is recalled: it serves only the process that the operator gave it to. The fences stay. Four fenced disks look the same just after the order and in the story above, so no rule that recalls is safe. The cost is that `node forget` must be repeated after a blackout, until the seat is replaced. A permanent order, after which a node returns only in a new seat, would avoid that. It was not built: a cluster of five could not then take a node back without moving a seat to the machine that it is on.

**Test.** `TestAnOldOrderToForgetLosesNoWrite`. The two tests that demanded the recall now demand the refusal, and service once the order is repeated.
