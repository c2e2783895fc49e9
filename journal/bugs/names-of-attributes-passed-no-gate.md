# `AttributeNames` lacked names with no error

**Found by** a model reading the gate of attributes and exchanges.

**How it showed.** After an accepted loss, or during a restore, every listing of attributes failed or was partial, but their names came with no error.

**Cause.** The names are read before each listing, which passes the gate, so their own read had been left outside it.

**Fix.** It passes the gate, and gives the names that there are with a `PartialError`. `meterline meters` keeps that error even if the restore ends before its rows are read.

**Not taken.** The same for SQL's catalogue. Some drivers list columns as they connect, and would be shut out from readings until an admin confirms. The rows of `meters` fail all the same.

**Cost.** Two more small reads for a listing.

**Tests.** `TestNoReaderOfRecordsIsWholeUntilARestoreHasBroughtThem` and `TestNoReaderOfRecordsIsWholeAfterALossUntilAnAdminConfirms` now ask for the names too.
