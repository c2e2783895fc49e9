# One statement could take a gateway's memory or cores

**Found by** a model testing SQL's limits. Any reader could send these.

| statement | showed, with `--memory 512MiB` | cause | fix |
|---|---|---|---|
| 336 `lag` columns over 5,000 readings | Over 2 GiB | Each window step kept a pointer into the one before, and so that step's copy of all rows, after the budget had freed it. | A step drops all that it refers to when it closes. |
| Twelve conditions around 1,600 columns | Over 2 GiB | A filter kept an unpaid copy of 4,096 rows of every column. So did a join's condition, and each aggregate with a filter. | Filters and joins copy in pieces, through a `picker` that pays for them. A step's aggregates share one copy. |
| A computed column that is named 30,000 times | 1.3 GiB | Pushing down wrote the column out at each use. | A plan may grow by 16,384 terms. Beyond that, the steps stay on the gateway as they are. |
| 6,000 uses of 60 dates, in a zone with summer time | A core for minutes, past its time-out, while `/health` passed | Each date walked the zone's changes up to 2262, and nothing looked for a cancel. | That bound; a plan remembers each walk; and planning checks its budget. |

**Cost.** A statement past the bound is not pushed down, and so reads all its points.

**What it leaves.** Memory is still charged by each step, and not where vectors are made, so a new step can forget it. The random statements' test has no wide rows.

**Tests.** `TestWideStatementsKeepToTheirMemory`, `TestPlanningCanBeCancelled` and `TestAPlanIsNoLargerThanItsStatementAllows`. Each fails without the fixes; their cases of many aggregates and many days passed before too.
