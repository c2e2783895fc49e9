# Files of attributes and exchanges lacked the reader of `import`

**Found by** a model testing as a data team, and one testing the connectors.

**How it showed.** `meters load` said "loaded" for `8812.0` or a feeder `NULL`, and no reading got those attributes. A quoted value kept its leading spaces, so `--where` missed it.
It refused semicolons, `14.03.2026`, empty rows and columns, `Meter ID`, and the times that PostgreSQL and Polars write. A column `ValidFrom` became an attribute.

**Cause.** Each kind of file had a small reader of its own.

**Fix.** Both use `csvimport.Records`, which has the import's text, rows, times and numbers. It finds the header by the meter's column, since such a table need have no time or number to go by.
Beside a column called just `meter`, `meter_id` and `feeder_id` stay attributes, as they were. Rows may be padded with commas only if all are, since `Smith, John` would pass for two values.

**Tests.** `TestOneTableOfAttributesSavedManyWays`, `TestFilesOfAttributesThatAreInDoubt` and `TestExchangesAreReadAsReadingsAre`.
Once by hand, 121 variants of two files were loaded, as people save and type them. An id in full-width digits is saved as that text, as in an import. No other was misread. A file of exchanges with a further column is still refused, since that could be a misspelt feeder, or a pull's mark of a deletion.

**Cost.** Ids that look spoilt need `--ids-as-written`, also in our own listings.
