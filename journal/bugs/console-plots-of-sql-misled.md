# The console's plot of an SQL answer misled

**Found by** a model working as a data team would.

| how it showed | cause | fix |
|---|---|---|
| Groups that differed only in a number shared a line, and the legend had one row's value. | Only texts named a line. | So do ids, and whichever other columns it takes to tell apart the rows of one time. If none does, the page says that it cannot plot them. |
| With `valid_from` first, 88 of 99 rows were missing. So was NaN. | The first column of times was the axis, and nothing counted what had no place. | The axis is `time`, or the column that spreads the rows most. A notice counts the rest. |
| A line ran through a blackout. | A total has no rows there. | A line breaks at 1.5 times its usual pause. The break is spread over the other lines' points, or uPlot would bridge most of it. |
| The manual's peaks opened on `estimated`. | The last column of numbers was taken. | Those that say how sound a figure is, whose or when are passed over. |
| A late "division by zero" was only "cut short". | A browser drops what it has not yet handed over when a connection breaks, and the reason comes last. | The console sends a random mark. The gateway then ends a failed answer in good order, with that mark and the reason. |
| Opening another page ended a statement with no word. | Leaving cancelled it. | It goes on. One that another link replaces says "Stopped". |
| A link lacked the plotted column. | | It has `plot=`. |
| In a blackout, the readings page had a Lowest of 20 beside a Latest of 19.8. | The meters had dropped out across the start of the present step, so the step before counted as finished. The finer steps did not. | Once all meters have stopped, both kinds of step leave out the ramp. |

**Wrong guess.** That any blackout up to the present would show the last one. Of over 60 tried, none did. It takes meters that are out of step, and are all known to be dark before the chart's step ends.

**Not taken,** for the reason of a late failure: a trailer, which no browser can read, and a pause before the break, which a slow reader would still lose.

**Tests.** `TestBrowserPlotsNoAnswerMisleadingly`, which looks at the canvas's pixels for the breaks, `TestBrowserRunsSQLOnAGateway` and `TestBrowserShowsNoLowestAboveTheLatestInABlackout`.
