# A delete by feeder did not say that the first range was down

**Found by** a model testing writes, on processes.

**How it showed.** With the first range down, `delete --feeder --timeout 30s` removed its readings, and failed after 98 s. Its only cause was `context deadline exceeded`.

**Cause.** The command gives a read of the settings as long as its range has to answer. The deadline begins a little earlier, and so ends the read before it can name the range.
The delete made four such reads: two before it removed the readings, which it does without, and two afterwards.

**Fix.** Any read of the settings that runs out of time names their range. After the readings, the delete first makes the read that it cannot do without, which saves one wait.

**What is left.** It still takes 2.25 times the timeout to fail, 68 s here. The first wait is for word that exchanges have moved. A shorter one would have a slow cluster's deletes look for old exchanges in all their keys.

**Test.** `TestADeleteSaysThatTheFirstRangeHasHeldItUp`, on a mock. Without the fix it gave the finder's message after 97.5 s. The fix was not run on processes.
