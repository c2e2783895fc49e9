# The console stopped refreshing

**Found by** a model testing the console.

**How it showed.** The outage page never refreshed with `now` in At, and a chart did not after a tap or a key.

**Cause.** Any `to` was taken for a fixed time, and a cursor that was left on the chart for one in use.

**Fix.** A time relative to now refreshes. A chart is in use only while the mouse is on it or the keyboard in it.

**Test.** `TestBrowserGoesOnRefreshing`, which does not try a tap.
