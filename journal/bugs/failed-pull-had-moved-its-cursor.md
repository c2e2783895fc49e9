# A failed pull had moved its cursor

**Found by** a model testing the clients. It signalled `changes` as soon as the cursor's file was replaced, and then did as the guide said: drop the output and run it again.
The change never reached the copy after 38 of 40 SIGKILLs, and 2 of 40 SIGTERMs. a8378ce3 does the same.

**Cause.** The guide took the exit code for the commit. The commit is the cursor's rename, and no program can rename a file and exit in one step.
Nor can the next pull tell: an output that was dropped and one that was applied and removed leave the same files.

**Fix.** The advice was wrong, and the program is unchanged. The output gets its name before the cursor moves, so the guide now says to apply any output that is there, as its `mirror.sh` always did.
Standard output needs a copy of the cursor. Catching SIGTERM for longer was not built, since it leaves the larger window.

**The first wording was unsafe.** A model testing it kept an applied output, had its cursor refused, emptied its copy and applied that output again, which brought deleted points back.
The guide now has each output removed once it is applied, and after a refusal. Its copy was right through 150 signalled pulls when it removed them.

**Test.** `TestAPullThatIsKilledAsItsCursorMovesLeavesItsWholeOutput` holds the program to the new advice. It also passes on the earlier code.
