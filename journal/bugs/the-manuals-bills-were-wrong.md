# The manual's statements gave wrong bills on untidy data

**Found by** a model working as a data team would. The store's own figures were right each time.

| statement | showed | fix |
|---|---|---|
| A month's use | `covered` was rounded to 1.00, so a month that lacked three hours passed the page's rule. | It prints `billable`, from the exact figure, and adds up a moved meter's rows. |
| A month's time-of-use bill | 31 of 200 sound, switched meters were not billable, since floats were compared with `=`. March and October never were. | A tolerance of 4 ms, and the month's own hours |
| A day's time-of-use bill; the largest consumers | Neither showed that readings were missing. | `billable`, and `covered` |
| Prices by tariff | A whole day had the tariff of its first second. | Each hour is priced. One that a change divides is estimated, and `hours` shows what was left out. |
| Three phases | `like 'power.kw%'` added `power.kwh` to the load: 5,002 kW for 2. | It matches the channel, with or without tags. |
| Sums of meters | A meter with no reading was left out with no sign. | Each shows its count of meters. |

**Cause.** The tests ran these statements only on tidy data.

**Test.** `TestTheManualsStatementsOnUntidyMeters` reads them from the pages. Its meters move, report off the grid, come late, change tariff at a local midnight and in the middle of an hour, and meet the night when the clocks go back.
