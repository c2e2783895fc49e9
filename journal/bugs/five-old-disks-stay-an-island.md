# Five old disks stayed an island

**Found by** a story of the simulator, when other changes had shifted its timing.

**How it showed.** A range had been founded again, and its five old machines came back within reach of the rest. They went on serving their own version for good.

**Cause.** Only a summit knocks on other trees. Theirs had joined through the island, and knew no address outside it. The two whose `--join` named live nodes reported to it, and so asked nobody.

**Fix.** Every machine that has no route to the root searches for it each 2 s.

**Test.** `TestARangeThatIsFoundedAgainOverrulesAForkThatWasMissed`, whose fifth seed failed without it.
