# With ids per feeder, an export by meter was refused

**Found by** a model testing clients.

**How it showed.** One id had readings with a feeder and with none, and `import` named them as a clash.

**Cause.** It took a row with no feeder for a correction, whatever the cluster's ids.

**Fix.** At the first such clash it asks the cluster. With ids per feeder the two are different meters. With no sure answer, as in a dry run, it refuses as before.

**Test.** `TestWithIDsPerFeederAnExportByMeterImports`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
