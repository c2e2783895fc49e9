# A range that was founded again stayed down

**Found by** a model running the stories of a lost root range under more seeds.

**How it showed.** In 5 of 1,200 runs, the new root range never served. One seat ran, and the other four said that they had lost their disks.

**Cause.** The sponsor's leader applied the order first, and its new seat called the others. They made empty seats from that news. When they applied the order, they left those as they were. After a split such news waits for the seat that has the keys, but a sponsor does not have them.

**Fix.** A running seat that applies the order replaces an empty seat in which nothing has happened.

**Test.** `TestARangeIsFoundedAgainThoughNewsOfItComesFirst` fails under seven of eight seeds without the fix.
