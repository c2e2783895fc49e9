# A browser test clicked where a link had been

**Found** by CI, on a commit that had passed it once: `TestBrowserSaysWhatADaysEnergyLacks` waited 45 s for a meter's page, and still had its feeder's.

**Cause.** The test was wrong. A feeder's meters are listed before its figures come, and those push the list down. `chromedp.Click` measures an element, and then clicks that place.
Another test had met this before, and only that one had been given a wait.

**Fix.** All 19 clicks now go through `click` in the console's `tab_test.go`. It still uses the mouse, so a hidden or covered element fails. A click that lands elsewhere is swallowed and aimed again, and one that arrives is never repeated.

**Test.** In a loop of the failed step, the old click missed 4 times in 150, and the new one never.
