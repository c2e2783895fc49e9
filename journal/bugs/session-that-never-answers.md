# A session that never answered was never replaced

**Found by.** A review of the tests that were removed after 0.1.0.

**How it showed.** A far end that acknowledged every packet and answered no call kept its session, and its calls piled up. A cancelled stream also ran on until its caller next read or closed it.

**Cause.** Only the kernel broke a session, and only `Recv` looked at a stream's context.

**Fix.** A session is closed after ten seconds with no answer, if a call is past its deadline. A stream's context cancels it at once.

**Test.** `TestASessionThatNeverAnswersIsReplaced`, and `TestCancellingReachesTheHandlerAndKeepsTheConnection` as it first was.
