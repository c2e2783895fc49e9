# The outage page listed a moved meter as silent

**Found by** a model testing [an earlier fix](outage-page-hides-a-dark-meter.md), which caused it.

**How it showed.** A meter moved to another feeder, and later sent a reading with no feeder. Its old feeder's page listed it as silent.

**Cause.** A meter's latest reading is one for each channel. The one with no feeder stood in front of the one that showed the move.

**Fix.** For such meters the page lists their feeders, and asks for their last readings under those. That takes two more requests for every 3 KB of their ids. A first form sent 200 ids at once, and a tester got 414 from nginx.

**Test.** `TestBrowserShowsTheFiguresAndWarningsOfTheManual`, "a last reading with no feeder hides no move" and "the outage page's addresses fit through a proxy".
