# A Python program never exits after a LIMIT in DuckDB

**Found by** a model testing the Python package.

**How it showed.** `select meter, value from day limit 10` printed its rows, and the process then stayed for good.

**Cause.** Arrow's threads go on reading ahead after DuckDB has had enough. A debugger showed one in `PyThread_hang_thread`, where Python parks a thread that enters an ending interpreter, and the main thread in Arrow's `ThreadPool::Shutdown`, waiting for it.
A plain pyarrow generator does the same.

**Fix.** At exit, the package fails the streams that it has lent to Arrow, and waits until Arrow has let go of them, or has left them alone for a second (`python/meterline/_exit.py`).
Batches no longer refer to Python objects, since freeing one would enter the interpreter too.

**Other options.** A stream that the Go library exports, or a gate in C before the Python one, would need no wait. But neither covers `to_reader()` unless that loses its typed errors, and the first needs a second way to report gaps, Ctrl-C and forks.

**Cost.** Such a program can take a second longer to exit. An Arrow thread that is starved for that whole second, between two reads, could still hang it.

**Test.** `test_a_program_exits_while_arrow_reads_ahead`. Its program hung without the fix, both with an answer and with `to_reader()`.
Twenty runs each of a LIMIT, a LIMIT of 0, a half-read relation and a half-read reader all exited. A first form of the test held back the second batch until the program's end, and never got its rows.
