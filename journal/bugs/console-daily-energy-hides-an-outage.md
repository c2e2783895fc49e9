# The console's daily energy showed an outage as a fall in use

**Found by** a model trying the console as a new user would.

**How it showed.** Five of twenty registers stopped at 06:00, and the day was a plain bar of 390 for 480. A first day of two hours counted as whole. A monthly register had "No readings in this window".

**Cause.** The view went by the increases alone, in which a meter's first and last days are measured like any other.

**Fix.** It looks for dark meters as the other views do. A day on which one falls silent is marked, and so are the figures that rest on it. The days on which the readings begin and end are left out of the mean and the highest.
If there are readings but no increase, it says to widen the window.

Days with gaps stay in the mean. Otherwise one retired meter would leave its feeder with none.

**Cost.** The view also asks for a total and for last readings.

**Test.** `TestBrowserSaysWhatADaysEnergyLacks`.
