# The test of an answer that lost a piece could lose its first

**Found by.** The project, in a run of the tests on a busy machine.

**How it showed.** `TestAnswerThatLostAPieceNeverLooksWhole` failed with `EOF` before it had any answer. With 24 copies on one core, each failed.

**Cause.** The test's handler gave its first piece 300 ms, in which it also had to make its random bytes. The node rightly closed the connection, and the test had no headers to read.

**Fix.** The answer begins with a piece that has no deadline. The same 24 copies pass.
The test had also passed, after two minutes, with the close of the connection taken out. It now wants the error promptly, and fails without the close.

**Test.** That one.
