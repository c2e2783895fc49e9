# Scattered times make many files

**Found by** a model testing writes. It is open.

**How it showed.** Three points for each of 100,000 meters, scattered over twenty years, left 18,600 files on five nodes, which used 98 s of CPU in the next 45 s.
At the present time they left 90 files, and used 16 s. The finder also saw nodes stall. That did not repeat: no other write took over a quarter of a second.

**Cause.** A flush or a merge writes a file for each window of time that it touches, however few its points, and windows are never joined for being small. Each split and move then handles them all.

**Fix.** None was tried. It would change how every file is laid out.

**Test.** `TestAFewScatteredPointsTakeFewFiles` is expected to fail.
