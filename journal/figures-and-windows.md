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

**A hidden end.** A restore may hold the reading at one end of a step. At first that marked every figure, but a register with no reading in the window then had no row to mark, and the answer looked whole.
Giving it rows of zero needs the client's own marks again, so the increase fails, as a total does.
That first held for any register that lacked some of its rows, which stopped the increases of live readings for as long as history was being restored. One that has a row to mark is now answered.

## Steep rises

A unique id's earlier feeder was left out if it had no step in the window, so a rise whose precedents lay there was in doubt only in a short one. It is now read whenever it has readings in the margins.

One cause is still open. The pace comes from 128 changes on each side, at any distance, while a short window reads four days. So a daily register's steep rise can be in doubt alone, and measured among a hundred days.

| option | |
|---|---|
| Read further for each register with a step that is not plain use | Every counter that is reset has one. A step between two feeders is seen by no keeper, so it needs a second read. |
| Bound every pace by time | It would also change what falls are booked as, which long windows get right. |
| A rise that is too steep by what every window reads stays so | Built, and taken out. It put sound pumps and daily car chargers in doubt in long windows too. |

## What remains

- A steep rise, and what a fall is booked as, still go by the pace of all that is read. The first option above is the one that keeps the better answer.
  Keepers could name the sparse registers that have a steep rise, and the search could fetch the stays of those that have moved.
- Whether two feeders of an undeclared register are one meter also goes by all that is read. The property has no such namesakes.
- A step that a meter spends on another feeder, all through the window, is not followed to its ends. Otherwise two polls with no feeder, a year apart, would have every window between read a year of each meter.
  A long window marks the old feeder for all of that step if the stay was a small part of it.
