# A join to `meters` doubled a bill

**Found by** a model working as a data team would.

**How it showed.** Tariffs came from one file, and transformers from another that had a `feeder` column. The manual's recipe then billed 14.40 for 7.20, not estimated.

**Cause.** Unless ids are unique, such a meter has two rows for one time: one for its feeder, and one for any other. A join by meter and time pairs each reading with both.

| option | why not |
|---|---|
| Join by feeder too, in the manual | The user's own plain join would still double. The right condition also depends on how ids are declared, and needs the shared row left out where the feeder has its own. |
| Refuse such a load, or such a join | Both are ordinary use. |
| Give a row for each feeder that the meter has been on | It needs the directory for every meter, and a moved meter would still double. |
| Merge the rows whenever `feeder` is not read | `select meter, transformer from meters` would fail for namesakes, and `count(*)` would differ from the listing. |

**Fix.** A join that does not read `feeder` gets one history for each meter (`attribute.OneHistory`). A feeder's row takes the place of the shared one if it only adds values.
If the rows differ in an attribute that the statement reads, it fails and names the meter. A condition on an attribute is applied after the merge, or it could hide the row that differs.

**Cost.** In a join, `meters` is not quite a PostgreSQL table, since its rows depend on whether `feeder` is read. A join that reads `feeder` and does not compare it still gets both rows, each with its feeder in view.
So does one that `postgres_fdw` runs on its own side.

**A hole in the first fix.** A model testing it found that `with m as (select * from meters)`, used twice, still doubled: such a query is held, with all its columns. One that reads only `meters` is now read anew for each use.
One that also reads points is still held, since its uses must see the same readings. It was held with every column that it listed, so `*` still doubled. It now reads only those that some use needs, which are found before any subquery runs. That also saves memory.

**Another hole,** found while mending that: a correlated subquery counted as a reader of every column. So a price that was looked up by `(select price from prices where name = m.tariff)` doubled the bill. It now reads only the columns that it names.

**Tests.** `TestAJoinToMetersCountsNoReadingTwice` and `TestTheManualsStatementsOnUntidyMeters`.
