# Figures and windows

**The problem.** A bucket's row should follow from the readings and the present, and never from the window that was asked for. It did not in two ways.

- A register that gains 10 kWh a day and is read on each 24th had a March of 0, 230 or 310. A step that reached over four days outside the window added nothing.
- A load that wanders among feeders had [three known bugs](bugs/wandering-meter-depends-on-the-window.md). Each earlier fix had added a way to notice that the margins were too short, and each had missed a case.

## Loads of an id on several feeders

| option | |
|---|---|
| Read the margins, and read again if the judging wanted more | As before. It must know every way in which a reading can matter. |
| Read ten days of each such id | Right, but 500 ids took 2 s in place of 0.055. Nearly all of that went on judging readings that end before the window. |
| **Read its flanks: 129 readings on each side, on each feeder** | Chosen. |

The flanks begin at the earliest reading that may hold in the window, and not at the window. My first design had them there.
But a stray reading on a slow feeder is judged by the fast feeder's readings around it, which may be two days back.

**The wrong guess.** The number estimated was thought to differ since a silence and a hold were counted apart. It was memory.
Each feeder kept the meter that it had last been given, so an overlap months before decided whether a bucket had one meter or two, and `count` could differ as well.
Now a feeder keeps its meter only within a bucket. An id counts twice only where two of its readings hold at once. That also lets all earlier readings go unjudged.

Counting every id once in `estimated` would have hidden that, and would have left two true namesakes with a `count` of 2 and only one of them estimated.

The search lost `withStrays`, `misfitsTogether` and the census's scan for sequels, and the lanes lost `sight.go`. One pass over the edges on all feeders takes their place.
The census lists the horizon once more if it finds any id on two feeders, since a third may decide their turns. I first asked the directory, and a test showed that such a total had never needed it.
The search leaves to the keepers an id whose readings near the window are all on one feeder, as they are soon after a switch.

## Registers

| option | |
|---|---|
| Have the client add the missing step's share | It cannot join that to the keeper's share of the same meter, so `min`, `max` and `count` would be wrong. |
| Read all time, with flanks | A store scans only forward, so each such register would walk its history. |
| **Find the times of its nearest readings, and read that far** | Chosen. It is then added up like any other, and the client's own marking of steps goes. It works at version 5. |

The search already found the nearest reading. It now goes on to five, and reads as far as the ninth, since a step is judged by its neighbours.
A weekly register can have both ends of each step in the margins and still too few neighbours. So from version 6 keepers also name *thin* series, at no extra scan.

A step of over four days across the present used to count in a window that had both its ends, and in no other. From version 6 it counts in none.
Counting it everywhere would have marked a retired meter for ever, for one misdated reading.

## Measured

MEASURED

## What remains

- The estimator takes a register's pace from up to 128 changes on each side, at any distance. A steady daily or hourly register is read for only four days. So a steep rise with an earlier like is in doubt only in a short window.
  Bounding the pace by time would change frozen figures. Reading 128 more of every register would make plain increases dearer. Keepers could name just those whose window has a step that is not plain use.
- Whether two feeders of an undeclared register are one meter also goes by all that is read. The property has no such namesakes.
- A step that a meter spends on another feeder, all through the window, is not followed to its ends. Otherwise two polls with no feeder, a year apart, would have every window between read a year of each meter.
  A long window marks the old feeder for all of that step if the stay was a small part of it.

## Switched meters and long totals

Neither is built. Both need the same thing: a series' inside from the keeper, and a few readings on each side.

- **`Flanks` is the contract**: some times in full, and so many readings beyond each end. A keeper may always give more. Today it scans the horizon and drops blocks.
  With the files' tables of names it can go straight to the last files before those times, and the first after. No caller changes. The selection could then be all time, and registers would need neither the search for their nearest readings nor the scan from the window to the present.
- **A switched meter** is now read by itself, with a scan for each feeder. A keeper already sends a cut series as a `Part`: its middle as shares, and 257 readings at each end.
  Send a stay in that form, for all the moved meters of a feeder in one `Listed` scan with flanks, and have the client join the ends. That is sound now that nothing before a bucket decides its meters. Points are needed only where stays overlap.
- **A long total** can take stored figures for each even hour, and unpack the flanks of each uneven one.
