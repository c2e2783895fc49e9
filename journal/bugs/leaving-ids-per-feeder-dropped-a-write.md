# Going back from ids per feeder dropped an acknowledged reading

**Found by** a model testing the core.

**How it showed.** During `declare ids undeclared` or `unique`, a collector wrote 777 with no feeder, at a time that a named feeder also had. The write got 204, the command exited with 0, and the meter had only the older value.

**Cause.** The command looks for such pairs, and only then stores the ids. Nothing fenced the time between. The survey that follows drops every copy on the empty feeder, and does not compare values.

| option | why not |
|---|---|
| Take a ticket before the look, so that any write voids the command | Live writes with no feeder would void every try. |
| Let the value with no feeder win | The named one may just as well have been written last, and nothing stored tells which. |
| Have every survey compare | After a restore or a loss, a differing copy is known to be the older, and would be disputed for nothing. |

**Fix.** From version 7 the rule carries `Compares`. A range that leaves ids per feeder then disputes its part of the empty feeder, as the upgrade from version 4 does. The survey drops equal copies, and keeps and marks a pair that differs.
Old entries lack the field, and replay as they did. Until `upgrade finish` the change is refused.

**Cost.** That survey also reads the named copies' values. A query that has such a pair fails, or is partial, until the reading is written again. The command still exits with 0, and `status` names the pair.

**Tests.** `TestAWriteAfterTheLookForClashesOutlastsIDsPerFeeder` forces the order, and fails without the fix. `TestIDsStayPerFeederUntilTheUpgradeIsFinished`.
The finder's script now ends with "cannot tell", since it waits for a whole answer of the disputed meter. Its control passes.
