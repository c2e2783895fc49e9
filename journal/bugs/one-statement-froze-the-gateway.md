# One statement froze a gateway, and others exhausted its memory

**Found by** two models, one testing SQL and one the guards, on real processes.

**How it showed.** 250,000 plus signs stopped a gateway for over eight minutes, writes included. Statements of 110 and 650 bytes took it past twice its memory.
One token's idle sessions took the room of other tokens, and of writers.

**Cause.** The parser is WebAssembly, which Go cannot interrupt, so the next collection of garbage waited for it. Parsing and analysis came before admission.
Nothing counted shared subqueries, literals, parts of texts, patterns or the last message.

**Fix.** Child processes parse, and are killed past a limit of CPU or memory. Short, shallow texts have their own child, and tokens take turns.
Analysis and the reading of parameters pass the queries' door, unless they need under 128 KiB. A message is paid for before it is read. Each token has a share of the sessions and of their memory.
A review found more that was not counted: arguments that wait for a nested call, each step's current row, rows that a client has yet to take, savepoints, and arrays while they are parsed.

**Rejected.** Refusing runs of signs: nested `UPDATE ... SET (a, b) = (...)` doubles the tree at each level, and there may be more.
A door of its own for short texts: it let one token's sessions take the queries' memory with no limit.
A stricter collector did not lower the 285 MB that compiling the parser takes.

**Tests.** Those of `internal/sql/syntax` and `internal/sql/render`, `TestOneTokensSessionsLeaveRoomForOthers` and `TestSavepointsAreCountedWithWhatASessionKeeps`.
`TestOneTokensSessionsLeaveRoomForOthers` and `TestSavepointsAreCountedWithWhatASessionKeeps` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).

**Cost.** The children's memory is beside `--memory`. Each of several statements in one text is parsed twice. A text that kills a child delays other long texts by about 5 s.
A deep statement still leaves its child with a deep stack, which slows later long or deep statements, but no others. Without `/proc`, a child is stopped only after a minute.
