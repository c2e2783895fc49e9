# The outage page listed a moved meter as silent

**Found by** a model testing [an earlier fix](outage-page-hides-a-dark-meter.md), which caused it.

**How it showed.** A meter moved to another feeder, and later sent a reading with no feeder. Its old feeder's page listed it as silent.

**Cause.** A meter's latest reading is one for each channel. The one with no feeder stood in front of the one that showed the move.

**Fix.** For such meters the page lists their feeders, and asks for their last readings under those. That takes two more requests for every 200 of them.

**Test.** `TestBrowserShowsTheFiguresAndWarningsOfTheManual`, "a last reading with no feeder hides no move".
