# Statements ignored their context

**Found by.** Models testing guards and SQL.

**How it showed.** A revoked token read a sorted answer to its end. Cancels and time limits missed idle cursors and costly expressions.

**Cause.** Sorted answers, cursors, unread answers and expressions never looked at the statement's context.

**Fix.** They now do. Commit d4f5b947 has the change and its tests.
