# Two ditto marks swallowed the rows between them

**Found by** a model testing leads.

**How it showed.** 20 of 100 readings were saved, with success.

**Cause.** That is valid CSV, with one long cell.

**Fix.** A cell of several lines that look like rows stops the import.

**Test.** `TestHeadersAreToldFromBadRows`.
