# No short or guessed figure looks whole

Five reports had one form: a figure that was short, absurd or a guess, beside an `estimated` of 0, or a sound figure that was marked.

## The packages

`points/digest` held a wire format, the holds, the register estimator and the lanes, and any name could reach any other. They are now `digest`, `cadence`, `estimator` and `lanes`, over `timeline`.
A program that knew the types moved the files and qualified the names. 1,500 specs of five kinds gave the same 71 MB of frames before and after, and the four benchmarks allocate as they did (1,005, 18, 114 and 560 times).

The seams are wider than hoped. `lanes` still reaches into `digest.Register` and `digest.Elsewhere`, and `digest/edges.go` into the rules of holds. The record of formats names Go types, so moving `Exchange` failed its test though no byte had changed.

## `covered`

A meter that died on the 11th had a month like any other. It is no guess, so `estimated` was the wrong place.

| question | choice | why not the other |
|---|---|---|
| A share of what? | The whole bucket | With the part inside the window, a month that a wrong time zone cuts by an hour would have 1. |
| The mean over which meters? | Those that span any of it | A meter that spans none is known only from other buckets, so the figure would depend on the window. |
| A counter's time from its last reading to its reset? | Not covered | What it counted then is lost. |

Keepers of version 5 add up meters and send no such figure. There were three ways to answer until the upgrade is finished:

| way | cost |
|---|---|
| Have keepers send each series, as they do when exchanges overflow a call | Exact, but a fleet's increase would send every block to one client. Not built. |
| Work it out from `held` and `count` | Wrong for an increase, where each meter counts as held. |
| **Null** | `where covered < 1` finds nothing for the length of an upgrade. |

The asker decides once for a query, so no row mixes the two. An earlier keeper's steps have eight figures: the caller pads its rows, and takes itself any step that uses the ninth.
A whole bucket costs one more byte in a frame, and a short one nine.

## `--valid`

One 429496729.5 among twenty loads of 2 kW made the day's mean 1.5 million kW. A value outside the range becomes NaN where it enters, so no later rule knows of bounds.
The scans that look ahead for outages and edges carry the bounds too, and the test holds every answer to that of a twin that stores NaN. A block whose least and greatest are valid is not decoded for it.

**A wrong guess:** that a `--top` could simply be one more bound, in place of the estimator's exception for one lone value. With too low a top, a sound register's rows then vanished, where they had been right and marked. Two existing tests caught it.
So past a top, only a run of one value is missed, or one with a sound step across it. The scans that look ahead do not know that rule, so for runs of over four days `--valid` is the remedy.

## Long steps

A register that is read at noon gave 25 and 25 for days of 40 and 10.

| rule | fault |
|---|---|
| Mark any step with much on both sides of an edge | A fleet whose clocks are out of phase is always estimated, in buckets of its own interval. |
| Only where the rate changes | A home's use changes in every quarter of an hour, so the same. |
| Only where it doubles | Days of 10 and 18 are 14 each, unmarked. |
| **A step of over 90 minutes, unless the rates beside it are within an eighth** | An hourly meter that is read at half past stays measured by the hour. |

These were argued, and only the last was built. No figure changes, nor any `count`.

## A true declaration

A register of whole kWh beat a true `--max-rate 3` at each tick. A step may now exceed the rate by less than the greatest common divisor of it and the five changes on each side, up to an hour at that rate.
The last decimal digit would not serve for ticks of 0.25 or 0.4. Spreading the rate over the standstill before would let a stuck register's leap pass.

The seeded property draws sound meters, and adds their true facts one at a time. With the ticks allowed for, 48 of 282,332 measured figures still became estimated.

| change | left |
|---|---|
| Round the divisor after each remainder; beside a fall, mark a standstill only where the undeclared estimator does | 9 |
| Seek changes past a standstill; do the same beside any doubt that the undeclared estimator shares | 0, in 20,000 seeds |

That leaves out a counter with no greatest rate, whose rare load is marked as before: one seed of the first 6,000. A step that could hide a turn round the top is marked on purpose, since the undeclared figure was only measured for lack of that fact.

## False readings that have yet to end

The first fix marked a last level whose value an earlier excursion had. That mended a daily 65,535, but not the kind.
Eight sorts of false readings, for 1 to 18 hours a day and at each phase, still gave 80 of 2,880 series a wrong hour with no mark.

| change | left |
|---|---|
| Mark from any leap like those of earlier excursions, within a day of either end | 10 |
| Have such a leap set no pace. On a `net` register one open run had vouched for all the others. | 2 |

Those two have random values for 18 hours a day and no declaration, and their wrong hour is a plausible rise in the middle.
