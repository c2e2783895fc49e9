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
For a time, a register that had some row to mark was answered during a restore. [That was undone](bugs/an-increase-lacked-rows-during-a-restore.md).

## Steep rises

A unique id's earlier feeder was left out if it had no step in the window, so a rise whose precedents lay there was in doubt only in a short one. It is now read whenever it has readings in the margins.

## A step's sight

The pace came from 128 changes on each side, at any distance, while a short window reads four days. So a daily register's steep rise was in doubt alone and measured among a hundred days, and a fall was booked in two ways.
A new property, with idle, bursty and wandering registers, showed how common that was: about 180 of 3,000 random windows differed from a long one, in 36 of 50 districts.

| option | |
|---|---|
| Read further for each register with a step that is not plain use | Every counter that is reset has one, and an idle register's 128 changes may take years. |
| Judge each step by an account of its own sight alone | Exact, even for falls. But it weighs every fall once for each step near it, neighbours can disagree on a false reading, and long false zeros are no longer mended. Not built. |
| **Bound the pace, and each rule that counted changes, by what every window reads** | Chosen. |

That is four days from the step's far end, since a window may have only the step's last moment. It leaves a week's silence no sight at all, so 36 hours and two steps on each side always count.
Keepers therefore also call a series thin if it is silent for the 2½ days beside the window. To tell, they decode an unevenly spaced block that long if it lies across the window's end.

Each of these looked further, and was found by the property or by an older test:

| rule | now |
|---|---|
| Jumps were found first, and the pace again without them. But whether one is a jump needs its own sight. | Two lone rises that are ten times the third, and the step, count as the third. With no such rule, two swaps made a false zero's leap back pass for use. |
| A declared register's doubted leaps showed no pace to later ones. | Removed. |
| A standstill of any length was in doubt if its leap was. | Removed. Stuck readings last up to 2½ days, and are judged as one step. |
| A rise was suspect within four changes of a fall, which may be weeks. | Only a fall in sight counts. |
| The first change's rate went by a level that may have begun out of sight. | It goes by what is seen. |
| Marks beside a declared register's doubt, the changes that show a tick, an excursion's open end, and the readings that are compared with another feeder's | Bounded by time. |
| A feeder with no known interval went on if it ever reported again. | That still has two lanes compared, but marks only within 2½ days or two readings. |

**What it costs.** A sound load of one step, with under two more like it in sight, is now in doubt in long windows too. Of 1,074 days of the tests' namesakes, five are so where two were, which took that test past its bound of 5%. It now bounds the two causes apart, at 4.8% and 0.5%, so that was a trade and not a check that held.
An earlier attempt was taken out for marking pumps. Their burst ends in a small remainder, which adjoined it and so set its pace, while the same burst with no remainder went by the register's size. Now both do.
Stored figures vouch for use by four rises and not three, so their version rose.

| CPU nanoseconds to judge a reading: the least of 21 rounds, on shared cores | before | after |
|---|---|---|
| Every 10 s or 15 minutes | 0.8 | 0.8 |
| Hourly | 6.2 | 6.9 |
| Daily, where no four rises lie within 36 hours to vouch for each other | 6 | 40 |
| An undeclared counter that is reset daily | 320 | 420 |

## Stays

A window amid a stay on another feeder does not read the old feeder's step, or two polls with no feeder, a year apart, would have every window between read a year of each meter. A long window marked all of that step if the stay was a small part of it.
Now no window has rows where the other feeder reports. A window in which the step ends reads it after all, as the next step is judged by it. So does one with readings that have no feeder, which it may take in.

With both changes, none of 36,000 windows differs (`-window-seeds 600`).

## What remains

- An account of a fall joins several steps, each with its own sight, and zeros may be false for any time. In a trial with falls added, 17 of 150 random registers had some window that differed, mostly in a mark or in `count`.
  A window amid long false zeros sees what it does of a register that has never been used. Only a scan of every such register's history could tell them apart, and many an export register is one.
  Not mending those zeros would make all windows agree, on a month that is short by their days. That was judged worse.
  Both were [mended later](bugs/zeros-and-falls-depended-on-the-window.md), but for long chains of faults.
- Whether two feeders of an undeclared register are one meter also goes by all that is read. The property has no such namesakes, and no case is known.
