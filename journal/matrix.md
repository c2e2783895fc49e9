# Every kind of data against every mechanism

## The problem

A review of release 0.6.0 sorted 64 new bugs, and 22 were one mechanism that forgot one kind of data. It ran five combinations that no test had, and all five were bugs.
A test for each would not catch the next kind.

## Decisions

**One interface for all kinds** in the product was the other way. Their code differs for real reasons, so the test has the interface, and the product does not.

**It runs on processes.** The simulator has no command, HTTP or SQL, and readers were what had been forgotten. Races need a forced order, so those cells name a test of the simulator, and the matrix checks that it exists.
It cannot check that such a test shows what its cell says.

**All kinds share a cluster,** so there is one for each scenario and not for each cell. A reader is a question with a pattern for each of two values, and one for a mark. `change and erase` shows that each tells the states apart.

**SQL goes through a gateway.** `meterline sql` took 1.6 s a statement on busy cores, and the other commands 20 to 50 ms. That took the whole from 107 s to 42 s, six scenarios at a time on eight shared cores.

**The rows come from the product's source:** the key spaces, the constants that name settings, and the fields of a declaration.

## What it found

Its first runs came after the single bugs had been fixed, and found [three more](bugs/three-cells-of-the-matrix.md). A change of a declaration or setting that was given up undid nothing, whether its bytes came after the old value was given again or after an erase.

At first its loss took no setting, since the witnesses' logs still had them all. It now has the logs cut first, and fails a scenario that puts nothing in doubt.
The control of late writes failed in one of the first eight runs: held bytes with nothing after them did not take effect. They need not, so the control now sends them until they do. The checks themselves are as they were.
