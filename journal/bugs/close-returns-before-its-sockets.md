# A server's Close returned before its sockets were closed

**How it showed.** `TestPooledConnectionsSurviveARestart` failed once in CI: a write went out on a connection of the stopped server, which was then reset. On starved cores it failed 33 of 20,082 runs.

**Cause.** Two goroutines closed each connection, and `Close` waited for one. If the other came first, the awaited one returned at once, with the socket still open.

**Fix.** `Close` waits for the goroutine that closes. None of 20,138 runs beside those failed. A process that exits was never affected.
