# The restore drill passed a damaged backup

**Found by** a model testing backups.

**How it showed.** The lines of the manual ended with "the drill passed", though `backup verify` had failed.

**Cause.** The test added `set -eu`, which the page lacked.

**Fix.** The page has it, in a subshell, and the test adds nothing.

**Test.** `TestRestoreDrill`.
